"""Would a breeder end as it should, if it skipped the results that the front beats by a margin?

fabricsearch results FOLDER --stage all | python -m experiments.sieved_replay.compare FILE
"""

import sys
from pathlib import Path

import msgspec
import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.front import non_dominated, point_of
from fabricsearch.simulate.result import RECHECKS, Result


def sieved(log, margin):
    screens = np.array([point_of(r) for r in log if r.stage == "screen" and point_of(r)])
    worse = screens[non_dominated(screens)] * [1 + margin, 1, 1]
    kept = {
        r.key
        for r in log
        if r.stage in RECHECKS
        or r.known_as
        or (point_of(r) and not (worse <= point_of(r)).all(axis=1).any())
    }
    return [r for r in log if r.key in kept]


def ending(campaign, log):
    """The re-checks that a successor asks for, and its account of the search."""
    explorer = Explorer(campaign, sum(r.spends for r in log))
    for result in log:
        explorer.tell(result)
    asked = set()
    while task := explorer.ask():
        if task.key:
            asked.add(task.key)
        else:
            explorer.unbuildable(task, "ports")
    return asked, explorer.trust()


if __name__ == "__main__":
    campaign = load_campaign(Path(sys.argv[1]))
    whole = msgspec.json.Decoder(Result).decode_lines(sys.stdin.buffer.read())
    last_wiring = max(place for place, result in enumerate(whole) if result.spends)
    for name, log in ("at the last wiring", whole[: last_wiring + 1]), ("at the end", whole):
        due, trust = ending(campaign, log)
        print(f"{name}: {len(log)} results, {len(due)} re-checks, {len(trust.families)} families")
        for margin in 0.03, 0.1, 0.3, 1:
            asked, told = ending(campaign, kept := sieved(log, margin))
            print(
                f"  margin {margin:.0%}: reads {len(kept) / len(log):.0%},"
                f" misses {len(due - asked)}, adds {len(asked - due)},"
                f" {len(told.families)} families, {told.verdict} for {trust.verdict}"
            )
