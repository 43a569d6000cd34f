# Workers on shared pools, and nodes that reboot in turn

## One cache for every processor

A new worker of 0.5.0 compiled for 36 to 62 s. A cache in its image helped only on the very model of processor that had filled it, since numba keys its code by the model and all of its features.

We timed 160 late proposals and 8 re-checks of teams 01, 02, 04 and 08 on a Xeon with AVX-512. The three builds ran at once on one core, three times. Run in turn on a busy machine, one build had varied by a fifth, which hid the differences.

| Compiled for | Screens, core-seconds | Re-checks | |
| --- | --- | --- | --- |
| The very model | 6.37, 5.42, 6.56 | 3.67, 3.44, 3.57 | One cache for each model |
| `x86-64-v3` (AVX2) alone | 6.66, 5.75, 6.97 | 3.80, 3.54, 3.77 | The simplest, but 5 to 6% slower on the main job |
| **`x86-64-v4` where it runs, and else v3** | 6.37, 5.41, 6.57 | 3.72, 3.47, 3.58 | No loss. `warm` compiles both. |

All three pass the same proof. No AMD processor was timed. A machine without AVX-512 compiles v4 from the list of signatures, without running it. That path was not run on such a machine.

With a full cache, an evaluators' fork server is ready after 2.8 to 3.3 core-seconds on a busy machine: 0.8 of imports, about 1.0 of loading 99 kernels, and 1.3 of the proof.
Turning the garbage collector off gained nothing. So a first result within 3 s is missed. The next steps would be to run the proof's cases on several cores, and to skip the parsing of bitcode that only a later compile needs (about 0.3 s).

## Batch machines

| Fault | Fix | Rejected |
| --- | --- | --- |
| Only version 2's top cgroup was obeyed | Walk from the process's own group to the root, in both versions | |
| `HTTPS_PROXY` was ignored | One function chooses the proxy, for clients and workers | Each library's `trust_env`. That also obeys `HTTP_PROXY`, and would send the token of `run`, in the clear, to a proxy. |
| A folder with no locks gave a bare errno | A new quote takes a run's own soft lock there. Other cases name the folder. | Going on without a lock, which lets two runs write one store |
| A read-only home said "once on this machine" | It names the folder and the cure, and no longer compiles in parallel into a cache that keeps nothing | A cache under `/tmp`, where another user could plant code |
| As process 1, `run` ignored SIGTERM | The command forks, and process 1 only passes signals on and reaps | A handler for SIGTERM, which leaves orphans unreaped, and which each command's own handler would have to know of |

The cgroups and the missing locks were imitated. Slurm and the process namespace are real.

## When a node can stop

A rolling reboot that waited 2 s after each boot stopped three nodes for 21 and 41 s, since a rebooted node has no vote until it has fetched from a majority. `/healthz` speaks only of the node that answers.
`can-stop` and `/readyz` share one rule: a quorum of the *other* voters serve, have room, are not about to defragment, and all reach each other. Counting the nodes that serve is not enough, as two may reach each other only through the one that is to go.

`/readyz` needs no token, as probes seldom have one. Callers share one look at the nodes, and looks are 0.5 s apart. A cached answer was rejected: it could say yes just after another node had stopped.
