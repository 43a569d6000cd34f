# The editors' schema marked values that `check` takes

Kind: broken promise. Status: fixed.

Found in tests of files. An editor marked `400G`, `H100`, `ECMP` and blank fields as mistakes.

Cause: `fabricsearch schema` printed the model's schema, which describes values after they are read.

Fix: It prints one that is widened to those spellings. The API's description keeps the plain one.

Test: `test_an_editor_takes_the_spellings_that_check_takes` in `tests/campaign/test_odd_yaml.py`.

Cost: None. An editor still marks a key in capitals.
