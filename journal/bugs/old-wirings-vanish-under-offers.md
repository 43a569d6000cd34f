# After an upgrade, a quote with offers dropped users' wirings or their names

Kind: loss. Status: fixed.

Found in tests of operators' tools, with `run --from` an earlier release's folder. Of two named wirings, one no longer fitted and was not mentioned. The other was scored, but its name was nowhere in the report.

Cause: A seed is tried under each offer, which changes its design and its key. `Seeds` looked refusals up without the offer, and names were copied under the old keys. A seed whose offer was withdrawn was dropped with no word.

Fix: `Seeds` follows each wiring under each offer. One that all refuse, that no worker can price, or whose offer is gone, is named in `reuse`. The names of the others move to their new keys, before the campaign can end. A successor finds the same keys in the log, so a move that was cut short is finished.

Test: `test_under_new_offers_users_wirings_keep_their_names_or_are_said_to_be_left_out` in `tests/service/core/test_own_in_a_new_quote.py`. Cost: one commit for each name that moves.
