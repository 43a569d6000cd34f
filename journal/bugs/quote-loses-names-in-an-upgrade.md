# A new quote that is made during an upgrade can lose the earlier quote's names

Kind: loss. Status: open.

Found by the tester of the nodes' last fixes, once, in `python -m validation.history --upgrade-from` with seed 32. An upgraded server accepted a new quote, and a
node of 0.4.0 bred it. It listed nine inherited proposals, and a second later four of those names were gone, on every server and after the upgrade too.

Cause: Not traced. The guess is that the old breeder writes something that [the reader of names](queued-quote-shows-no-names.md) takes to mean that they are copied.

No fix was tried. Make new quotes before or after an upgrade.

Test: None yet, but for that run's check `carried_names`.
