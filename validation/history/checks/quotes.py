"""A wiring's scores in different campaigns, and what a new quote takes from an earlier one."""

import math
import re

from validation.history.checks.campaign import saved_in_all
from validation.history.record import FUTURE

SCORES = (
    "outcome",
    "step_time_s",
    "resilience",
    "step_time_error_s",
    "failure_slowdown",
    "gpus_cut_off",
    "workloads",
    "switches",
    "links",
)
SEARCHED = "search", "textbook"


def sources_of(history, c):
    """Its earlier campaign, and those that that may have had yet to reuse: it was not `done`."""
    sources, began = [], c.submit_began
    while c := history.campaigns.get(c.submit["earlier"]):
        sources.append(c)
        if any(status["state"] == "done" and line["t1"] < began for line, status in c.statuses):
            break
    return sources


def up_to_one_that_searched(sources, time):
    """By then it had all that those before it could give."""
    for each in sources:
        yield each
        if searched_at(each, each.known.before(time)):
            return


def searched_at(c, upto):
    firsts = c.firsts.values()
    return [r["position"] for r in firsts if r["source"] in SEARCHED and r["position"] <= upto]


def is_seen_whole(c):
    most = max(saved_in_all(status) for _, status in c.statuses)
    return len(c.log) >= most and not c.sent("delete", math.inf)


def quotes(history, c):
    if not (earlier := history.campaigns.get(c.submit["earlier"])):
        return
    if not {r["simulator"] for r in earlier.log} & {r["simulator"] for r in c.log}:
        return
    sources = sources_of(history, c)
    givers = list(up_to_one_that_searched(sources, c.submit_began))
    offered = {
        identity: (each, r) for each in reversed(givers) for identity, r in each.results.items()
    }
    is_all_seen = all(map(is_seen_whole, givers))
    for r in c.log:
        if r["source"] == "reused":
            source, old = offered.get((r["stage"], r["key"]), (earlier, None))
            fields = (*SCORES, *["cost"] * (c.submit["prices"] == source.submit["prices"]))
            if old or is_all_seen:
                history.expect(
                    "reuses",
                    bool(old) and all(old[k] == r[k] for k in fields),
                    "a reused result is not the earlier one",
                    campaign=c.id,
                    key=r["key"],
                )
    for r in c.upto(FUTURE, "order") if c.submit["prices"] == earlier.submit["prices"] else ():
        old = earlier.results.get(("order", r["key"]), r)
        holds = all(old[k] == r[k] for k in ("outcome", "cost", "order_cost", "watts"))
        history.expect(
            "reuses", holds, "an order is not the earlier one", campaign=c.id, key=r["key"]
        )
    searched = searched_at(c, c.complete_to)
    if not searched:
        return
    owed = [
        r
        for r in earlier.upto(earlier.known.before(c.submit_began))
        if r["outcome"] == "scored" and r["stage"] != "order"
    ]
    missing = [
        r["key"]
        for r in owed
        if c.results.get((r["stage"], r["key"]), {"position": FUTURE})["position"] > searched[0]
        and not (r["stage"] == "bound" and c.firsts.get(r["key"], {}).get("source") == "user")
    ]
    gone = earlier.sent("archive", math.inf) or earlier.sent("delete", math.inf)
    if gone and c.sent("cancel", math.inf):
        reuse = c.statuses[-1][1].get("reuse") or ""
        history.expect(
            "lost_earlier",
            not missing or not reuse.startswith("All"),
            "a quote that lost its earlier campaign does not say so",
            campaign=c.id,
            reuse=reuse,
        )
        return
    for promise in ("reuses", "reusing"):
        history.expect(
            promise,
            not missing,
            "a new quote searched on without all the earlier results",
            campaign=c.id,
            missing=len(missing),
            of=len(owed),
        )
    unprotected = math.inf if c.sent("cancel", math.inf) else c.submit["t1"]
    lost_one = any(s.sent(op, unprotected) for s in sources[1:] for op in ("archive", "delete"))
    for _, status in c.statuses[-1:]:
        if found := re.match(
            r"([\d,]+) of the earlier campaign's ([\d,]+)", status.get("reuse") or ""
        ):
            # A wiring that a user had scored in the new quote first is not reused.
            reused = sum(r["source"] == "reused" for r in c.log)
            own = sum(r["source"] == "user" and (r["stage"], r["key"]) in offered for r in c.log)
            own += sum(
                r["source"] == "user" and ("bound", k) in offered for k, r in c.firsts.items()
            )
            said, of = (int(number.replace(",", "")) for number in found.groups())
            history.expect(
                "reuses",
                reused <= said <= reused + own and (reused + own >= of or lost_one),
                "`reuse` miscounts",
                campaign=c.id,
                reuse=status["reuse"],
                reused=reused,
                own=own,
            )
        else:
            history.checked["reuses"] += 1


def scores(history):
    first = {}
    for c in history.campaigns.values():
        for r in c.log:
            same = ("gpus_cut_off", "switches", "links") if r["stage"] == "bound" else SCORES
            for fields, scope in ((same, ()), (("cost",), (c.submit["prices"],))):
                other = first.setdefault((c.submit["scores"], r["simulator"], r["key"], *scope), r)
                if other is not r:
                    differing = {k: (other[k], r[k]) for k in fields if other[k] != r[k]}
                    history.expect(
                        "same_bits",
                        not differing,
                        "one wiring, two scores",
                        campaign=c.id,
                        stage=r["stage"],
                        key=r["key"],
                        fields=differing,
                    )


def bounds(history):
    """None is worse than its wiring's screen in any campaign, or follows that in its own."""
    campaigns = history.campaigns.values()
    screens = {
        (c.submit["scores"], r["simulator"], r["key"]): r
        for c in campaigns
        for r in c.upto(FUTURE, "screen")
    }
    for c in campaigns:
        for r in c.upto(FUTURE, "bound"):
            version = r["simulator"].replace("bound", "screen")
            screen = screens.get((c.submit["scores"], version, r["key"]), r)
            own = c.results.get(("screen", r["key"]), r | {"position": FUTURE})
            history.expect(
                "sound_bounds",
                r["step_time_s"] <= screen["step_time_s"] * (1 + 1e-9)
                and r["resilience"] >= screen["resilience"] - 1e-9
                and r["cost"] == own["cost"]
                and r["position"] < own["position"],
                "a bound is worse than its screen, or follows it",
                campaign=c.id,
                key=r["key"],
            )
