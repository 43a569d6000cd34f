"""A campaign's statuses, from its start to its end and its removal."""

import math
from bisect import bisect_right

from validation.history.checks.campaign import (
    Timeline,
    beats,
    counted,
    is_running,
    non_dominated,
    payable,
    saved_in_all,
)
from validation.history.record import UNKNOWN, may_act, ok

WORKER_FAULTS = ("kill_worker", "stop_worker", "pause_worker", "kill_evaluator", "cut_worker")

STATUS_FIELDS = {
    "id",
    "name",
    "team",
    "state",
    "stopped_because",
    "message",
    "reuse",
    "reusing",
    "budget",
    "spent",
    "saved",
    "failed",
    "duplicates",
    "repeated",
    "disagreements",
    "core_seconds",
    "final_position",
    "archived",
    "submitted_at",
}


LONGEST_STALL_S = 45


def counts(history, c):
    size, firsts = c.size(c.complete_to), [r["position"] for r in c.firsts.values()]
    for line, status in c.statuses:
        history.expect(
            "statuses",
            status.keys() >= STATUS_FIELDS
            and (status["name"], status["team"]) == (c.submit["name"], c.team),
            "a status lacks fields, or is another's",
            line,
        )
        history.expect("genuine", not status["disagreements"], "workers disagreed", line, id=c.id)
        total = saved_in_all(status)
        if total <= size:
            history.expect(
                "exact_counts",
                counted(status) in c.prefixes,
                "counts of no prefix",
                line,
                id=c.id,
                counts=counted(status),
            )
            if "wirings" in status and (upto := c.prefixes.get(counted(status))):
                holds = status["wirings"] == bisect_right(firsts, upto)
                history.expect("exact_counts", holds, "`wirings` miscounts", line, id=c.id)
        if not (line["op"] == "list" and is_running(status)):
            least = c.size(c.known.before(line["t0"]))
            history.expect(
                "fresh_reads",
                total >= least,
                "a stale status",
                line,
                id=c.id,
                state=status["state"],
                saved=total,
                known=least,
            )


def states(history, c):
    """Each status against the latest one that was whole before it was asked for."""
    latest = Timeline((line["t1"], (line["t0"], n)) for n, (line, _) in enumerate(c.statuses))
    for line, now in c.statuses:
        budgets = [
            c.submit["budget"],
            *(e["budget"] for e in c.lines["extend"] if may_act(e, -1, line["t1"])),
        ]
        history.expect(
            "statuses", now["budget"] in budgets, "a budget that nobody asked for", line, id=c.id
        )
        history.expect(
            "resumes",
            now["state"] != "failed" or now["stopped_because"] == "upgrade",
            "a campaign failed",
            line,
            id=c.id,
            message=now["message"],
        )
        history.expect(
            "stays_stopped",
            now["state"] != "cancelled" or c.sent("cancel", line["t1"]),
            "cancelled by nobody",
            line,
            id=c.id,
        )
        if line["op"] == "extend":
            history.expect(
                "statuses",
                now["budget"] >= line["budget"],
                "an extension did not set the budget",
                line,
            )
            if now["state"] == "cancelled":
                explain(history, c, "cancel", line["t0"], line, "an extension left it cancelled")
        if line["op"] == "cancel" and is_running(now):
            explain(history, c, "extend", line["t0"], line, "a cancel left it running")
        if not (found := latest.before(line["t0"], None)):
            continue
        began, then = found[0], c.statuses[found[1]][1]
        history.expect(
            "statuses", now["budget"] >= then["budget"], "the budget fell", line, id=c.id
        )
        if not (line["op"] == "list" and is_running(now)):
            history.expect(
                "repeats",
                now["repeated"] >= then["repeated"],
                "`repeated` fell",
                line,
                id=c.id,
                repeated=(then["repeated"], now["repeated"]),
            )
        if not is_running(then) and (now["state"], now["spent"]) != (then["state"], then["spent"]):
            explain(
                history, c, "extend", began, line, f"a campaign that was {then['state']} went on"
            )
        else:
            history.checked["stays_stopped"] += not is_running(then)
        if then["state"] != "cancelled" == now["state"]:
            explain(history, c, "cancel", began, line, "a running campaign was cancelled")


