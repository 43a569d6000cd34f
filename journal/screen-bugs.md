# Two wrong answers that small tests let through

**Signed overflow in a hash.** Keys were mixed in 64-bit signed integers, on the belief that they wrap
around. numba marks signed addition as never overflowing. Once the mixer was inlined with a constant
first argument, the compiler folded the key of every link speed into one constant, and switches that
differed only in speed were merged. A thousand generated wirings agreed with the twin, as none had two
such switches. It surfaced as a crash on a real 16,384-GPU candidate, and `NUMBA_BOUNDSCHECK=1` located
it.

Our first diagnosis, a weak mixer, was true and was not the cause: sums of two keys of small numbers
did collide, 5 times in 2 million. Keys now use SplitMix64 in unsigned arithmetic, with a test for each
fault. `validation/screen/short_cuts.py` was written to run the plain computation on real candidates,
which have coincidences that generated ones lack.

**Refinement that stops early.** Two upper switches count as alike if marking each and refining gives
the same colours. When the mark alone made every colour distinct, no round ran, and the colours said
nothing of the links. The twin found it on 1 wiring of 1,000, as a worst failure 1.4% too low. The key
now includes the links between the final colours, and that seed is in the quick tests.

A smaller one: a binomial's step that landed exactly on the floor fell inside or outside the first
cell by rounding, and moved a pace by 5e-5.

**A workload that sends nothing.** A job whose every copy stays in one server puts no load on the fabric.
A campaign of only such jobs was handled. Beside a job that does send, the failures of switches without GPUs
looped over the job's loads, found none, and read a step time that had never been set. A valid wiring was
then saved as `failed`, for good. It takes a switch whose loss lengthens a path, such as the hub of a ring,
since a bound dismisses any other. The twin's generated campaigns have one workload each, so they could not
meet it. `2f3ce50` returns no failures for such a job. Of 3,533 scores of generated campaigns, most with up to three
workloads, 0.2.0 raises on 45 and the mended code on none.
