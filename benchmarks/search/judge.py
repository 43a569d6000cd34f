"""Do the fronts of campaigns that ran on the service meet the search's aims?

python -m benchmarks.search.judge DIR [DIR ...]    # from `whole_job --fronts DIR`
python -m benchmarks.search.judge DIR --keep       # also rewrite benchmarks/fronts

A front's reference pools all the folders' fronts with the best wirings known, which
benchmarks/fronts keeps as genomes. `validation.judging` has the method. The folders must be of the
present model, and the first one keeps the further scores.
"""

import argparse
import gzip
import json
import sys
from collections.abc import Iterator
from concurrent.futures import Executor
from pathlib import Path

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.search.evidence import Trust
from fabricsearch.simulate.result import STAGES, Result
from validation import judging
from validation.pooled import Pooled, scoring_pool

_RESULTS = msgspec.json.Decoder(Result)
_CONFIRMED = 10


def all_meet_the_aims(folders: list[Path], confirm: int = _CONFIRMED, keep: bool = False) -> bool:
    """Print a row for each front in the folders."""
    inputs = {path.stem: path for each in folders for path in each.rglob("*.input")}
    judging.print_headings("Campaign", "Seed", *judging.HEADINGS, "Verdict")
    with scoring_pool() as pool:
        met = [m for _, f in sorted(inputs.items()) for m in _met(f, folders, pool, confirm, keep)]
    return bool(met) and all(met)


def _met(
    file: Path, folders: list[Path], pool: Executor, confirm: int, keep: bool
) -> Iterator[bool]:
    runs = sorted(path for each in folders for path in each.rglob(f"{file.stem}.*.json"))
    fronts = [[_front(run.with_suffix(f".{stage}.jsonl.gz")) for stage in STAGES] for run in runs]
    logs = {place: screens + fine for place, (screens, fine) in enumerate(fronts)}
    campaign = Campaign.model_validate_json(file.read_bytes())
    pooled = Pooled(campaign, logs, folders[0] / f"{file.stem}.scores.jsonl", pool)
    known = judging.best_known(pooled, file)
    reference = pooled.saved("screen") + known, pooled.saved("fine") + pooled.results("fine", known)
    if keep:
        judging.keep(file, pooled, *reference)
    for run, (screens, fine) in zip(runs, fronts, strict=True):
        screen = judging.Comparison(screens, reference[0]).figures()
        judgement = judging.judged(pooled, fine, reference[1], confirm)
        verdict = judging.said(msgspec.convert(json.loads(run.read_bytes())["search"], Trust))
        seed = f"{run.parent.name}/{run.stem.removeprefix(f'{file.stem}.')}"
        judging.print_row(file.stem, seed, screen, *judgement.cells(), verdict)
        yield judgement.confirmed.is_good


def _front(path: Path) -> list[Result]:
    return _RESULTS.decode_lines(gzip.decompress(path.read_bytes()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--confirm", type=int, default=_CONFIRMED, help="misses of each kind")
    parser.add_argument("--keep", action="store_true", help="rewrite benchmarks/fronts")
    options = parser.parse_args()
    sys.exit(not all_meet_the_aims(options.folders, options.confirm, options.keep))


if __name__ == "__main__":
    main()
