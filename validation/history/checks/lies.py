"""Lies to plant in the tour's record, each with the promise under which it must be caught."""

import copy

from validation.history.record import FUTURE, ok


def pick(lines, op, test=lambda line: True):
    """The last line that fits. Lines are shared between lies, so it is copied first."""
    index = next(i for i in reversed(range(len(lines))) if lines[i]["op"] == op and test(lines[i]))
    lines[index] = copy.deepcopy(lines[index])
    return lines[index]


def variant(lines, number, **changes):
    result = next(line["result"] for line in lines if line.get("n") == number)
    lines.append({"op": "result", "n": -number, "result": result | changes})
    return -number


def later(lines, line, **changes):
    """The same answer, as if it were given after everything else."""
    end = max(each.get("t1", 0) for each in lines)
    lines.append(line | {"t0": end + 1, "t1": end + 2} | changes)


def stream(lines):
    return pick(lines, "stream", lambda x: ok(x) and x["whole"] and len(x["got"]) > 20)["got"]


def front(lines, test=lambda x: True):
    return pick(lines, "front", lambda x: ok(x) and len(x["got"]["members"]) > 1 and test(x))


def status(lines, state="done"):
    return pick(
        lines, "status", lambda x: ok(x) and x["got"]["state"] == state and not x["got"]["archived"]
    )


def gone(lines):
    return {x["campaign"] for x in lines if x["op"] in ("delete", "archive") and x["status"] != 409}


def early(lines, op, test):
    return next(
        x for x in lines if x["op"] == op and ok(x) and x["campaign"] not in gone(lines) and test(x)
    )


def refused(lines, op, code, test=lambda x: True):
    return pick(lines, op, lambda x: x["status"] == code and test(x))


def changed_position(lines):
    line = pick(lines, "lookup", ok)
    line["got"] = variant(lines, line["got"], position=1)


def changed_order(lines):
    line = pick(lines, "order", ok)
    line["got"] = variant(lines, line["got"], watts=-1)


def unproposed_challenger(lines):
    """The marked results list a challenger as a user's own, though nobody has proposed it."""
    table = {x["n"]: x["result"] for x in lines if x["op"] == "result"}
    proposed = {table[x["got"]]["key"] for x in lines if x["op"] == "evaluate" and ok(x)}
    line = pick(lines, "marked", lambda x: ok(x) and x["got"] and x["stage"] == "fine")
    number = next(n for n in line["got"] if table[n]["key"] not in proposed)
    challenger = table[number] | {"source": "user", "challenger": True}
    pick(lines, "result", lambda x: x["n"] == number)["result"] = challenger
    line["got"][line["got"].index(number)] = variant(lines, number, challenger=False)


def listed_orders(lines):
    return pick(lines, "orders", lambda x: ok(x) and x["got"])["got"]


def lost_tail(lines):
    del stream(lines)[-15:]


def dominated_member(lines):
    line = front(lines, lambda x: x["stage"] == "screen" and not x.get("after"))
    log = pick(
        lines,
        "stream",
        lambda x: ok(x) and x["campaign"] == line["campaign"] and not x["after"] and not x["stage"],
    )["got"]
    line["got"]["members"].append(next(n for n in log if n not in line["got"]["members"]))


def of_floors(lines, test=lambda x: not x.get("after")):
    """The last front of the campaign whose orders overrule its prices."""
    made = next(x for x in lines if x["op"] == "submit" and ok(x) and x["name"] == "floors")
    return front(lines, lambda x: x["campaign"] == made["got"]["id"] and test(x))


def member_at_its_floor(lines):
    members = of_floors(lines)["got"]["members"]
    members[0] = variant(lines, members[0], cost=1)


