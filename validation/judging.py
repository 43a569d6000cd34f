"""Judge a front by fresh scores, since a run's own favour its lucky draws.

The front and its reference are both scored again, by the fine stage, under draws and seeds that no
run saw. Those scores are noisy too, so samples of the misses are tried again by final scores.
"""

import gzip
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.fine import file_of, frozen_designs
from benchmarks.search.aims import LEAST_SHARE, MOST_OVERPAY
from fabricsearch.search.evidence import Trust
from fabricsearch.search.front import Points, front_of, points_of
from fabricsearch.search.match import MATCH, matched, near_fastest, overpay, slackened
from fabricsearch.simulate.result import Result
from validation.pooled import Pooled

HEADINGS = "Screen", "Fresh fine", "Confirmed", "Against itself", "Misses that stay", "Aims"
LEGEND = "Triples are percentages: matched / matched near the fastest / worst overpay there."
KEPT_WITHIN = MATCH.scaled(0.3)
_RIVALS, _CHEAPEST = 3, 2
"""A miss is confirmed against so many of the front's nearest wirings, and of its cheapest."""


class Figures(NamedTuple):
    """How well a front matches a reference."""

    share: float
    near_share: float
    overpay: float

    @property
    def is_good(self) -> bool:
        return min(self.share, self.near_share) >= LEAST_SHARE and self.overpay <= MOST_OVERPAY

    def __str__(self) -> str:
        return " / ".join(f"{100 * figure:.1f}" for figure in self)


class Comparison:
    """The front of some results, beside the front of others."""

    def __init__(self, own: list[Result], others: list[Result]) -> None:
        self.own, self.reference = front_of(own), front_of({r.key: r for r in others}.values())
        front, wanted = points_of(self.own), points_of(self.reference)
        self.is_missed, self.is_near = ~matched(front, wanted), near_fastest(wanted)
        self.overpays = np.zeros(len(wanted))
        self.overpays[self.is_near] = overpay(front, wanted[self.is_near]).clip(0)

    def figures(self) -> Figures:
        is_found = ~self.is_missed
        return Figures(is_found.mean(), is_found[self.is_near].mean(), self.overpays.max())


class Judgement(NamedTuple):
    """The figures of one fine front."""

    raw: Figures
    confirmed: Figures
    itself: Figures
    """Its fresh scores against its saved ones show how much of a miss is noise."""
    stay: int
    tried: int

    def cells(self) -> list[str]:
        """These go under all `HEADINGS` but the first."""
        aims = "met" if self.confirmed.is_good else "MISSED"
        return [*map(str, self[:3]), f"{self.stay} of {self.tried}", aims]


def judged(pooled: Pooled, own: list[Result], others: list[Result], most: int) -> Judgement:
    """Judge the front of the `own` fine results against that of the `others`.

    Up to `most` misses are tried again near the fastest, and as many elsewhere. The rest of each
    kind count at the share that stayed. An overpay counts unless final scores have lowered it.
    """
    front = front_of(own)
    fresh = pooled.results("fresh fine", front)
    raw = Comparison(fresh, pooled.results("fresh fine", front_of(others)))
    kinds = [np.flatnonzero(raw.is_missed & kind).tolist() for kind in (raw.is_near, ~raw.is_near)]
    samples = [Random(0).sample(misses, min(most, len(misses))) for misses in kinds]
    dearest = [n for n in np.argsort(-raw.overpays)[:most] if raw.overpays[n] > MOST_OVERPAY]
    lost, overpays = raw.is_missed.astype(float), raw.overpays.copy()
    tried = samples[0] + samples[1]
    again = tried + dearest
    overpays[again] = final_overpays(pooled, raw.own, [raw.reference[n] for n in again])
    for misses, sample in zip(kinds, samples, strict=True):
        lost[misses] = np.mean(overpays[sample] > MATCH.cost) if sample else 1
    worst = overpays[raw.is_near].max(initial=0)
    confirmed = Figures(1 - lost.mean(), 1 - lost[raw.is_near].mean(), worst)
    itself, stay = Comparison(fresh, front).figures(), int(np.sum(overpays[tried] > MATCH.cost))
    return Judgement(raw.figures(), confirmed, itself, stay, len(tried))


def final_overpays(pooled: Pooled, front: list[Result], misses: list[Result]) -> Points:
    """The front's overpay on each miss, by fresh final scores of it and of its nearest rivals.

    Further rivals are the cheapest members that are as good within the tolerances, which set the
    overpay, and the cheapest that is clearly as good, which bounds it.
    """
    points, groups = points_of(front), []
    for miss, point in zip(misses, points_of(misses), strict=True):
        distances = (_in_tolerances(points) - _in_tolerances(point[None])).max(axis=1)
        as_good = np.flatnonzero((points[:, 1:] <= point[1:]).all(axis=1))[:1]
        will_do = (points[:, 1:] <= slackened(point[None], MATCH)[:, 1:]).all(axis=1)
        rivals = *np.argsort(distances)[:_RIVALS], *np.flatnonzero(will_do)[:_CHEAPEST], *as_good
        groups.append([miss, *(front[n] for n in rivals)])
    pooled.results("fresh", (each for group in groups for each in group))
    finals = ([pooled.results("fresh", part) for part in (g[1:], g[:1])] for g in groups)
    return np.array([overpay(*map(points_of, pair)).max(initial=0) for pair in finals])


def best_known(pooled: Pooled, file: Path) -> list[Result]:
    """The screens of the wirings that benchmarks/fronts keeps for that campaign, if any."""
    return pooled.screened(frozen_designs(file)) if file_of(file).exists() else []


def keep(file: Path, pooled: Pooled, screens: list[Result], fine: list[Result]) -> None:
    """Rewrite the campaign's best known wirings: covers of the screen's and a fresh fine front."""
    fronts = front_of(screens), front_of(pooled.results("fresh fine", front_of(fine)))
    designs = list(dict.fromkeys(each.design for front in fronts for each in cover(front)))
    Random(0).shuffle(designs)
    file_of(file).write_bytes(gzip.compress(msgspec.json.Encoder().encode_lines(designs), mtime=0))


def cover(front: list[Result]) -> list[Result]:
    """Members that closely match all the others, in a random order."""
    members = Random(0).sample(front, len(front))
    points, kept = points_of(members), []
    targets, is_open = slackened(points, KEPT_WITHIN), np.ones(len(points), dtype=np.bool_)
    for index, member in enumerate(members):
        if is_open[index]:
            is_open &= (points[index] > targets).any(axis=1)
            kept.append(member)
    return kept


def _in_tolerances(points: Points) -> Points:
    return np.column_stack([np.log(points[:, :2]), points[:, 2]]) / MATCH


def said(trust: Trust | None) -> str:
    """A run's verdict, with the percentages of the front that it says may be missing."""
    shares = trust.missing.share if trust and trust.missing else ()
    return f"{trust and trust.verdict} {' to '.join(f'{100 * share:.1f}' for share in shares)}"


def print_row(*cells: object) -> None:
    """Print a row of a Markdown table."""
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_headings(*headings: str) -> None:
    """Begin a table of judgements."""
    print(LEGEND)
    print_row(*headings)
    print_row(*["---"] * len(headings))
