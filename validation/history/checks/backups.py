"""What a restored backup holds, against what had been shown before it was taken."""

from validation.history.checks.history import same_but_source


def restored(history, c):
    for line in history.ops["restored"]:
        if c.id not in line["logs"]:
            fair = c.submit["t1"] > line["t0"] or c.sent("delete", line["t1"])
            history.expect("backed_up", fair, "a backup lacks a campaign", line, id=c.id)
            continue
        history.expect(
            "stays_removed",
            c.done_at("delete") > line["t0"],
            "a backup has a deleted campaign",
            line,
            id=c.id,
        )
        if line["logs"][c.id] is None:
            history.expect(
                "backed_up", c.sent("archive", line["t1"]), "archived by nobody", line, id=c.id
            )
            continue
        held = {(r["stage"], r["key"]): r for r in map(history.table.get, line["logs"][c.id])}
        end = max([c.known.before(line["t0"]), *(r["position"] for r in held.values())])
        wrong = [
            r["key"]
            for r in c.upto(end)
            if not same_but_source(r, held.get((r["stage"], r["key"]), {}))
        ]
        history.expect(
            "backed_up",
            not wrong,
            "a backup lacks results, or has changed them",
            line,
            id=c.id,
            wrong=len(wrong),
        )
