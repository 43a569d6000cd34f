"""Traffic, routing, max-min sharing, failures, the screen and the fine stage.

- The way in: `evaluator`. `scores` has the objectives, and `result` their record.
- A search's screen, which may stop at a bound: `screening`, `agenda`, `giving_up`.
- Any links down: `outages`, `worst_pairs`, `dead_links`, `stress`.
- The two simulators: `screen/` and `fine/`.
- What both share: `routing/` and `workload/`.
- The max-min solvers: `sharing/`.
"""
