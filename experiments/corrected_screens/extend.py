"""Extend a finished run, breeding on screens as they are or as its re-checks correct them.

    python -m experiments.corrected_screens.extend RUN OUT [--more N] [--corrected]

The new fine scores go to OUT. It prints how well the fine front matches those of the other seeds'
runs beside RUN, before and after. See journal/corrected-screens.md.
"""

import argparse
from pathlib import Path

import msgspec
import numpy as np
from fabricsearch.search.residuals import Residuals
from fabricsearch.search.traits import Traits
from msgspec.structs import replace

from benchmarks.search.drive import Cluster
from benchmarks.search.scorer import Scorer
from fabricsearch.client import Saved
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import point_of, points_of
from fabricsearch.search.proposer import Proposer
from fabricsearch.simulate.result import Result
from validation.fronts import figures_of

_BATCH, _MOST_RESULTS = 32, 400_000


class Corrected(Proposer):
    """Is told each wiring's likely fine scores in place of its screen or bound."""

    def learn(self, log: list[Result]) -> None:
        screens = {each.key: each for each in log if each.stage == "screen" and point_of(each)}
        fine = [r for r in log if r.stage == "fine" and r.key in screens and point_of(r)]
        known, self._traits = points_of([screens[each.key] for each in fine]), Traits()
        self._points, self._batch = np.resize(known, (_MOST_RESULTS, 3)), list[Result]()
        self._traits.designs.extend(each.design for each in fine)
        self._model = Residuals(self._points, self._traits, np.arange(len(fine)), points_of(fine))

    def tell(self, result: Result) -> None:
        if not point_of(result):
            return super().tell(result)
        self._batch.append(result)
        if len(batch := self._batch) == _BATCH:
            places, self._batch = len(self._traits.designs) + np.arange(_BATCH), []
            self._traits.designs.extend(each.design for each in batch)
            self._points[places] = points_of(batch)
            likely = self._model.guess(places).scores().tolist()
            for each, (_, step_s, fragility) in zip(batch, likely, strict=True):
                super().tell(replace(each, step_time_s=step_s, resilience=-fragility))
        return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--more", type=int, default=15_000)
    parser.add_argument("--corrected", action="store_true")
    options = parser.parse_args()
    campaign, log = Saved(options.run).input(), list(Saved(options.run).results("all"))
    budget = sum(each.spends for each in log) + options.more
    kind = Corrected if options.corrected else Proposer
    proposer = kind(Space(campaign), campaign.search.seed, budget=budget)
    if isinstance(proposer, Corrected):
        proposer.learn(log)
    explorer, scorer = Explorer(campaign, budget, proposer=proposer), Scorer(campaign)
    for result in log:
        explorer.tell(result)
    new = [each for each, _ in Cluster(scorer, 64, fine=True).run(explorer) if each.stage == "fine"]
    scorer.close()
    options.out.write_bytes(msgspec.json.encode(new))
    beside = set(options.run.parent.glob(f"{options.run.stem}.[1-3]")) - {options.run}
    others = [each for run in beside for each in Saved(run).results("fine")]
    own = [each for each in log if each.stage == "fine"]
    print(f"{figures_of(own, others)}, then {figures_of(own + new, others)}; {len(new)} re-checks")


if __name__ == "__main__":
    main()
