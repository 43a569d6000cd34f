# Compiling the screen in parts

## The problem

With no cache, a worker should have its first task in 20 s, and `make demo` should take 90 s on 32 cores. More cores did not help, since three kernels took 38, 28 and 21 of all 247 core-seconds on a busy Xeon.
Each held its own copy of the same large helpers. Three quarters of the time is numba's Python, which types and lowers them.

## Options

| Option | Finding |
| --- | --- |
| Cut the kernels up, and call the pieces from Python | The cuts lie within loops that run thousands of times. |
| Cache each helper's LLVM instructions | It needs a list of 200 signatures, and numba's names for functions can collide between processes. Not built. |
| **Compile a few large helpers by themselves, and call them through pointers** | Chosen. Their annotations give their types, so no caller waits for them. It is one word at each of seven helpers. |
| Give helpers internal linkage, so that LLVM may change how they are called | Screens were 0.7% quicker, which is about the noise. |

## Results

The longest task fell from 38 to 14 s, and the sum only to 239, because each process translates the small helpers again. Screens kept their bits and their speed (22.54 and 22.55 ms, in turn on one core).
Up to 24 processes now compile, in place of 12. That was not timed apart, and could not have helped before.

`f1dc42ba` and `6591a57a` ran three times each on an idle EPYC. Two pools started side by side, and these are seconds until all their evaluators were ready.

| | Before | After | Aim |
| --- | --- | --- | --- |
| 24 cores | 36 to 40 | 22 to 25 | 20 |
| 8 cores | 35 to 40 | 32 to 36 | 20 |
| 8 cores, with a filled cache | 3.6 | 3.6 | 5 |
| `make demo` on 32 cores, after 31 s of installing | | 99 to 119 | 90 in all |

## What stands in the way

On eight cores it is the sum: 20 s would allow about 130 core-seconds. The compiler's profile is flat, and no pass that we could leave out has over 8%.
On many cores, `drafted` and `replan` could be cut again, and imports and the self-test take the other 7 s.
The demo has its kernels after 25 s and three quarters of its screens after 40. The rest is the end of its search and its re-checks.

## The whole demo, after the fronts were mended

`make demo` ran three times from a fresh copy of `07146f2c`, on 32 idle cores with no cache. Progress is printed every 5 s, so the two middle rows are good to about 3 s.

| | s | What it is |
| --- | --- | --- |
| Installing | 26 to 31 | pip, on one core |
| Until the first result | 31 to 38 | Imports with no bytecode, compiling and the self-test |
| The search | 67 to 78 | 1,950 core-seconds, which fill the cores for 61 s. Fine and final scores are two thirds of them. |
| The files and the report | 9 to 12 | |
| **In all** | **138 to 148** | The aim is 90. |

**We guessed wrong** that the time went to serial steps which could overlap. The whole demo takes 2,600 core-seconds, or 81 s if no core were ever idle, and nothing can begin until numba is installed. So 90 s needs less work, and not a better order.

| Option | Finding |
| --- | --- |
| Download each dependency with a pip of its own, and install from those files | 21 to 24 s, for twice the processor time. Not kept for 5 s. |
| Compile while the other dependencies install | At most about 15 s, and the dependencies would be listed twice. Not built. |
| Install with uv | It ignores pip's settings, so it could pass over a private index. Not tried. |
| Fewer evaluations | That would be another demo. |
