# After an upgrade, a cancelled extension read `settled`

Kind: a wrong answer. Status: fixed.

A model that tested 0.9.0 left it as a lead. A campaign had settled, was extended and was cancelled. It read `moving` before the upgrade.

Cause: Every outdated campaign kept its saved verdict, though only releases before 0.8.0 need that.

Fix: Only those do.

Test: `test_an_extension_is_not_settled_before_its_own_end`, in `tests/service/core/test_tried.py`.

Cost: None.
