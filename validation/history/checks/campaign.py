"""What the record says of one campaign.

Its log is all the results that any client saw of it. That is known to be complete up to the end of
the furthest chain of whole streams.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate, groupby
from operator import itemgetter

from validation.history.record import may_act, ok


def non_dominated(results):
    """The scored results that no other beats, cheapest first."""
    front = []
    scored = (r for r in results if r["outcome"] == "scored")
    for r in sorted(scored, key=lambda r: (r["cost"], r["step_time_s"], -r["resilience"])):
        if not any(beats(member, r) for member in reversed(front)):
            front.append(r)
    return front


def beats(a, b):
    if (
        a["cost"] > b["cost"]
        or a["step_time_s"] > b["step_time_s"]
        or a["resilience"] < b["resilience"]
    ):
        return False
    return (a["cost"], a["step_time_s"], a["resilience"]) != (
        b["cost"],
        b["step_time_s"],
        b["resilience"],
    )


def overrules(order):
    """Whether a result is an order that may change its wiring's figures, or that has failed."""
    return order["stage"] == "order" and not (order["order"] or {}).get("is_as_priced")


def priced(r, order):
    """Scores with the figures of their wiring's order, which has not failed."""
    if not (order and order["order"] and overrules(order) and r["outcome"] == "scored"):
        return r
    saved, totals = order["order"], {k: order[k] for k in ("cost", "order_cost", "watts")}
    if not (installed := saved.get("installed")):  # A 0.8.0 order in these plain quotes.
        return r
    by_phase = zip(r["phases"], installed, saved["paid"], strict=False)
    return (
        r
        | totals
        | installed[-1]
        | {
            "failure_rates": order["failure_rates"],
            "phases": [phase | parts | {"cost": paid} for phase, parts, paid in by_phase],
            "may_cost_more": False,
            "order": saved | {"layout": ""},
        }
    )


def payable(results, log):
    """At the figures of the log's orders, and without the wirings whose orders have failed."""
    orders = {r["key"]: r for r in log if r["stage"] == "order"}
    failed = {key for key, order in orders.items() if order["outcome"] != "scored"}
    return [priced(r, orders.get(r["key"])) for r in results if r["key"] not in failed]


def is_priced(r):
    """Whether they are scores that are shown with their order."""
    return r["stage"] != "order" and bool(r.get("order"))


class Timeline:
    """The greatest value that had been shown before a time."""

    def __init__(self, pairs):
        pairs = sorted(pairs, key=lambda pair: pair[0])
        self.times, self.values = (
            [t for t, _ in pairs],
            list(accumulate((v for _, v in pairs), max)),
        )

    def before(self, time, default=0):
        index = bisect_left(self.times, time)
        return self.values[index - 1] if index else default


class Campaign:
    """What the record says of one campaign."""

    def __init__(self, id_, submit):
        self.id, self.submit, self.team = id_, submit, submit["team"]
        self.lines, self.statuses, self.results, self.shown_at = defaultdict(list), [], {}, {}
        self._fronts = {}

    def settle(self, positions):
        self.log = sorted(self.results.values(), key=lambda r: r["position"])
        self.positions = [r["position"] for r in self.log]
        self.has_floors = "shuffles" in self.submit.get("scores", "") or any(
            r.get("may_cost_more") or (overrules(r) and r["simulator"] != "order-1")
            for r in self.log
        )
        self.complete_to = 0
        for line in sorted(filter(ok, self.lines["stream"]), key=lambda line: line["after"]):
            if (
                line["whole"]
                and not line["stage"]
                and line["after"] <= self.complete_to
                and line["got"]
            ):
                self.complete_to = max(self.complete_to, line["results"][-1]["position"])
        counts, self.prefixes, self.firsts = Counter(), {(0,) * 7: 0}, {}
        for position, together in groupby(self.log, itemgetter("position")):
            for r in together:
                counts[r["stage"]] += 1
                counts["failed"] += r["outcome"] != "scored" and r["stage"] in ("screen", "fine")
                if r["stage"] in ("bound", "screen") and self.firsts.setdefault(r["key"], r) is r:
                    counts["spent"] += r["source"] in ("search", "textbook")
            names = "screen", "fine", "failed", "spent", "final", "bound", "order"
            self.prefixes[itemgetter(*names)(counts)] = position
        positions += [
            (line["t1"], self.prefixes.get(counted(s), 0))
            for line, s in self.statuses
            if saved_in_all(s) <= self.size(self.complete_to)
        ]
        self.known = Timeline(positions)

    def upto(self, position, stage=None):
        return [
            r
            for r in self.log[: bisect_right(self.positions, position)]
            if stage in (None, r["stage"])
        ]

    def size(self, position):
        return bisect_right(self.positions, position)

    def front(self, stage, position):
        """Each is made from the nearest earlier one, unless an order has come between."""
        size = bisect_right(self.positions, position)
        if (stage, size) not in self._fronts:
            start = max((n for s, n in self._fronts if s == stage and n < size), default=0)
            start = 0 if any(map(overrules, self.log[start:size])) else start
            new = payable([r for r in self.log[start:size] if r["stage"] == stage], self.log[:size])
            earlier = self._fronts.get((stage, start), []) if start else []
            self._fronts[stage, size] = non_dominated(earlier + new)
        return self._fronts[stage, size]

    def sent(self, op, time):
        return any(may_act(line, -1, time) for line in self.lines[op])

    def done_at(self, op):
        """When it was first known to be archived or deleted."""
        times = [line["t1"] for line in self.lines[op] if ok(line)]
        if op == "archive":
            times += [line["t1"] for line, status in self.statuses if status["archived"]]
        elif self.sent("delete", math.inf):
            times += [
                line["t1"]
                for line in self.lines["delete"] + self.lines["status"]
                if line["status"] == 404
            ]
        return min(times, default=math.inf)


def counted(status):
    return (
        status["saved"].get("screen", 0),
        status["saved"].get("fine", 0),
        status["failed"],
        status["spent"],
        status.get("also_saved", {}).get("final", 0),
        status.get("also_saved", {}).get("bound", 0),
        status.get("also_saved", {}).get("order", 0),
    )


def saved_in_all(status):
    return sum(status["saved"].values()) + sum(status.get("also_saved", {}).values())


def is_running(status):
    return status["state"] in ("queued", "running")
