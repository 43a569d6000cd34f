# Compiling the kernels once, in parallel

## The problem

The first run on a machine printed "waiting for a worker" for 56 s: 32 kernels compiled one after
another, the longest two taking 12.7 and 9.0 s. numba learns a kernel's argument types only when it
is called, and each call needs the results of those before it.

## Options

| Option | Result |
| --- | --- |
| Compile the screen and the fine stage side by side | At best 38 s, by the measured times. Not built. |
| Find the types by running the proof in the interpreter | Failed at the first hash: it relies on integers that wrap. |
| Read the types from annotations | They don't give an array's dimensions or layout. |
| Keep a list of the types, as a hint | 15 s against 46 s on the same code, at 63 core-seconds rather than 45 |

The list can go stale. That costs only time: a kernel that it lacks or has wrong compiles when it is
called. One command writes it again.

Whether the cache is cold is found by listening for numba to start compiling, and abandoning the work
if it does. A marker file would have to copy numba's own rules on when a cache is valid, which take in
the processor and the versions of Python and numba.

The compilers are plain forked processes that share a counter. With `ProcessPoolExecutor`, a Ctrl-C
that came while it was starting its processes left them all waiting for ever.

The report's studies do use an executor. Ctrl-C is held back while it starts, and then kills its
processes, since shutting it down would wait for every study that had begun.

## A race in numba's cache

Reading numba's `caching.py` showed that it picks the number of a kernel's data file, writes the
index and then writes the data, all without a lock. Two processes that save one kernel for different
argument types can pick the same number, and leave one's index entry pointing at the other's code. It
was never seen to happen, but compiling in parallel makes it far likelier, and the result would be a
wrong score or a crash. Saving now takes a file lock.

## One cache for every install

Counting processor time by test showed that the dearest, at 119 of 946 core-seconds, was the one that
installs the wheel elsewhere: numba names its cache folder after the source's path, so each virtual
environment compiled everything again. Our folder is already named by a digest of all the source that
a kernel can reach, so the path added nothing. A locator of our own now leaves it out.

## Types from elsewhere

The digest covers the source that a kernel imports, and that was enough until a kernel took any type at
all (`held.opened`). Its folder was then the same in every release, while numba's index in it pickles
each argument's class. Two checkouts that shared a cache showed it: one had moved a class, and the other
died with `ModuleNotFoundError`. A small trial showed worse. With two fields of one type swapped, numba
found the old code, and silently read the wrong field.

| Option | Why not |
| --- | --- |
| One digest of the whole package | Any edit would compile everything again, for two core-minutes |
| Take an unreadable index for an empty one | It mends the crash, but not the wrong field |
| Forbid such kernels | Nothing would enforce it |

Each index is now also named by the source of the modules that the pickled argument types name. That
adds 30 ms to loading all the kernels.