def late_cancel(lines):
    """A cancel that timed out, and was repeated with success, strikes again later."""
    line = status(lines)
    cancel = {
        "op": "cancel",
        "campaign": line["campaign"],
        "team": line["team"],
        "server": "",
        "request": -1,
        "t0": 0,
        "t1": 0.1,
        "status": 0,
    }
    lines += [
        cancel,
        cancel
        | {
            "status": 200,
            "coding": "identity",
            "got": line["got"],
            "t0": line["t0"] - 9e-6,
            "t1": line["t0"] - 8e-6,
        },
    ]
    later(lines, line, got=line["got"] | {"state": "cancelled"})


def other_score(lines, source, **changes):
    known = [
        x["result"]["key"]
        for x in lines
        if x["op"] == "result" and x["result"]["source"] == "reused"
    ]
    pick(
        lines,
        "result",
        lambda x: x["result"]["source"] == source and x["result"]["key"] == known[0],
    )["result"].update(changes)


def no_rechecks(lines):
    for index, line in enumerate(lines):
        if line["op"] == "result" and line["result"]["stage"] == "fine":
            lines[index] = line | {"result": line["result"] | {"key": line["result"]["key"][::-1]}}


def other_bounds(lines, **changes):
    for index, line in enumerate(lines):
        if line["op"] == "result" and line["result"]["stage"] == "bound":
            lines[index] = line | {"result": line["result"] | changes}


def lonely_answer(lines):
    line = status(lines)
    lines.append(
        {
            "op": "fault",
            "name": "cut_node",
            "t0": 0,
            "t1": 1,
            "lonely": [line["server"]],
            "cut_at": line["t0"] - 1,
            "mended_at": line["t1"] + 1,
        }
    )


def settled(lines, op):
    """An answer to a question with a price, of a campaign whose whole log was read at the end."""

    def fits(x):
        if not ok(x) or x["campaign"] in gone(lines) or not x["question"].get("gpu_price"):
            return False
        return x["settled"] and x["got"] if op == "pick" else x["got"]["settled"]

    return pick(lines, op, fits)


def streamed(lines, campaign):
    """The results of all its streams, since any one of them may have read only part of the log."""
    streams = (x for x in lines if x["op"] == "stream" and ok(x) and x["campaign"] == campaign)
    return [number for stream in streams for number in stream["got"]]


def worse_pick(lines):
    line = settled(lines, "pick")
    results = {x["n"]: x["result"] for x in lines if x["op"] == "result"}
    log = streamed(lines, line["campaign"])
    line["got"][0] = max(
        log, key=lambda n: (results[n]["stage"] == "final", results[n]["step_time_s"])
    )


def unscored_finalists(lines):
    line = settled(lines, "pick")
    standing = {"settled": True, "problem": None, "gap": 0.01, "beyond": 0}
    results = {x["n"]: x["result"] for x in lines if x["op"] == "result"}
    log = streamed(lines, line["campaign"])
    upto = min(results[n]["position"] for n in log if results[n]["stage"] == "final") - 1
    lines.append(line | {"op": "standing", "t0": 0, "got": standing | {"upto": upto}})


def saves_while_closed(lines):
    line = early(lines, "status", bool)
    close = {
        "op": "close",
        "for_s": 10**6,
        "t0": 0,
        "t1": 0,
        "got": line["got"] | {"state": "done"},
    }
    lines.append(line | close)


def unlisted(lines):
    line, newest = pick(lines, "list", ok), status(lines)["campaign"]
    line["got"] = [each for each in line["got"] if each["id"] != newest]


def refusal_after_a_trust(lines):
    """No trust excuses the refusal of a prefix that the log still has."""
    line = front(lines)
    lines.append({"op": "fault", "name": "reboot_while_one_is_away", "t0": 0, "t1": 0})
    later(lines, line, status=409, error="other results", after=line["got"]["upto"])


