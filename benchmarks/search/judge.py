"""Do the fronts of campaigns that ran on the service meet the search's aims?

python -m benchmarks.search.judge DIR [DIR ...]     # from `whole_job --fronts DIR`
python -m benchmarks.search.judge DIR --ask FILE    # leave the scoring to other machines
python -m benchmarks.search.judge DIR --keep        # also rewrite benchmarks/fronts

A front's reference pools the other runs' fronts, the best wirings known, which benchmarks/fronts
keeps as genomes, and a wider re-check of the screen's fronts. `validation.judging` has the method.
All the runs must be of the model that scores.

Scoring takes two rounds: fine scores, and then final ones. With `--ask`, it lists what is lacking
and exits with 2. `benchmarks.search.shares` scores the list. Put the answers anywhere in the
folders, and run this again.
"""

import argparse
import gzip
import json
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Executor, Future
from contextlib import suppress
from itertools import product
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import msgspec

from benchmarks.fine import file_of, frozen_designs
from benchmarks.search.shares import Answer, Ask, Asks, answer, read_answers
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.search.evidence import Trust
from fabricsearch.simulate.result import STAGES, Result
from validation import judging
from validation.pooled import LEVELS, Pooled

_RESULTS = msgspec.json.Decoder(Result)
_CONFIRMED, _WIDER = 10, 1000
_SCREEN_SHARE = 0.2
"""A screen takes about this share of the time of a fine score."""


class _Run(NamedTuple):
    name: str
    status: dict[str, Any]
    screens: list[Result]
    fine: list[Result]

    @classmethod
    def read(cls, path: Path) -> "_Run":
        files = (path.with_suffix(f".{stage}.jsonl.gz") for stage in STAGES)
        fronts = (_RESULTS.decode_lines(gzip.decompress(each.read_bytes())) for each in files)
        name = f"{path.parent.name}/{path.stem.rpartition('.')[2]}"
        return cls(name, json.loads(path.read_bytes()), *fronts)

    def mean_s(self, stage: str) -> float:
        """About what a score of that stage took."""
        if stage == "screen":
            return _SCREEN_SHARE * self.mean_s("fine")
        count = (self.status["saved"] | self.status["also_saved"]).get(stage)
        return self.status["core_seconds"][stage] / count if count else 1


class _Lacking(Exception):
    """A score has been asked for, and is not there yet."""


class _Asking(Executor):
    """Stands in for a scoring pool, and only notes what it is asked."""

    def __init__(self) -> None:
        self.asked: dict[tuple[str, Design], None] = {}

    def submit(self, _score, _campaign, level, design, /):
        self.asked[level, design], future = None, Future()
        future.set_exception(_Lacking())
        return future