def explain(history, c, op, since, line, what):
    """Some request must account for a change, and not one whose repeat had been answered before."""
    causes = [write for write in c.lines[op] if may_act(write, since, line["t1"])]
    if history.expect(
        "stays_stopped", bool(causes), f"{what}, with no {op} to account for it", line, id=c.id
    ):
        over = {write["request"] for write in c.lines[op] if ok(write) and write["t1"] < since}
        history.expect(
            "late_commits",
            any(write["request"] not in over for write in causes),
            f"{what} by a late copy of an answered {op}",
            line,
            id=c.id,
        )


def endings(history, c):
    seen, scores = set(), c.submit["scores"]
    alike = [other for other in history.campaigns.values() if other.submit["scores"] == scores]
    most_builds = max(
        sum(r["source"] == "textbook" for r in other.firsts.values()) for other in alike
    )
    most_spent = max((s["spent"] for other in alike for _, s in other.statuses), default=0)
    for line, status in c.statuses:
        end = status["final_position"]
        if (
            is_running(status)
            or (state := (status["state"], status["budget"], status["spent"], status["repeated"]))
            in seen
        ):
            continue
        seen.add(state)
        faults = {
            f["name"]
            for f in history.ops["fault"]
            if f["t0"] < line["t1"] and f["t1"] + 30 > c.submit_began
        }
        resumed = c.sent("cancel", line["t1"]) and c.sent("extend", line["t1"])
        if not resumed and faults <= set(WORKER_FAULTS):
            history.expect(
                "no_waste",
                status["spent"] <= max(status["budget"], most_builds),
                "more than the budget is saved, and no breeder was lost",
                line,
                id=c.id,
                spent=status["spent"],
                budget=status["budget"],
                faults=sorted(faults),
            )
        if not faults and not c.lines["evaluate"] and not resumed:
            history.expect(
                "no_waste", not status["repeated"], "work was repeated with no fault", line, id=c.id
            )
        if status["state"] != "done":
            continue
        found = status.get("wirings") or status["saved"]["screen"]
        is_dry = {"exhausted": found >= most_spent, "stalled": 2 * found > most_spent}
        history.expect(
            "complete",
            status["spent"] >= status["budget"] or is_dry.get(status["stopped_because"], False),
            "done short of the budget",
            line,
            id=c.id,
        )
        if end is None or end > c.complete_to:
            continue
        for offer in {r["design"].get("offer") for r in c.log}:
            _ended_whole(history, c, line, status, offer)


