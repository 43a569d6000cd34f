# Failures are counted by the final wiring's links, and not by the parts that stand

Kind: wrong answer. Status: open.

Known since [modules](../parts.md) and [phases](../growth.md) were added. A twin-port module fails as often as two single ones, and an early phase has all the final wiring's failures.
Both change the time lost to failures, and so can change a pick between close wirings. No bill and no objective of a front depends on them.

Cause: `report/downtime.py` reads a result's links, copper links and lifelines, which are the final wiring's. A result has no count of modules, and its phases have no copper links or lifelines.

No fix has been tried. It needs those counts in results, and a rule for the harm when two links fail together.

Tests: `tests/report/test_failures_by_parts.py`, which are expected to fail.
