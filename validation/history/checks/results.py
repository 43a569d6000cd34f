"""Answers with results, against the campaign's log and what had been shown before the request."""

import math

from validation.history.checks.campaign import is_running, non_dominated, overrules
from validation.history.checks.history import has_its_scores, is_seen_to_its_end, same
from validation.history.record import FUTURE, may_act, ok


def log(history, c):
    for r in c.log:
        sound = r["outcome"] == "scored" and r["cost"] >= 0
        if sound and r["stage"] == "order":
            sound = r["order"]["floor"] <= r["cost"]
        elif sound:
            sound = 0 < r["step_time_s"] < math.inf and -1 <= r["resilience"] <= 1
        is_refused = r["stage"] == "order" and "over limits.max_cost" in (r["reason"] or "")
        history.expect(
            "genuine",
            sound or (is_refused and "shuffles" in c.submit["scores"]),
            "a sound wiring has no score, or one out of range",
            campaign=c.id,
            key=r["key"],
            reason=r["reason"],
        )
        history.expect(
            "positions",
            0 < r["position"] < 2**53,
            "a position is out of range",
            campaign=c.id,
            key=r["key"],
        )
    for line in filter(ok, c.lines["cables"]):
        history.expect(
            "proposals",
            line["got"] == line["sha256"],
            "a cable list is not the one that its hash names",
            line,
        )


def streams(history, c):
    for line in filter(ok, c.lines["stream"]):
        after, got = line["after"], line["results"]
        if not history.expect(
            "positions",
            after < FUTURE or not line["whole"],
            "a stream after a future position was not refused",
            line,
        ):
            continue
        names, positions = {(r["stage"], r["key"]) for r in got}, [r["position"] for r in got]
        history.expect("saved_once", len(names) == len(got), "a key is in the log twice", line)
        history.expect(
            "whole_streams",
            positions == sorted(positions) and all(p > after for p in positions[:1]),
            "a stream is out of order",
            line,
        )
        end = max(positions, default=0)
        end = max(end, c.known.before(line["t0"])) if line["whole"] else end - 1
        missing = [
            r
            for r in c.upto(end, line["stage"])
            if r["position"] > after and (r["stage"], r["key"]) not in names
        ]
        lost = [r for r in missing if c.shown_at[r["stage"], r["key"]] < line["t0"]]
        history.expect(
            "durable", not lost, "a stream lacks results that had been shown", line, lost=len(lost)
        )
        history.expect(
            "whole_streams",
            not missing,
            "a stream has a gap, or ends early",
            line,
            missing=len(missing),
            first=missing[:1] and missing[0]["position"],
        )


def fronts(history, c):
    for line in sorted(c.lines["front"], key=lambda line: line["t0"]):
        known, stage = c.known.before(line["t0"]), line["stage"]
        if line["status"] == 304:
            history.expect(
                "following",
                line.get("held", -1) >= known,
                "304, though more had been saved",
                line,
                known=known,
            )
        if not ok(line):
            continue
        front, members, after = line["got"], line["results"], line.get("after", 0)
        upto, exact = front["upto"], front["upto"] <= c.complete_to
        if not history.expect(
            "positions",
            FUTURE not in (line.get("upto"), after),
            "a future position was not refused",
            line,
        ):
            continue
        if "upto" in line:
            history.expect(
                "positions", upto == line["upto"], "another prefix than the one asked for", line
            )
        else:
            history.expect(
                "fresh_reads", upto >= known, "a stale front", line, upto=upto, known=known
            )
        if "held" in line and line.get("held_since", FUTURE) > history.upgraded_at:
            history.expect(
                "following", upto != line["held"], "no 304, though nothing had been saved", line
            )
        if "cursor" in line and not front["after"] and c.sent("archive", line["t1"]):
            after = 0  # It cannot check an old cursor, so the whole front replaces the caller's.
        if c.has_floors and not exact:  # An order that no client saw may have changed it.
            costs = [r["cost"] for r in members]
            holds = (
                len(non_dominated(members)) == len(members)
                and costs == sorted(costs)
                and (front["campaign"], front["stage"]) == (c.id, stage)
                and front["saved"] >= len(c.upto(upto, stage))
                and all(has_its_scores(c.results.get((stage, r["key"]), r), r) for r in members)
            )
            history.expect("exact_fronts", holds, "a front is dominated or misstated", line)
            continue
        if any(overrules(r) and r["position"] > after for r in c.upto(upto, "order")):
            is_whole = not front["after"]
            history.expect(
                "following", is_whole or not c.has_floors, "an order's changes are left out", line
            )
            after = 0 if is_whole else after
        right = [r for r in c.front(stage, upto) if r["position"] > after]
        figures = {r["key"]: r for r in right}
        outcomes = [r["outcome"] for r in c.upto(upto, stage)]
        saved, failed = len(outcomes), outcomes.count("failed")
        keys, costs = sorted(r["key"] for r in members), [r["cost"] for r in members]
        holds = (
            keys == sorted(r["key"] for r in right)
            and all(same(r, figures[r["key"]]) for r in members)
            and costs == sorted(costs)
            and (front["campaign"], front["stage"]) == (c.id, stage)
        )
        holds &= (
            (front["saved"], front["failed"]) == (saved, failed)
            if exact
            else front["saved"] >= saved
        )
        for promise in (
            "exact_fronts",
            *["following"] * bool(line.get("after") or line["coded"]),
            *["positions"] * ("upto" in line),
            *["archives"] * (c.done_at("archive") < line["t0"]),
        ):
            history.expect(
                promise,
                holds,
                "a front is not that of its prefix",
                line,
                upto=upto,
                members=(len(keys), len(right)),
                saved=(front["saved"], saved),
            )


