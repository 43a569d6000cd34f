"""Readers who resume from cursors, and now and then offer a false one or a bare position."""


def forged(cursor):
    """Another digest at the same position, as a fork would have."""
    return cursor[:-1] + ("1" if cursor[-1] == "0" else "0")


async def use_cursor(clients, c):
    if not c.cursors:
        return
    dice = clients.dice
    position, cursor = dice.choice([c.cursors[-1], dice.choice(c.cursors)])
    stage, name = dice.choice(["screen", "fine", "final"]), dice.choice(["after", "upto"])
    op, tail, facts = dice.choice(
        [
            ("stream", "/results?stage=all&after=", {"stage": None, "after": position}),
            ("stream", f"/results?stage={stage}&after=", {"stage": stage, "after": position}),
            ("front", f"/front?stage={stage}&{name}=", {"stage": stage, name: position}),
            ("front", f"/front?stage={stage}&{name}=", {"stage": stage, name: position}),
        ]
    )
    if dice.random() < 0.75:
        await clients.about(c, op, "GET", tail + cursor, cursor=cursor, **facts)
    elif dice.random() < 0.4:
        await clients.about(c, "bare", "GET", f"{tail}{position}")
    elif dice.random() < 0.2:
        if (line := await clients.about(c, "status", "GET"))["status"] == 200:
            count = sum((line["got"]["saved"] | line["got"]["also_saved"]).values())
            body = {"upto": forged(cursor), "results": count}
            await clients.about(c, "forged", "POST", "/archive", body=body)
    else:
        is_forgiving = op == "front" and name == "after"
        await clients.about(c, "forged", "GET", tail + forged(cursor), forgiving=is_forgiving)
