# Sound files that 0.4.0 read were asked about

Kind: broken promise. Status: fixed.

Found in tests of the readers, with about 100 sound files of 256 GPUs through `export`. Among those refused were uplinks on every other port or named `U17`,
spines 1, 3, 5 and 7 or named for their racks or addresses, a title `Subnet manager: spine01` or `Total length 640`, a column that says `InfiniBand`,
a spine with an installer of its own, uplinks numbered from 513, and a bill with rail kits for the spines.

Cause: Each rule for a trace of a slip fired on the trace alone, and did not ask whether the slip could have left it.

Fix: Skipped ports count only where a first or last spine's cables could have been. Only a spine's own number is a count, and every other number is a pattern.
A mark under a harmless title must be formed unlike that column's other cells. A bill that has the right number of spines is believed. Some English words spare a question.

Test: the files in `tests/importing/corpus/pairs.py`.

Cost: A status that is formed as an installer's name, such as `Entfällt` among `Anna` and `Ben`, is missed. So is the loss of the same parallel cable of every pair.
Still asked about, since a slip looks the same: spines numbered from 2, and other remarks that name one spine and are no English sentence.
