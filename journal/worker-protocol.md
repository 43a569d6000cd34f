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

Virtual time with a floor, as in fair queueing, was the first plan. A cheap campaign that is held
back by its cap on tasks in flight pins the floor, and a newcomer then starves everyone for as long
as the others have run ahead. Use that fades (10 s) has no floor to get wrong. A task is charged
when it is asked for, so that a burst of asks does not all go to one campaign. Several asks may be
out to one breeder: with only one, a team's share was bounded by its breeder's round trip.

## When tasks are scarce

A campaign allows a hundredth of its budget in flight, which for 400 workers is 2.5 tasks each,
counted until the breeder has read the result from the log. On real processes 400 workers were only
59% busy. The simulation showed the same without any limit on processor time
(`python -m experiments.scarce_tasks.compare`):

| Workers back off | The breeder reads the log | Busy |
| --- | --- | --- |
| doubling, idle or not | every 100 ms | 80.2% |
| doubling, idle or not | every 20 ms while it turns workers away | 88.3% |
| 250 ms if busy, from 10 ms if idle | every 100 ms | 95.1% |
| **250 ms if busy, from 10 ms if idle** | **every 20 ms while it turns workers away** | **98.3%** |

Busy workers had been filling their queues while idle ones waited out a back-off. Holding an ask at
the breeder until a task is free would also work for one campaign, but with 50 it keeps a worker
from asking the others.

## Breeders in processes of their own

Breeding is Python and holds the interpreter's lock, and one step can take seconds. In a thread, each
system call of the event loop would wait up to 5 ms for that lock. A kind of server that only breeds
would starve its own heartbeat. So the server keeps the sockets, the heartbeat and the log, and sends
events down a pipe to the state machine. A process costs about 50 MB, and one is kept ready.
