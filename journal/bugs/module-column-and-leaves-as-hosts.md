# Two refusals pointed away from their causes

Kind: broken promise. Status: fixed.

Found in tests of clients. A sound sheet with the columns `Module` and `Port` was refused. A sheet for a cluster four times as large was asked for its leaves' `nics`.

Cause: A module became part of the port only at the end that needed it, so one switch's ports had two forms. Any devices as many as the hosts could be hosts.

Fix: Both ends get the module if one needs it. Devices to which many more like devices are joined are leaves.

Test: The last two tests of `tests/importing/corpus/odd_files.py`.

Cost: None.