def pages(history, c):
    for line in filter(ok, c.lines["page"]):
        shown, stage = set(line["got"]), line["stage"]
        if not all(
            c.results.get((stage, key), {"position": FUTURE})["position"] <= c.complete_to
            for key in shown
        ):
            continue
        least = max(
            [
                c.known.before(line["t0"] - 1.5 * line["poll"]),
                *(c.results[stage, key]["position"] for key in shown),
            ]
        )
        # Any later prefix with these members has the same front, unless it has another order.
        later = [r["position"] for r in c.log if r["position"] > least and overrules(r)]
        if least <= c.complete_to and (not c.has_floors or is_seen_to_its_end(c)):
            history.expect(
                "true_pages",
                any(shown == {r["key"] for r in c.front(stage, at)} for at in (least, *later)),
                "a page's front is stale or wrong",
                line,
                poll=line["poll"],
            )


def lookups(history, c):
    for line in c.lines["lookup"]:
        name = line["stage"], line["key"]
        if ok(line):
            history.expect(
                "stored_score",
                [(r["stage"], r["key"]) for r in line["results"]] == [name],
                "a lookup gave another result",
                line,
            )
        elif line["status"] == 404 and not c.sent("delete", line["t1"]):
            history.expect(
                "stored_score",
                name not in c.results or c.results[name]["position"] > c.known.before(line["t0"]),
                "a lookup missed a known result",
                line,
                key=line["key"],
            )
    keys = {}
    for line in filter(ok, c.lines["evaluate"]):
        [r] = line["results"]
        right = line["expected"] or keys.setdefault(line["design"], r["key"])
        history.expect(
            "stored_score",
            (r["stage"], r["key"]) == (line["stage"], right),
            "a design gave another wiring's result",
            line,
            design=line["design"],
        )


def _is_newest_first(history, c, named, line):
    """No name comes after one whose every request had been answered before it was last given.

    A full store or a closed campaign answers for a name that it already has, and does not make it
    the newest again. A name that was not inherited is still no older than its first request.
    """
    surely_after = math.inf
    for p in line["got"]:
        given = [e for e in named if (e["results"][0]["key"], e["name"]) == (p["key"], p["name"])]
        is_sure = all(ok(e) for e in c.lines["evaluate"] if e["name"] == p["name"])
        later = [e for e in given if e["t0"] > surely_after and e["t1"] < line["t0"]]
        if not history.ops["small_quota"] and not all(_may_be_closed(c, e) for e in later):
            return False
        if given and later == given and is_sure and not c.submit["earlier"]:
            return False
        if is_sure:
            ends = (e["t1"] for e in given if e["t0"] < line["t1"])
            surely_after = min(surely_after, max(ends, default=-math.inf))
    return True


def _may_be_closed(c, request):
    """A closing has surely ended once the campaign was seen to run again, or to be archived."""
    running = [
        line
        for line, status in c.statuses
        if is_running(status) and line["op"] != "list" and line["t1"] < request["t0"]
    ]
    return c.done_at("archive") > request["t0"] and any(
        close["for_s"]
        and may_act(close, -1, request["t1"])
        and not (ok(close) and any(line is close or line["t0"] > close["t1"] for line in running))
        for close in c.lines["close"]
    )


def marked(history, c):
    named = [line for line in filter(ok, c.lines["evaluate"]) if line["name"] or line["cables"]]
    for line in filter(ok, c.lines["marked"]):
        got = {r["key"]: r for r in line["results"]}
        missing = [
            r["key"]
            for r in c.upto(c.known.before(line["t0"]), line["stage"])
            if (r["known_as"] or (r["source"] == "user" and not r.get("challenger")))
            and r["key"] not in got
        ]
        history.expect(
            "fresh_reads", not missing, "a stale list of marked results", line, missing=missing[:3]
        )
        own = {
            e["results"][0]["key"]
            for e in named
            if e["t1"] < line["t0"] and e["stage"] == line["stage"]
        }
        history.expect(
            "proposals",
            len(got) == len(line["results"])
            and all(got.get(key, {}).get("source") == "user" for key in own),
            "a user's wiring is not marked as that, or one is listed twice",
            line,
        )
    earlier = history.campaigns.get(c.submit["earlier"])
    carried = (
        {
            (p["key"], p["name"])
            for line in filter(ok, earlier.lines["proposals"] if earlier else [])
            if line["t1"] < c.submit_began
            for p in line["got"]
        }
        if earlier
        else set()
    )
    for line in filter(ok, c.lines["proposals"]):
        got = {(p["key"], p["name"]) for p in line["got"]}
        wanted = {(e["results"][0]["key"], e["name"]) for e in named if e["t1"] < line["t0"]}
        history.expect(
            "proposals",
            wanted <= got and _is_newest_first(history, c, named, line),
            "a proposal's name is missing or out of order",
            line,
        )
        if earlier and not earlier.sent("delete", c.submit["t1"]):
            history.expect(
                "carried_names",
                carried <= got,
                "a new quote lacks the names of the earlier campaign's proposals",
                line,
            )


def all_scored(history, c):
    """Every wiring of this load can be scored, so a fault must never make a search give one up."""
    for line, status in c.statuses:
        left_out = status.get("left_out")
        history.expect(
            "nothing_left_out", not left_out, "a sound wiring is left out", line, id=c.id
        )
        if status.get("too_slow"):
            holds = status["verdict"] != "settled"
            history.expect("nothing_left_out", holds, "settled, with wirings put off", line)
