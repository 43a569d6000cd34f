# InfiniBand was hashed

Kind: wrong answer. Status: fixed.

Found by holding the defaults against public sources. `protocol: infiniband` with no `routing` got `ecmp`, and `check` did not say so.
NCCL assumes adaptive routing on every InfiniBand port (`src/transport/net_ib/init.cc`), and DeepEP's README asks for it under all loads.
DeepSeek-V3 on 1,024 GPUs took 20.6 s a step, against 18.9 s sprayed. Other jobs were up to 109% slower, and one pick cost 8% more.

Cause: `protocol` only said which parts work together.

Fix: An unstated `routing` follows the switches, for each offer. `check` prints each routing and where it came from.

| Weighed | Why not |
| --- | --- |
| Always asking for `routing` | It breaks every file that leaves it out, and most mean Ethernet. |
| In a catalogue of both protocols, routing each wiring by the one that it is bought from | The protocol is chosen by price, so a new quote could change a score. Such a catalogue is asked for offers or for one routing. |
| Leaving an offer's default unwritten | A stored campaign states its own `routing`, which the offer would then inherit. So an offer holds its default where that differs. |

Stored campaigns all state their routing, and keep it.

Cost: None in itself. Such a campaign now pays [what spraying costs](../spraying-by-the-capacity-ahead.md#cost), and no longer for hashing.

Test: `tests/campaign/test_routing.py`.
