# The worker protocol

**Problem.** A thousand evaluators must stay busy while every key is claimed at one server, leased by
another, and any of them may die. Similar tools lose trials with their workers, or declare slow ones
dead.

## Transport

One server core with 1,000 connections (prototype figures, requests a second): aiohttp WebSocket
26-38,000, asyncio streams 22-29,000, pyzmq 18-22,000, aiohttp HTTP 11-13,000, grpc.aio 2,800. Ray
(4,600 tasks/s) and Dask (1,050) both hang on one head process. WebSockets also share the API's port,
TLS and tokens. Frames are JSON: msgspec reads it about as fast as MessagePack, and another program
can speak it from the manual alone.

## Soft state

The first design kept a heartbeat for each agent, tied claims and leases to it, and handed claims
over in a planned move. But a grant that is lost on its way would then be held for ever by a live
agent that does not know of it. Instead each claim and lease lapses unless it is renewed by name.
Nothing is handed over: a new owner waits 0.6 s while workers say what they hold. Every message can
be lost, so a server that is not the owner just drops it, and there are no redirects. A task that
ends within a second never needs a renewal, so the common case costs nothing.

Time for these terms is counted only while the server's process runs. Otherwise a paused server
wakes to find every claim lapsed.

## One computation

Scoring at once, while the claim is on its way, would hide the round trip, but 1-1.5% of wirings
come from two genomes (prototype figure) and would be scored twice. So the pool holds two tasks for
each evaluator, and builds one while the other's claim travels. A task whose claim takes over 0.25 s
gives up its place. Without that, one dead partition of 16 fills every pool within moments.

## Fair shares

The first version ranked teams by use that fades in 10 s, because fair queueing needs a floor for
newcomers, and a floor at the *least* use is pinned by any cheap campaign that its cap holds back.
Fading passed its test, in which all tasks were alike. With 1,000 workers, a team with 40 campaigns
then got **1.28 to 1.47** times its share. Its campaigns were young, so its tasks were mostly
re-checks of seconds. Each time its use fell to the common level it took another lump, so on average
it stood half a lump above the rest, and fading forgave that for ever. A longer memory would shrink
the error, but let a new team starve an old one for as long.

So it is fair queueing after all, with the floor a little behind whoever is *being served*
([spare-time.md](spare-time.md) says how far).
A debt is then never forgiven, and nothing pins the floor. In the simulation a team with long tasks
went from 1.33 times its share to within 10% of it, and the team with 40 campaigns got 1.09 (one run). A task is charged when it is asked for, so
that a burst of asks does not all go to one campaign. Several asks may be out to one breeder: with
only one, a team's share would be bounded by its breeder's round trip.

A 256-GPU campaign has only 64 tasks in flight, so its time is 80 round trips, and each of its 2 ms
tasks was waiting behind a pool full of 16,384-GPU ones: 45 s in all (on an overloaded machine). A
shallower pool would make evaluators take each other's tasks and build their wirings again. Instead a
task far quicker than the agent's usual one goes to the first free evaluator. On an idle machine
with 100 ms screens that gave 10-14 s. The overloaded one, with 250 ms screens, still took 39 s.

## When tasks are scarce

A campaign allows a hundredth of its budget in flight, which for 400 workers is 2.5 tasks each,
counted until the breeder has read the result from the log. On real processes 400 workers were only
59% busy. The simulation showed the same without any limit on processor time
(`python -m experiments.scarce_tasks.compare`, at `cfd486f`):

| Workers back off | The breeder reads the log | Busy |
| --- | --- | --- |
| doubling, idle or not | every 100 ms | 80.2% |
| doubling, idle or not | every 20 ms while it turns workers away | 88.3% |
| 250 ms if busy, from 10 ms if idle | every 100 ms | 95.1% |
| **250 ms if busy, from 10 ms if idle** | **every 20 ms while it turns workers away** | **98.3%** |

Busy workers had been filling their queues while idle ones waited out a back-off. Holding an ask at
the breeder until a task is free would also work for one campaign, but with 50 it keeps a worker
from asking the others. That was wrong: see [held asks](held-asks.md).

## Breeders in processes of their own

Breeding is Python and holds the interpreter's lock, and one step can take seconds. In a thread, each
system call of the event loop would wait up to 5 ms for that lock. A kind of server that only breeds
would starve its own heartbeat. So the server keeps the sockets, the heartbeat and the log, and sends
events down a pipe to the state machine. A process costs about 50 MB, and two are kept ready.
