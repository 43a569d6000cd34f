# Folders for the programs, and tests on every core

## Folders

The breeder imported `report/` to schedule work, and `service/` held three programs side by side.

- **`decision/`** has what decides a pick. Its files needed the report's `text` and `document`, so those two became `prose/`, below both.
- **`service/server/`, `worker/` and `node/`** are the programs. `pool/` stayed beside them and did not go to the worker, since servers and commands start evaluators too.
- **Circles of imports.** `screen/failures/` held both the kernels that the screen calls and the search for the worst failure, which calls the screen. The search is now `screen/worst/`.
  `kernels/portable.py` held both a loop's vocabulary, which the compiler needs, and the wrapper that calls the compiler. The wrapper is now `loops.py`. Contracts keep all of this so.

A rewrite of the imports missed three names that were put together at run time or matched by their ending. Only tests that start real processes showed them.

## Tests

0.7.0's CI took 20 minutes on 32 cores, with 12 processes. Timing every test showed where the work is. These are core-seconds, children included, from one run on a busy machine:

| Group | Core-seconds |
| --- | --- |
| 19 fault runs | 5,000 |
| Nodes | 4,100 |
| Commands | 3,200 |
| Fabric, nearly all of it pricing's search | 1,600 |
| The simulation | 1,350 |
| The rest | 4,900 |
| All | 20,150, of which the quick tests take 940 |

**That run overstated the work,** since its environment forbade bytecode, and every child process compiled its imports again. The Makefile already prevents that.
One test of pricing took 618 s, so no schedule could have met 12 minutes before [the solver](orders-by-a-solver.md) replaced that search.

The changes remove no check:

- There is a process for each core that has 3 GiB of memory. The largest process held 1.9 GB.
- `tests/slow.txt` gives the order of starting. Fault runs go first, beside long tests that run in virtual time or only compute, which no load can upset. Short tests go last.
- Long files that share no costly fixture are spread over the processes.
- `make test` runs mypy, which has one core, beside the tests.

**What failed.** The suite cannot share its cores with other heavy work. Beside about 30 other busy processes the load passed 300, and 35 tests ended in 11 minutes: a fault run's load lasts as long as the run does, so slowing it makes more work.

**Result,** from one run in a clean clone with no compiled kernels: `make test` took 203 s against an aim of 180, of which the tests themselves took 93 s. The slow groups reached their last few tests after about 11.5 minutes.
So CI takes about 15 minutes against an aim of 12. The cold compile, and the start of every evaluator in the commands' tests, are what is left to cut.