def _ended_whole(history, c, line, status, offer):
    """Each offer has a front, bounds and re-checks of its own."""
    end = status["final_position"]
    log = [r for r in c.upto(end) if r["design"].get("offer") == offer]
    log = payable([r for r in log if r["stage"] != "order"], log)
    screens = [r for r in log if (r["stage"], r["outcome"]) == ("screen", "scored")]
    fine = {r["key"] for r in c.upto(end, "fine")}
    rechecked, front = [r for r in screens if r["key"] in fine], non_dominated(screens)
    screened = {r["key"] for r in screens}
    for r in front + [r for r in log if r["stage"] == "fine"]:
        is_floor = r.get("may_cost_more") and r["source"] != "user"
        history.expect(
            "exact_fronts", not is_floor, "done with a floor", line, id=c.id, key=r["key"]
        )
    for bound in (r for r in log if r["stage"] == "bound"):
        history.expect(
            "bounds_beaten",
            bound["key"] in screened or any(beats(member, bound) for member in front),
            "done with a bound that no screen dominates",
            line,
            id=c.id,
            key=bound["key"],
        )
    fastest = min((r["step_time_s"] for r in front), default=0)
    for member in front:
        share = (0.25 if member["step_time_s"] <= 1.1 * fastest else 1) + 1e-9
        history.expect(
            "rechecked",
            any(
                r["cost"] <= member["cost"] * (1 + 0.01 * share)
                and r["step_time_s"] <= member["step_time_s"] * (1 + 0.005 * share)
                and r["resilience"] >= member["resilience"] - 0.01 * share
                for r in rechecked
            ),
            "a member of the screen's front is neither re-checked nor matched",
            line,
            id=c.id,
            key=member["key"],
        )
    history.expect(
        "settled",
        not (rechecked and "final" in status["core_seconds"]) or c.upto(end, "final"),
        "done with no finalist",
        line,
        id=c.id,
    )
    builds = [r for r in screens if r["known_as"]]
    for r in screens + [r for r in log if r["stage"] == "bound" and r["key"] not in screened]:
        leads = r["known_as"] and not any(
            o["known_as"] == r["known_as"] and beats(o, r) for o in builds
        )
        if leads or r["source"] == "user":
            history.expect(
                "baselines",
                r["key"] in fine,
                "a user's design or a leading textbook build is not re-checked",
                line,
                id=c.id,
                key=r["key"],
                source=r["source"],
            )


def removals(history, c):
    deleted, archived = c.done_at("delete"), c.done_at("archive")
    for line in (line for op, lines in c.lines.items() if op != "outsider" for line in lines):
        if line["status"] in UNKNOWN:
            continue
        if line["t0"] > deleted + 1.5 * line.get("poll", 0):
            history.expect(
                "stays_removed",
                not ok(line) and line["status"] != 304,
                "a deleted campaign answered",
                line,
                deleted_at=deleted,
            )
        elif line["t0"] > archived and line["op"] == "stream":
            history.expect(
                "stays_removed", not ok(line), "an archived campaign gave its results", line
            )
        if line["op"] == "holed":
            history.expect("archives", not ok(line), "a download with a hole was enough", line)
        if line["status"] == 404 and line["op"] != "lookup":
            history.expect(
                "durable",
                c.sent("delete", line["t1"]),
                "a campaign that nobody deleted is gone",
                line,
            )
    for line, status in c.statuses:
        if line["t0"] > archived:
            history.expect(
                "stays_removed", status["archived"], "an archived campaign came back", line, id=c.id
            )
        if line["op"] in ("list", "submit") and line["t0"] > deleted:
            history.expect(
                "stays_removed",
                False,
                "a deleted campaign is listed, or was submitted again",
                line,
                id=c.id,
            )
        if status["archived"]:
            upto = max(
                (a["upto"] for a in c.lines["archive"] if may_act(a, -1, line["t1"])),
                default=-1,
            )
            history.expect(
                "archives",
                not is_running(status)
                and upto >= c.known.before(math.inf)
                and saved_in_all(status) == c.size(upto),
                "archived while running, or with a result newer than the download",
                line,
                id=c.id,
                upto=upto,
            )


def inputs(history, c):
    lines = list(filter(ok, c.lines["input"]))
    for line in lines:
        history.expect(
            "same_input",
            (line["got"], line["name"]) == (lines[0]["got"], c.submit["name"]),
            "the input reads back differently",
            line,
        )


def progress(history, c):
    """While a fault lasts. A cancel and an extension may come between two statuses."""
    for fault in (line for line in history.ops["fault"] if "lasted" in line):
        began, ended = fault["lasted"]
        first = None
        for line, status in c.statuses:
            if line["op"] == "list" or not began < line["t0"] < line["t1"] < ended:
                continue
            state = is_running(status), status["saved"], status["budget"], status.get("idle_s")
            if first is None or first[1] != state:
                first = line["t1"], state
            moves = not is_running(status) or line["t0"] < first[0] + LONGEST_STALL_S
            history.expect("resumes", moves, "a campaign stood still", line, fault=fault["name"])
