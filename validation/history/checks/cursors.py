"""Cursors, and the closing that keeps a download whole."""

from validation.history.checks.campaign import overrules, saved_in_all
from validation.history.record import UNKNOWN, may_act, ok


def _named(c):
    """Each cursor that was given out, with the number of results that its answer says it has."""
    for line in filter(ok, c.lines["stream"]):
        for position, cursor in line.get("cursors", ()):
            if position <= c.complete_to:
                yield line, cursor, c.size(position)
    for line in filter(ok, c.lines["front"]):
        if line["got"].get("cursor") and line["got"]["upto"] <= c.complete_to:
            yield line, line["got"]["cursor"], c.size(line["got"]["upto"])
    for line, status in c.statuses:
        if status.get("cursor"):
            yield line, status["cursor"], saved_in_all(status)


def names(history, c):
    sizes, cursors = {}, {}
    for line, cursor, size in _named(c):
        history.expect(
            "true_cursors",
            sizes.setdefault(cursor, size) == size and cursors.setdefault(size, cursor) == cursor,
            "a cursor names two prefixes, or a prefix has two",
            line,
            cursor=cursor,
        )


def _may_be_repriced(c, line):
    """Whether an order has overruled a price since the cursor, so that a front is sent whole."""
    upto = line["got"]["upto"]
    if c.has_floors and upto > c.complete_to:
        return True
    return any(overrules(r) and r["position"] > line["after"] for r in c.upto(upto))


def offers(history, c):
    for line in c.lines["stream"] + c.lines["front"]:
        is_gone = c.sent("archive", line["t1"]) or c.sent("delete", line["t1"])
        if "cursor" in line and line["status"] not in UNKNOWN and not is_gone:
            is_whole = ok(line) and line["op"] == "front" and line["got"]["after"] == 0
            history.expect(
                "true_cursors",
                ok(line) and not (is_whole and "after" in line and not _may_be_repriced(c, line)),
                "a true cursor was not accepted",
                line,
            )
    for line in c.lines["forged"]:
        if line["status"] not in (*UNKNOWN, 404):
            is_whole = ok(line) and line.get("forgiving") and line["got"]["after"] == 0
            history.expect(
                "true_cursors", line["status"] == 409 or is_whole, "a false cursor was taken", line
            )
    for line in c.lines["bare"]:
        is_gone = line["status"] == 404 and c.sent("delete", line["t1"])
        if line["status"] not in UNKNOWN and not is_gone:
            holds = line["status"] == 400 and "`cursor`" in line["error"]
            history.expect("bare_positions", holds, "no 400 that asks for a cursor", line)


def restored(history, c):
    for line in history.ops["restored"]:
        held = [history.table[n]["position"] for n in line["logs"].get(c.id) or ()]
        for position, status in line.get("offers", {}).get(c.id, ()):
            history.expect(
                "true_cursors",
                status == (200 if position <= max(held, default=0) else 409),
                "a restored cluster misjudged a cursor",
                line,
                id=c.id,
                position=position,
            )


def closings(history, c):
    """Nothing that the log ever holds is missing from a download that began while it was closed."""
    for close in filter(ok, c.lines["close"]):
        ends = c.lines["extend"] + [line for line in c.lines["close"] if not line["for_s"]]
        if close["got"]["state"] in ("queued", "running") or not close["for_s"]:
            continue
        later = [
            (line, saved_in_all(status))
            for line, status in c.statuses
            if close["t1"] < line["t0"] < line["t1"] < close["t0"] + close["for_s"]
            and not any(may_act(end, close["t0"], line["t1"]) for end in ends)
        ]
        for line, size in later:
            history.expect(
                "closing", size == later[0][1], "a closed campaign saved more", line, id=c.id
            )
