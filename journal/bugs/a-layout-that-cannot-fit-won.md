# A layout that cannot fit in memory won, and `evaluate` did not say so

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 saw `evaluate` choose a layout that needs 569 GB of 80. Layouts that spread little send little, so they are often the fastest.

Cause: the choice of a layout went by step time alone, and only `check` and the recommendation warned.

Fix: a listed layout takes no part if it surely cannot fit and its job has one that may. "Surely" means that its weights and optimizer state alone exceed the memory, or that its estimate is over 1.5 times the memory.
Between 1 and 1.5 times it still competes, since [five published runs lie there](memory-is-overstated-for-leaner-software.md). `evaluate`, `explain` and `compare` now give the same warnings as `check`.

| Option | Verdict |
| --- | --- |
| Leave out every layout whose estimate exceeds the memory | It would drop the layouts in which DeepSeek-V3 and Llama 3 405B were trained. |
| Refuse the file | A usual future with twice the experts has nobody to ask. |
| Drop it while the file is read | The stored campaign would lose a layout that a future with larger GPUs needs. |
| Leave it out while scoring (chosen) | The GPUs' memory can then change a score, so a new quote that changes which layouts are left out reuses none. |

Test: the last two in `tests/simulate/test_no_special_layout.py`.

Cost: such a job's step is that of its fastest layout that may fit.
