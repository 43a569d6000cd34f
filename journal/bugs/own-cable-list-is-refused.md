# With modules in the quote, exported cable lists do not read back

Kind: broken promise. Status: fixed.

Found in tests of advice, for 16 of 25 members of the tutorial's front: "The column 'a_module' sets some rows apart".

Cause: The exporter and the importer each had a list of titles, and the importer's lacked `a_module`, `b_module` and `phase`. Fix: Both take the optional ones from one list.

Test: `tests/importing/test_own_lists.py`. No cost.
