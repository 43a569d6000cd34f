# Without the textbook, a search might never try ZCube

Kind: wrong answer. Status: fixed.

Found by the project's own journal. Two seeds of six did not draw it in 30,000 draws on `examples/16k.yaml`, and the survey's test had been loosened to suit.

Cause: All its genes had to come up in one random draw.

Fix: Square ZCubes are on [the list](plain-wirings-left-to-chance.md). Those of three or more levels are not.

Test: `tests/search/test_survey.py` asks for the very genome, on six seeds.

Cost: That of the list.
