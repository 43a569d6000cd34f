# Kernels in the wheel

A worker with no cache compiled for 38 s on 8 idle cores, and up to 143 s on busy ones, which is longer than the whole job should take.

| Option | |
| --- | --- |
| Fetch kernels from a server or a peer | They are pickles and machine code, so any such machine could run code on all the others. Rejected. |
| A build hook, so that every `pip install .` compiles | Eleven core-minutes for each client and node, which need no kernel. Its numba would also not be the one that is then installed. Not built. |
| **`make wheel` puts a filled cache inside the package** | Chosen. It is read before the machine's own cache, and never written. |

A kernel that is missing, damaged, or of another Python or numba is compiled into the machine's cache, as before. The self-test runs either way.
A test now compares the list of signatures with those that are really called. One had been stale, and was compiled alone after all the others.

`make wheel` took 145 s and 11 core-minutes, and the wheel has 15.7 MB. From it, with an empty cache and on busy cores, a pool of eight was ready in 7.4, 5.8 and 5.8 s, against an aim of 5. It compiled nothing.
A start without the wheel still misses its aim of 20 s: see [the kernels in parts](compiling-in-parts.md).