class _Case:
    """One campaign's runs, and the further scores that have been made for them."""

    def __init__(self, file: Path, folders: list[Path], answers: list[Answer], wider: int) -> None:
        paths = sorted(path for each in folders for path in each.rglob(f"{file.stem}.*.json"))
        self.file, self.runs, self._asking = file, list(map(_Run.read, paths)), _Asking()
        logs = {place: run.screens + run.fine for place, run in enumerate(self.runs)}
        campaign = Campaign.model_validate_json(file.read_bytes())
        self.pooled = Pooled(campaign, logs, None, self._asking)
        answers = [each for each in answers if each.ask.campaign == file.stem]
        for timed in filter(None, (each.timed for each in answers)):
            self.pooled.keep(timed.result.key, timed)
        self._answers = {(each.ask.level, each.ask.design): each.timed for each in answers}
        self._known = frozen_designs(file) if file_of(file).exists() else []
        self._wider = [each for run in self.runs for each in _wider(run, wider)]

    def rows(self, confirm: int) -> Iterator[tuple[list[object], bool]]:
        """The cells of each run that lacks no score, and whether it meets the aims."""
        self._ask_for_fine_scores()
        for place, run in enumerate(self.runs if not self._asking.asked else ()):
            with suppress(_Lacking):
                screens, fine = self._reference(without=place)
                screen = judging.Comparison(run.screens, screens or run.screens).figures()
                judgement = judging.judged(self.pooled, run.fine, fine or run.fine, confirm)
                verdict = judging.said(msgspec.convert(run.status["search"], Trust))
                cells = [self.file.stem, run.name, screen, *judgement.cells(), verdict]
                yield cells, judgement.confirmed.is_good

    def asks(self) -> list[Ask]:
        """What `rows` lacked. It is shuffled, since neighbours on a front are alike in cost."""
        likely_s = {level: self.runs[0].mean_s(stage) for level, (stage, _) in LEVELS.items()}
        asks = [Ask(self.file.stem, *each, likely_s[each[0]]) for each in self._asking.asked]
        return Random(0).sample(asks, len(asks))

    def keep(self) -> None:
        judging.keep(self.file, self.pooled, *self._reference())

    def _ask_for_fine_scores(self) -> None:
        """Whatever may join the reference gets its fresh score at once, which saves a round."""
        each = product(("screen", "fine", "fresh fine"), self._known)
        self._asking.asked |= dict.fromkeys(ask for ask in each if ask not in self._answers)
        own = [each for run in self.runs for each in run.fine]
        for level in "fine", "fresh fine":
            with suppress(_Lacking):
                self.pooled.results(level, own + self._wider)

    def _reference(self, without: int | None = None) -> tuple[list[Result], list[Result]]:
        """Its screens and its fine scores."""
        known = [timed.result for d in self._known if (timed := self._answers["screen", d])]
        screens, fine = (self.pooled.saved(stage, without) for stage in STAGES)
        return screens + known, fine + self.pooled.results("fine", known + self._wider)


def _wider(run: _Run, most: int) -> list[Result]:
    """Members of the screen's front that are not on the fine one, spread evenly along it."""
    returned = {each.key for each in run.fine}
    return judging.cover([each for each in run.screens if each.key not in returned])[:most]


def all_meet_the_aims(
    folders: list[Path],
    confirm: int = _CONFIRMED,
    wider: int = _WIDER,
    keep: bool = False,
    ask: Path | None = None,
) -> bool | None:
    """Print a row for each front in the folders. None if scores were left to `ask` for."""
    inputs = {path.stem: path for each in folders for path in each.rglob("*.input")}
    while True:
        answers = read_answers(path for each in folders for path in each.rglob("*.answers"))
        cases = [_Case(file, folders, answers, wider) for _, file in sorted(inputs.items())]
        rows = [row for case in cases for row in case.rows(confirm)]
        campaigns = {case.file.stem: case.file.read_text() for case in cases}
        lacking = Asks(campaigns, [each for case in cases for each in case.asks()])
        if lacking.asks:
            likely_s = sum(each.likely_s for each in lacking.asks)
            print(f"It lacks {len(lacking.asks):,} scores, of about {likely_s:,.0f} core-seconds.")
        if ask or not lacking.asks:
            break
        answer(lacking, folders[0] / f"{time.time_ns()}.answers")
    judging.print_headings("Campaign", "Seed", *judging.HEADINGS, "Verdict")
    for cells, _ in rows:
        judging.print_row(*cells)
    if ask and lacking.asks:
        return lacking.save(ask)
    for case in cases if keep else ():
        case.keep()
    return bool(rows) and all(is_met for _, is_met in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--confirm", type=int, default=_CONFIRMED, help="misses of each kind")
    parser.add_argument("--wider", type=int, default=_WIDER, help="further re-checks for each run")
    parser.add_argument("--keep", action="store_true", help="rewrite benchmarks/fronts")
    parser.add_argument("--ask", type=Path, metavar="FILE", help="list the lacking scores there")
    met = all_meet_the_aims(**vars(parser.parse_args()))
    sys.exit(2 if met is None else not met)


if __name__ == "__main__":
    main()
