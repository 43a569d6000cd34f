# Under `measured`, a cable's name no longer gives its speed

Kind: broken promise. Status: fixed.

Found in tests of files. A list that `evaluate` scores was refused as a measured design, with a proposal of 1,600G for its 400G cables.

Cause: The catalogue is replaced by one that can build anything, which lacked the names. The importer proposes the fastest speeds that fit.

Fix: That catalogue keeps the cables' names, from all offers, unless two give one name different speeds. For a catalogue with more than six speeds the importer proposes 400G.

Test: `test_a_cables_name_gives_its_speed_and_no_unheard_of_one_is_proposed` in `tests/calibration/test_as_measured.py`.

Cost: None.
