"""The screen: phase times from link loads, with every single-switch failure covered.

A *load* is the traffic of one phase. Its *pace* is its time at the bottleneck, for messages of size
1.

- A job's traffic, once a campaign: `placed`, `jobs`, `transfers`, `load`, `pattern`, `seating`,
  `rotations`, and the `tenants` of a mix. `sums` and `scattering` let many loads share one routing.
- The way in, and cutting long work into pieces: `stage`, which calls the kernels of `engine` and
  `healthy` through `router`, and sends loads as `portable` arrays. One call routes an `itinerary`,
  and the engine's `book` keeps what is routed.
- Once a wiring: `wiring/`: classes of servers, the merged network, distances and symmetries.
- Healthy loads: `loads/`: from groups to circles, plans, demands and their spreading over links.
- From loads to a pace: `peaks/`.
- From paces to times: `fluid`, its `contention` and `luck` for the healthy step, `stagger` and its
  `terms` for what a failure adds, `floor`, `steps`, which joins those two, and `bounds` if only
  some loads are routed.
- Failures: `worst/` chooses which to simulate, `failure_table` keeps their paces, and `failures/`
  simulates one. `crowding` tells which of them move a neighbour onto a tenant's links, and
  `echoes` which lone stages fail like others.
- A breakdown for a reader: `explain`, `busiest`.
"""