LIES = [
    ("durable", "a result at another position", changed_position),
    ("durable", "a challenger is called a user's own", unproposed_challenger),
    ("durable", "the end of a log is lost", lost_tail),
    ("durable", "a campaign vanishes", lambda r: status(r).update(status=404)),
    ("saved_once", "a key is saved twice", lambda r: (s := stream(r)).append(s[-1])),
    ("genuine", "workers disagree", lambda r: status(r)["got"].update(disagreements=1)),
    ("stored_score", "a lookup misses", lambda r: later(r, early(r, "lookup", bool), status=404)),
    (
        "stored_score",
        "an evaluation gives another wiring",
        lambda r: pick(r, "evaluate", ok).update(expected="0" * 32),
    ),
    ("exact_fronts", "a front lacks a member", lambda r: front(r)["got"]["members"].pop(1)),
    ("exact_fronts", "a front has a dominated member", dominated_member),
    ("exact_fronts", "a front miscounts", lambda r: front(r)["got"].update(saved=1)),
    (
        "fresh_reads",
        "a stale front",
        lambda r: later(r, early(r, "front", lambda x: "upto" not in x)),
    ),
    ("fresh_reads", "a stale status", lambda r: later(r, early(r, "status", bool))),
    (
        "fresh_reads",
        "an empty marked list",
        lambda r: pick(r, "marked", lambda x: ok(x) and x["got"]).update(got=[]),
    ),
    ("fresh_reads", "a campaign is not listed", unlisted),
    (
        "true_pages",
        "a page lacks members",
        lambda r: pick(r, "page", lambda x: ok(x) and x["got"] and x["campaign"] not in gone(r))[
            "got"
        ].pop(0),
    ),
    ("exact_counts", "counts of no prefix", lambda r: status(r)["got"].update(spent=1)),
    ("whole_streams", "a gap in a stream", lambda r: stream(r).pop(10)),
    ("whole_streams", "a stream out of order", lambda r: stream(r).reverse()),
    (
        "one_campaign",
        "one key, two campaigns",
        lambda r: later(r, (x := pick(r, "submit", ok)), got=x["got"] | {"id": "other"}),
    ),
    ("same_input", "another input", lambda r: pick(r, "input", ok).update(got="other")),
    (
        "stays_removed",
        "a deleted campaign answers",
        lambda r: later(
            r,
            next(
                x
                for x in r
                if x["op"] == "front"
                and ok(x)
                and any(d["op"] == "delete" and d["campaign"] == x["campaign"] for d in r)
            ),
        ),
    ),
    ("following", "a stale 304", lambda r: later(r, early(r, "front", bool), status=304, held=1)),
    (
        "following",
        "`after` lacks a member",
        lambda r: front(r, lambda x: x["got"]["after"])["got"]["members"].pop(),
    ),
    ("positions", "a future position is accepted", lambda r: front(r).update(upto=FUTURE)),
    (
        "no_waste",
        "the budget is passed",
        lambda r: pick(
            r,
            "status",
            lambda x: (
                ok(x)
                and x["got"]["state"] == "done"
                and not any(c["op"] == "cancel" and c["campaign"] == x["campaign"] for c in r)
            ),
        )["got"].update(spent=10**5),
    ),
    (
        "stays_stopped",
        "a finished campaign runs again",
        lambda r: later(r, (x := status(r)), got=x["got"] | {"state": "running"}),
    ),
    ("late_commits", "a late cancel", late_cancel),
    ("reuses", "a reused score changes", lambda r: other_score(r, "reused", switches=-1)),
    ("refuses", "a valid request gets 500", lambda r: status(r).update(status=500)),
    ("refuses", "a position from after a trust is refused", refusal_after_a_trust),
    ("refuses", "a server answers without a majority", lonely_answer),
    ("resumes", "a campaign never finishes", lambda r: pick(r, "end").update(stuck=["one"])),
    (
        "archives",
        "an old download is enough to archive",
        lambda r: [
            r.__setitem__(i, x | {"upto": 1}) for i, x in enumerate(r) if x["op"] == "archive"
        ],
    ),
    ("private", "another team gets in", lambda r: refused(r, "outsider", 404).update(status=204)),
    ("roles", "a role does too much", lambda r: refused(r, "token_use", 403).update(status=200)),
    (
        "roles",
        "a team sees an admin's token",
        lambda r: refused(
            r, "token_use", 200, lambda x: (x["role"], x["path_asked"]) == ("team", "/v1/tokens")
        )["got"].append({"role": "admin", "team": "admin"}),
    ),
    (
        "revoking",
        "a revoked token works",
        lambda r: refused(r, "token_use", 401).update(status=200),
    ),
    (
        "proposals",
        "proposals lose their names",
        lambda r: [
            r.__setitem__(i, x | {"got": []})
            for i, x in enumerate(r)
            if x["op"] == "proposals" and ok(x)
        ],
    ),
    (
        "proposals",
        "proposals are oldest first",
        lambda r: [
            r.__setitem__(i, x | {"got": x["got"][::-1]})
            for i, x in enumerate(r)
            if x["op"] == "proposals" and ok(x)
        ],
    ),
    ("statuses", "a budget from nowhere", lambda r: status(r)["got"].update(budget=7)),
    ("compression", "no compression", lambda r: front(r, lambda x: x["coded"]).update(coded=None)),
    ("same_bits", "one wiring, two scores", lambda r: other_score(r, "reused", links=-1)),
    ("complete", "done short of the budget", lambda r: status(r)["got"].update(budget=10**6)),
    (
        "nothing_left_out",
        "a sound wiring is given up",
        lambda r: status(r)["got"].update(left_out=[{}]),
    ),
    ("true_cursors", "a status has another cursor", lambda r: status(r)["got"].update(cursor="1")),
    (
        "true_cursors",
        "a false cursor is taken",
        lambda r: refused(r, "forged", 409).update(status=204),
    ),
    (
        "true_cursors",
        "a true cursor is refused",
        lambda r: later(r, early(r, "stream", lambda x: "cursor" in x), status=409),
    ),
    ("archives", "a hole is missed", lambda r: refused(r, "holed", 409).update(status=204)),
    ("exact_counts", "too many wirings", lambda r: status(r)["got"].update(wirings=10**6)),
    ("closing", "a closed campaign saves", saves_while_closed),
    ("picks", "another wiring is picked", worse_pick),
    ("picks", "a filter is broken", lambda r: settled(r, "pick")["question"].update(max_cost=1)),
    ("challengers", "settled before any finalist is scored", unscored_finalists),
    ("settled", "a stale standing", lambda r: settled(r, "standing")["got"].update(upto=1)),
    ("verdicts", "no verdicts", lambda r: later(r, early(r, "verdicts", bool), got=[])),
    ("bills", "a bill lacks a line", lambda r: pick(r, "bill", ok)["got"]["lines"].pop()),
    ("exact_fronts", "a member is shown under its order's cost", member_at_its_floor),
    (
        "following",
        "an order's changes are left out",
        lambda r: of_floors(r, lambda x: x.get("after"))["got"].update(after=1),
    ),
    ("orders", "an order changes", changed_order),
    ("orders", "an order is not listed", lambda r: listed_orders(r).pop()),
    ("orders", "another order is listed", lambda r: listed_orders(r)[0].update(cost=1)),
    ("orders", "a bill changes", lambda r: pick(r, "bill", ok)["got"]["lines"][0].update(total=1)),
    ("bare_positions", "a position is taken", lambda r: refused(r, "bare", 400).update(status=204)),
    ("bounds_beaten", "a bound is undominated", lambda r: other_bounds(r, step_time_s=1e-9)),
    ("sound_bounds", "a bound is too slow", lambda r: other_bounds(r, step_time_s=1e9)),
    ("rechecked", "the front is not re-checked", no_rechecks),
    ("baselines", "textbook builds are not re-checked", no_rechecks),
]
