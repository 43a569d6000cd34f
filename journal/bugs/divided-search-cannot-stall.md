# On eight evaluators, a search that ran out of wirings did not end

Kind: hang. Status: fixed.

Found in tests of workers. With 1,024 GPUs and `max_switches: 35`, the search ended in 19 s on seven evaluators. On eight it took 216 s, or had not ended after 414 s, and a breeder died every 90 s.

Cause: From eight evaluators on, proposing is divided between copies. A proposer was dry only after one unbroken vain hunt, of 5.5 to 8.2 core-seconds, and a copy that is silent for 6 s is replaced. Each replacement began the hunt again.

Fix: A proposer keeps its count of vain rounds, and hunts in stints of 1,800 tries, about 0.4 s. A copy answers after one stint, with a short batch if need be. A breeder's step also has one stint, so no run of rare genomes can reach its limit of 300 s.
The stint is counted and not timed, so simulations stay repeatable. A dropped copy now stops work within a stint.

A wrong first try let the list and preselection take their turns before each stint. Each listed genome then reset the count, and three copies made 619,200 tries where 90,000 will do.

Not done: A breeder that follows one that gave its copies up may still divide. Otherwise half a minute without workers would leave a long search on one core for good. A copy whose worker dies begins its hunt again, since its successor must repeat the sweep of the space to say `exhausted` truly.

Tests: `test_copies_answer_during_a_long_hunt_and_the_search_stalls` and `test_a_hunt_in_stints_is_as_long_as_a_whole_one` in `tests/service/core/test_copies.py`.

Cost: about 17 round trips for a copy's last hunt. With enough lossless classes stated, that campaign now ends in 29 s on eight evaluators, with six wirings. Release 0.6.0 found as many in 28 s on seven. The machine was shared.
