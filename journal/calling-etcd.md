# Calling etcd: from its gateway to our own gRPC, and then to grpcio

## The problem

We had chosen etcd's JSON gateway because it cost the *caller* less ([store.md](store.md)). That left
etcd out of the account. The gateway parses a commit's JSON a dozen times, which was half of what etcd
spent on a flood of results.

The first answer was a gRPC client of our own on `h2`: about 200 lines with its pool. Like the gateway's,
each call had a connection to itself, so [failover](overload.md) behaved as before. But the prototype's
figure against gRPC libraries had not been measured again, and code that a well-kept library has should
not be ours. So the same calls were built on grpclib and on grpcio.

## One call at a time

`python -m experiments.grpc_clients.compare --tls`: three members of etcd 3.4.23 and the caller on two cores
of a busy machine, the four clients in turn, medians of five rounds of 200 calls.

| Caller's µs, three members' µs, median ms | Gateway | Our own | grpclib 0.4.9 | grpcio 1.86.1 |
| --- | --- | --- | --- | --- |
| Read of one key | 267, 900, 0.88 | 304, 650, 0.68 | 388, 600, 0.76 | 338, 400, 0.72 |
| Read of 60 kB | 467, 1,600, 1.57 | 441, 850, 0.91 | 550, 850, 1.05 | 558, 850, 1.09 |
| Commit of 6 kB | 439, 3,050, 2.75 | 538, 2,200, 1.93 | 716, 2,350, 2.29 | 582, 2,000, 2.03 |
| Commit of 60 kB | 655, 6,600, 6.43 | 705, 3,300, 2.73 | 928, 3,250, 3.57 | 719, 3,150, 2.75 |
| Turns of a busy event loop for a commit | 4 | 3 | 3 | 5 |
| Import, on top of a server's other modules | | 14 ms, 2 MB | 21 ms, 2 MB | 12 ms, 8 MB |
| Threads of its own | | 0 | 0 | 19, and 6 MB more |

On a busier machine, with the final code, every time was about twice as long. grpcio then cost the caller
0.9 to 1.1 times what our own did, and grpclib 1.2 to 1.4 times. Without TLS the picture is the same.

## Under a flood

We expected grpcio's two further turns to decide against it, since a busy server's turns are long.
They did not. One node with one server and 12 partitions, on two cores that other work also used, was
offered 6,000 results a second, which is about its limit. Four rounds, in turn:

| | Saved a second | Acknowledgement, p99, s | etcd's cores |
| --- | --- | --- | --- |
| Gateway | 3,026, 5,105, 2,016, 4,117 | 7.8, 0.95, 11, 6.4 | 0.43-0.55 |
| Our own | 5,052, 5,524, 5,707, 1,172 | 0.92, 0.47, 0.37, 13 | 0.25-0.29 |
| grpclib | 5,008, 4,965, 2,142, 1,558 | 1.1, 1.2, 8.9, 14 | 0.24-0.29 |
| grpcio | 5,950, 5,962, 6,136, 4,921 | 0.24, 0.16, 0.43, 1.9 | 0.14-0.22 |

The spread is the other work's, so this shows only that grpcio is no worse. At 3,000 a second, our own
and grpcio had a p99 of 64 and 59 ms. [The full table](service-bottlenecks.md#10-the-table-again-and-the-next-bottleneck)
was run afterwards: as good at 50,000 a second, but with a lower greatest rate on few servers.

## Behaviour

| | Finding |
| --- | --- |
| Our own | A second reading, against etcd's source, found no fault. It would have been ours to keep right for ever. |
| grpclib | **It loses a cancellation that meets a broken connection**, in two of the six turns around the break. The caller gets `Unavailable` instead, and our callers retry that, so a partition that was told to stop would go on. `TCP_USER_TIMEOUT` needs its private parts. Its last release was 13 months old. |
| **grpcio** | Chosen. It kept every cancellation, and is released often. It needed the care below. |

| grpcio | So |
| --- | --- |
| Its errors do not say whether a call was sent | On a channel that is not ready, a status call goes first. Only its failure means "not sent". Retries are off. |
| A channel that failed waits up to two minutes to try again | It is dropped. A try at a dead member then costs 0.9-1.5 ms, and 3,000 leaked nothing. |
| Closing a channel raises `CancelledError` in its callers | That becomes `Unavailable`, unless the caller really was cancelled. |
| A cut-off or empty answer with status 0 is returned as `None` | That is an unknown outcome. |
| It sets `TCP_USER_TIMEOUT` only along with pings | One ping an hour. A test reads the socket's option, and a connection whose packets were dropped failed in 1.5 s. |
| It compares an IPv6 address with the certificate's as text | `[0:0::1]` was refused, which Python's TLS accepts. Addresses are now spelt its way. |
| It has its own resolver, proxy settings, log lines and fork handlers | All are turned off. Servers start their children by exec, from templates that never load it. The benchmark that filled the store and then forked had to change. |

## The messages

etcd's `rpc.proto` imports several other projects' files, so we declare the dozen messages that we use.
Their numbers were checked against 3.4.23 and 3.6.14, and a test reads back through the gateway what gRPC wrote.
In both versions' source, the three refusals that we take for "not tried" come before anything is proposed.

The gRPC calls have been *run* only against 3.4.23: no build of 3.5 or 3.6 was to be had. Supervisors keep the
gateway, since their calls are of many kinds and cost little.
