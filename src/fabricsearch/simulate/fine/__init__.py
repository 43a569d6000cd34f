"""The fine stage: an event-driven simulation of the whole training step.

One event loop *paces* whole transfers, and the other *replays* flows over the busiest links.

- Which runs to make, and their mean over draws: `quick` and `priors` for the stage `fine`,
  `final`, and `means`. An outage runs only the `packed` jobs.
- One run, which is a piece of work: `stage`.
- A run's seeds, and its mean: `runs`, `estimates`.
- One seed: `timing`, `details`. Both loops run the tasks of `plan` and `lengths`, and use `timers`.
  The `tenants` of a mix share one plan.
- From messages to loads: `routes/`: `messages` make `blocks`, which are routed to leaves
  (`server_pairs`), gathered in `bundles` and carried over `paths` (`ways`, `hashing`, `spraying`).
  `loads` adds them up on the `resources` (`tally`, `alike`). Sprayed loads then follow the
  traffic: `adapting`, `evenness`, `balancing`, `easing`.
- Pacing: `pacing/`: `contention`, `memory`, `events`.
- The replay: `replay/`: `hot_spots` and `stragglers`, the flows over them (`legs`, `sorting`,
  `classes`, `pools`), and `events` with its `packs`. Where flows are not followed, `queues`.
  Both run the tasks' `steps`.
"""
