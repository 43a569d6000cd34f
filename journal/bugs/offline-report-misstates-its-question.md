# The offline report misstated its what-if, and a capped pick

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. It showed a what-if that had a cap with no filter, and hid it under that cap. Under a cap it named another wiring than the service, and blamed missing scores.

Cause: It took every stored what-if for the unfiltered one, and knew nothing of other parts.

Fix: It shows the what-if under that one's filters, and otherwise names them. Under a cap that binds, it says that other parts may bring a better wiring, and shows each order. A file alone cannot choose those parts.

Test: The last in `tests/service/web/test_what_if_pages.py`.
