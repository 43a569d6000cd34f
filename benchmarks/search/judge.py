"""Do the fronts of campaigns that ran on the service meet the search's aims?

python -m benchmarks.search.judge DIR [DIR ...] --cores 8    # from `whole_job --fronts DIR`
python -m benchmarks.search.judge DIR --cores 8 --keep       # also rewrite benchmarks/fronts

A screen front's reference pools all the folders' fronts with the best wirings known, which
benchmarks/fronts keeps as genomes, so that they are screened under the present model. A fine
front's pools the folders' alone. The folders must be of the present model too.

The kept wirings are thinned, so a missed one would count for less than a front's own members. A
share is therefore the lower of that of the whole reference, and that of it thinned alike.
"""

import argparse
import gzip
import json
from contextlib import closing
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from benchmarks.fine import file_of, frozen_designs
from benchmarks.search.aims import LEAST_SHARE, MOST_OVERPAY
from benchmarks.search.scorer import Scorer
from benchmarks.search.suite import SUITE
from fabricsearch.search.family import family_of
from fabricsearch.search.front import front_of, points_of
from fabricsearch.search.match import MATCH, matched_share, near_fastest, overpay, slackened
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result

KEPT_WITHIN = MATCH.scaled(0.3)
_RESULTS = msgspec.json.Decoder(Result)


def best_known(name: str, found: list[Result], cores: int) -> list[Result]:
    """The screens of the campaign's other kept wirings, if they can still be built."""
    if not file_of(path := Path(SUITE[name].file)).exists():
        return []
    designs = {result.design for result in found}
    tasks = [Task("screen", design) for design in frozen_designs(path) if design not in designs]
    with closing(Scorer(SUITE[name].load(), cores)) as scorer:
        scores = scorer.score_all(tasks)
    return [each.result(task) for task, each in zip(tasks, scores, strict=True) if not each.limit]


def cover(reference: list[Result]) -> list[Result]:
    """Members that closely match all the others, in a random order."""
    members = Random(0).sample(reference, len(reference))
    points, kept = points_of(members), []
    targets, is_open = slackened(points, KEPT_WITHIN), np.ones(len(points), dtype=np.bool_)
    for index, member in enumerate(members):
        if is_open[index]:
            is_open &= (points[index] > targets).any(axis=1)
            kept.append(member)
    return kept


def keep(name: str, reference: list[Result]) -> None:
    """Write the genomes of its cover."""
    lines = msgspec.json.Encoder().encode_lines([each.design for each in cover(reference)])
    file_of(Path(SUITE[name].file)).write_bytes(gzip.compress(lines, mtime=0))


def judged(path: Path, front: list[Result], reference: list[Result]) -> bool:
    """Print a front's row. Whether it meets the aims, which for a fine one are near the fastest."""
    name, seed, stage, *_ = path.name.split(".")
    own, wanted = points_of(front), points_of(reference)
    near, thinned = np.flatnonzero(near_fastest(wanted)), points_of(cover(reference))
    share = min(matched_share(own, each) for each in (wanted, thinned))
    near_share = min(matched_share(own, each[near_fastest(each)]) for each in (wanted, thinned))
    extra = overpay(own, wanted[near])
    least = min(share, near_share) if stage == "screen" else near_share
    is_good = bool(least >= LEAST_SHARE and extra.max() <= MOST_OVERPAY)
    verdict = json.loads(path.with_name(f"{name}.{seed}.json").read_bytes())["search"]["verdict"]
    miss = family_of(reference[near[extra.argmax()]].design) if extra.max() > MOST_OVERPAY else ""
    print(
        f"| {name} | {stage} | {path.parent.name}/{seed} | {share:.1%} | {near_share:.1%} "
        f"| {max(0, extra.max()):.1%} | {'met' if is_good else 'MISSED'} | {verdict} | {miss} |",
        flush=True,
    )
    return is_good


def main() -> None:
    """Print a row for each front, and fail if any misses the aims."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--keep", action="store_true")
    options = parser.parse_args()
    print(
        "| Campaign | Stage | Seed | Matched | Near the fastest | Overpay | Aims | Verdict | On |"
    )
    print("| --- " * 9 + "|")
    met = []
    for name in SUITE:
        for stage in ("screen", "fine"):
            paths = [p for each in options.folders for p in each.rglob(f"{name}.*.{stage}.*")]
            fronts = {p: _RESULTS.decode_lines(gzip.decompress(p.read_bytes())) for p in paths}
            found = [member for front in fronts.values() for member in front]
            known = best_known(name, found, options.cores) if found and stage == "screen" else []
            reference = front_of(found + known)
            met += [judged(path, fronts[path], reference) for path in sorted(fronts) if reference]
            if options.keep and reference and stage == "screen":
                keep(name, reference)
    if not met or not all(met):
        raise SystemExit(f"{sum(met)} of {len(met)} fronts meet the aims")


if __name__ == "__main__":
    main()
