"""Check a finished campaign's re-checks against its whole screen front and a wide band.

    python -m benchmarks.search.recheck CAMPAIGN_ID [--band 2000] [--sample 200] [--at-once 64]

The cluster is the one that FABRICSEARCH_SERVERS names. Its workers re-check what the campaign left
out, as a user's evaluations. The band is the screens and bounds nearest the screen's front.
The sample is of all the others.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from random import Random

import numpy as np
from msgspec.structs import replace

from fabricsearch.client import Client
from fabricsearch.search.front import Points, front_of, non_dominated, point_of, points_of
from fabricsearch.search.match import MATCH, NEAR_FASTEST, matched_share
from fabricsearch.simulate.result import SCREENS, Result


def nearest_first(rejects: list[Result], screen: list[Result]) -> list[Result]:
    """By how far, in tolerances, each must move in every objective to reach the screen's front."""
    front, points = (
        np.column_stack([np.log(p[:, :2]), p[:, 2]]) / MATCH
        for p in (points_of(front_of(screen)), points_of(rejects))
    )
    gaps = [(point - front).min(axis=1).max() for point in points]
    return [rejects[index] for index in np.argsort(gaps, kind="stable")]


def left_out(screen: list[Result], rechecked: set[str], band: int, sample: int) -> list[Result]:
    """The rest of the screen's front, the band, and the sample."""
    front = [member for member in front_of(screen) if member.key not in rechecked]
    taken = rechecked | {member.key for member in front}
    near = nearest_first([result for result in screen if result.key not in taken], screen)[:band]
    taken |= {result.key for result in near}
    others = [result for result in screen if result.key not in taken]
    return front + near + Random(1).sample(others, min(sample, len(others)))


def verdict(fine: Points, others: Points) -> str:
    """How much of the front of both the campaign's own re-checks match."""
    points = np.concatenate([fine, others])
    truth = points[non_dominated(points)]
    near = truth[truth[:, 1] <= (1 + NEAR_FASTEST) * truth[:, 1].min()]
    return (
        f"{len(fine):,} re-checks and {len(others):,} more: {matched_share(fine, truth):.2%} of "
        f"{len(truth):,} matched, and {matched_share(fine, near, MATCH.scaled(0.25)):.1%} of the "
        f"{len(near):,} near the fastest at a quarter of the tolerances"
    )


def main() -> None:
    """Re-check what the campaign left out."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign")
    parser.add_argument("--band", type=int, default=2000)
    parser.add_argument("--sample", type=int, default=200)
    parser.add_argument("--at-once", type=int, default=64)
    options = parser.parse_args()
    with Client() as client, ThreadPoolExecutor(options.at_once) as threads:
        campaign = client.campaign(options.campaign)
        status = campaign.status()
        own = [
            r
            for r in campaign.results("all")
            if r.position <= status.final_position and point_of(r)
        ]
        fine = [result for result in own if result.stage == "fine"]
        screen = [*{r.key: replace(r, stage="screen") for r in own if r.stage in SCREENS}.values()]
        others = left_out(screen, {result.key for result in fine}, options.band, options.sample)
        rechecked = threads.map(lambda result: campaign.score(result.design, "fine"), others)
        print(f"{status.name}: {verdict(points_of(fine), points_of(rechecked))}")


if __name__ == "__main__":
    main()
