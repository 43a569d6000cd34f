# Stock optimisers at equal processor time

The search is over 8,000 lines of our own, so it must beat a library's. Earlier comparisons counted evaluations, which hides what a method spends on choosing them. They also lacked Optuna.

`python -m benchmarks.search.run 16k --methods production pymoo-genome optuna-nsga2 optuna-tpe --seeds 501 502 503 --work-s 600` gave each run 600 processor seconds, its own included.
It ran `examples/16k.yaml` with no textbook designs to start from. The reference is the screens' front of all twelve runs, with 2,916 points.

| Method | Wirings scored | Seconds left for scoring | Matched, for each seed in rising order |
| --- | --- | --- | --- |
| The search | 29,000 to 29,600 | 475 to 479 | 95.0, 95.3 and 99.5% |
| pymoo 0.6.2, NSGA-II | 32,300 to 37,200 | 535 to 549 | 47.9, 47.9 and 48.8% |
| Optuna 5.1, NSGA-II | 2,500 to 6,100 | 120 to 491 | 13.9, 28.9 and 33.1% |
| Optuna 5.1, TPE, its default | 106 to 254 | 9 to 82 | None |

The search reached pymoo's final share after 5,000 wirings. TPE spends seconds on each proposal of so many genes, which is not what it is made for. Optuna's NSGA-II lost its time to its own work in one run, and to slow wirings in two.

**What this does not show.** The libraries had our genome, our snapping to legal wirings and our dropping of beaten ones, but we did not tune them. The search was tuned on this campaign among others.
It was also cut off at under a third of the budget that it was pacing itself for. It is one campaign, judged by screens, against a reference that the search itself mostly made.
