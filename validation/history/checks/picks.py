"""Picks and standings, against the log and the rules in report.md and search.md."""

import math
from decimal import Decimal

from validation.history.checks.campaign import is_running, payable
from validation.history.checks.history import shows
from validation.history.load.inputs import PHASED_SHARE
from validation.history.record import ok

WORTH, MOST_REGRET, LEAST_GAP = 0.001, 0.005, 0.01
FEWEST_PEERS, LEAST_DELAY = 200, 0.03
SURELY_NEAR = 1.05
"""The gap counts wirings within 10% of the best estimate, which the record does not show."""
LINK_STOPS, SWITCH_STOPS = 0.0068 + 2 * 0.004, 0.0061
RESTART_YEARS = 25 / (365 * 24 * 60)


def passes(r, question):
    return (
        r["outcome"] == "scored"
        and r["cost"] <= question.get("max_cost", math.inf)
        and r["step_time_s"] <= question.get("max_step_time_s", math.inf)
        and r["resilience"] >= question.get("min_resilience", -math.inf)
    )


def training(c, r, price):
    """The least and the most that it can cost: no failure loses more than a restart would."""
    price *= PHASED_SHARE if "phases" in c.submit["scores"] else 1
    least = (int(c.submit["scores"].split()[0]) * price + r["cost"]) * r["step_time_s"]
    lost = (r["links"] * LINK_STOPS + r["switches"] * SWITCH_STOPS) * RESTART_YEARS
    return least * (1 - 1e-12), least * (1 + lost + 1e-12)


def candidates(c, stage, position, question, is_at_position=False):
    """Users' lists are left out, since this load does not give their counts.

    A pick may go by orders that came after its position, but a standing is of exactly that prefix.
    """
    out = {r["key"] for r in c.log if r["outcome"] != "scored" or r["design"]["kind"] == "cables"}
    end = position if is_at_position else c.known.before(math.inf)
    orders = c.upto(position) if is_at_position else c.log
    known = payable((r for r in c.upto(position, stage) if r["key"] not in out), orders)
    if end > c.complete_to:  # A floor may have an order that no client saw.
        known = [r for r in known if stage in ("bound", "screen") or not r.get("may_cost_more")]
    return [r for r in known if passes(r, question)]


def _shown(history, c, line):
    results = [history.table[n] for n in line["got"]]
    for r in results:
        saved = c.results.get((r["stage"], r["key"]))
        holds = shows(history, c, line, saved, r) if saved else r["position"] > c.complete_to
        history.expect("durable", holds, "a result is shown that the log lacks", line, key=r["key"])
    return results


def picks(history, c):
    for line in filter(ok, c.lines["pick"]):
        question, known, price = line["question"], c.known.before(line["t0"]), line["gpu_price"]
        pick = next(iter(_shown(history, c, line)), None)
        if not pick:
            history.expect(
                "picks",
                not (line["settled"] and candidates(c, "final", known, question)),
                "no pick, though a finalist passes",
                line,
            )
            continue
        failed = {r["key"] for r in c.upto(known) if r["outcome"] != "scored"}
        history.expect(
            "picks",
            passes(pick, question) and pick["key"] not in failed,
            "the pick breaks a filter, or has failed",
            line,
        )
        if line["settled"]:
            history.expect("settled", pick["stage"] == "final", "settled with no final score", line)
            history.expect("settled", not pick.get("may_cost_more"), "settled on a floor", line)
        if price is None:
            continue
        least, most = training(c, pick, price)
        rivals = candidates(c, pick["stage"], known, question)
        if pick["stage"] != "final":  # Final scores may have shown that one breaks a filter.
            finalists = {r["key"] for r in c.log if r["stage"] == "final"}
            rivals = [r for r in rivals if r["key"] not in finalists]
        better = [r["key"] for r in rivals if training(c, r, price)[1] < least]
        history.expect(
            "picks",
            price == question.get("gpu_price", price)
            and least <= line["training_cost"] <= most
            and not better,
            "the pick has not the least training cost",
            line,
            better=better[:2],
        )


def _owed(c, standing, question, stages, gap, only_likely=False):
    """Those of the earlier stage that could beat the best of the later, and lack its scores."""
    price, upto = question["gpu_price"], standing["upto"]
    earlier, later = (candidates(c, stage, upto, question, True) for stage in stages)
    scored = {r["key"] for r in c.upto(upto, stages[1])}
    best = min((training(c, r, price)[0] for r in later), default=math.inf)
    fine = candidates(c, "fine", upto, {}, True)
    fastest = min((r["step_time_s"] for r in fine), default=0) * (1 - WORTH)
    # A finalist stands in for its twins by fine scores. A tie in the screen spares no wiring.
    stand_ins = scored if stages[1] == "final" else ()
    twins = payable((r for r in c.upto(upto, stages[0]) if r["key"] in stand_ins), c.upto(upto))
    worth, most_share = (MOST_REGRET, math.inf) if only_likely else (WORTH, 1)
    share_of = _by_peers(c, upto, question, fastest, gap) if only_likely else lambda _: 1 - gap
    return [
        r["key"]
        for r in earlier
        if r["key"] not in scored
        and training(c, r, price)[1] * min(most_share, max(share_of(r), fastest / r["step_time_s"]))
        < best * (1 - worth)
        and not any(_ties(twin, r) for twin in twins)
    ]


