# Four small faults of the commands and the client

Kind: broken promise. Status: fixed.

Found in tests of clients.

| It showed as | Cause | Now | Test |
| --- | --- | --- | --- |
| A JSON campaign in UTF-16 or with a byte-order mark was refused for `2.438`, which the docs call a decimal in JSON | It was told from YAML by a decoder that takes only plain UTF-8 | The standard library's is used | `tests/campaign/test_two_readings.py` |
| `export --format netbox --out /dev/stdout` said "No such file" | Three files made the path a folder | A path that cannot be a folder gets a zip | `tests/cli/test_redirected_output.py` |
| An `idempotency_key` that ended in a space gave `Unreachable` after 20 s, and one with an umlaut `UnicodeEncodeError` | It went into a header unchecked | Spaces around it are dropped, and other such text is an `InputError` | `tests/cli/test_python_values.py` |
| "The longest route has 0.0 links", if no traffic leaves a server | An empty array has floats | It is a whole number, in JSON too | `tests/cli/test_one_server.py` |

Cost: None.