def _by_peers(c, upto, question, fastest, gap):
    """What would be left of a screen's step. While all are peers, the standing states their gap."""
    if (count := len(c.upto(upto, "fine"))) <= FEWEST_PEERS:
        return lambda _: 1 - gap
    screens = {r["key"]: r["step_time_s"] for r in candidates(c, "screen", upto, {}, True)}
    fine = (r for r in candidates(c, "fine", upto, {}, True) if r["key"] in screens)
    passing = (r for each in ("fine", "final") for r in candidates(c, each, upto, question, True))
    price = question["gpu_price"]
    near = SURELY_NEAR * min((training(c, r, price)[0] for r in passing), default=0)
    pairs = sorted(
        (screens[r["key"]], r["step_time_s"], training(c, r, price)[1] <= near) for r in fine
    )
    always = max(0, FEWEST_PEERS - count + len(pairs))  # Those left out may be the fastest.

    def delay(step_s):
        return math.log(max(1, step_s / fastest)) + LEAST_DELAY

    def share_of(r):
        peers = [each for n, each in enumerate(pairs) if n < always or each[0] <= r["step_time_s"]]
        shed = max((math.log(a / b) / delay(a) for a, b, _ in peers), default=0)
        by_gap = (b / a for a, b, is_near in peers if is_near)
        return min(1, math.exp(-shed * delay(r["step_time_s"])), *by_gap)

    return share_of


def _ties(twin, r):
    return twin["cost"] <= r["cost"] and all(
        math.isclose(twin[name], r[name], abs_tol=1e-5) for name in ("step_time_s", "resilience")
    )


def standings(history, c):
    for line in filter(ok, c.lines["standing"] + c.lines["settle"]):
        standing, question = line["got"], line["question"]
        if line["op"] == "settle":
            history.expect(
                "settled", standing["settled"] or standing["problem"], "settling just ended", line
            )
        if standing["problem"]:
            is_kept = c.sent("archive", line["t1"]) or c.sent("close", line["t1"])
            ended = min((at["t1"] for at, s in c.statuses if not is_running(s)), default=math.inf)
            may_run = line["t0"] < ended or c.sent("extend", line["t1"])
            is_short = history.ops["small_quota"] or "worker" in standing["problem"]
            is_deleted = c.sent("delete", line["t1"]) and "no campaign" in standing["problem"]
            history.expect(
                "settled",
                is_kept or may_run or is_short or is_deleted,
                "a question cannot be settled, for no reason",
                line,
                problem=standing["problem"],
            )
            continue
        known = max((r["position"] for r in c.upto(c.known.before(line["t0"]))), default=0)
        history.expect("settled", standing["upto"] >= known, "a stale standing", line, known=known)
        if standing["settled"] and "gpu_price" in question and standing["upto"] <= c.complete_to:
            owed = _owed(c, standing, question, ("fine", "final"), 0)
            if not standing["beyond"]:
                owed += _owed(c, standing, question, ("screen", "fine"), standing["gap"])
            seen = standing["gap"] if standing["gap"] > LEAST_GAP else 0
            owed += _owed(c, standing, question, ("screen", "fine"), seen, only_likely=True)
            owed += _owed(c, standing, question, ("bound", "screen"), 0)
            history.expect(
                "challengers",
                not owed,
                "settled, though a wiring that could win lacks scores",
                line,
                question=question,
                owed=owed[:3],
            )


def own_question(history, c):
    """It is settled once the campaign is done, and only users' results come after the end."""
    done = [(line, s) for line, s in c.statuses if s["state"] == "done" and s["final_position"]]
    if not done or c.lines["extend"]:
        return
    first, end = done[0][0], done[0][1]["final_position"]
    history.expect(
        "stays_stopped",
        all(r["source"] == "user" for r in c.log if r["position"] > end),
        "the search saved a result after its end",
        first,
        id=c.id,
    )
    for line in filter(ok, c.lines["standing"]):
        is_alone = line["got"]["upto"] <= end and not c.sent("evaluate", line["t1"])
        if not line["question"] and line["t0"] > first["t1"] and is_alone:
            holds = line["got"]["settled"] or c.sent("archive", line["t1"])
            history.expect("settled", holds, "done, but its own question is open", line)


def while_running(history, c):
    last = max((line["t0"] for line, s in c.statuses if is_running(s)), default=0)
    for line in filter(ok, c.lines["pick"]):
        if line["t1"] < last and not c.lines["extend"]:
            history.expect("settled", not line["settled"], "settled while it runs", line)


def verdicts(history, c):
    for line in filter(ok, c.lines["contenders"]):
        _shown(history, c, line)
    for line in filter(ok, c.lines["verdicts"]):
        got = {(r["stage"], r["key"]) for r in _shown(history, c, line)}
        owed = {
            (r["stage"], r["key"])
            for r in c.upto(c.known.before(line["t0"]))
            if r["stage"] == "final" or (r["stage"], r["outcome"]) == ("fine", "failed")
        }
        history.expect("verdicts", owed <= got, "a verdict is missing", line)


def bills(history, c):
    for line in filter(ok, c.lines["bill"]):
        bill = line["got"]
        own = [r for r in c.log if r["key"] == line["key"] and r["outcome"] == "scored"]
        costs = [r["cost"] for r in own if not r.get("may_cost_more")]
        most = math.inf if "shuffles" in c.submit["scores"] else 1.005
        history.expect(
            "bills",
            sum(Decimal(each["total"]) for each in bill["lines"]) == Decimal(bill["cost"])
            and all(math.isclose(cost, float(bill["cost"]), abs_tol=0.01) for cost in costs)
            and all(r["cost"] - 0.01 <= float(bill["cost"]) <= most * r["cost"] for r in own),
            "a bill does not add up to its wiring's cost",
            line,
        )
