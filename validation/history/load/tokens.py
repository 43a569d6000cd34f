"""An admin who makes and revokes tokens."""

import asyncio


async def mind_tokens(clients):
    """Make a token, use it everywhere, revoke it, and use it everywhere again."""

    async def use(made, role):
        facts = {"token": made["got"]["id"], "secret": made["secret"], "role": role}
        own = [c for c in clients.campaigns if c.team == "atlas" and not c.removed]
        paths = [
            "/v1/whoami",
            "/v1/tokens",
            "/v1/campaigns",
            *([own[-1].path + "/front"] * 2 if own else []),
        ]
        await asyncio.gather(
            *(
                clients.ask(
                    "token_use",
                    "GET",
                    path,
                    "atlas",
                    server=url,
                    path_asked=path,
                    patience=3,
                    **facts,
                )
                for url in clients.cluster.urls
                for path in [clients.dice.choice(paths)]
            )
        )

    while not clients.stopping:
        role = clients.dice.choice(["team", "team", "admin", "monitor", "worker"])
        made = await clients.insist(
            "token_create",
            "POST",
            "/v1/tokens",
            "admin",
            body={"team": "atlas", "role": role},
            role=role,
        )
        if made["status"] == 200:
            await use(made, role)
            await clients.insist(
                "token_revoke",
                "DELETE",
                f"/v1/tokens/{made['got']['id']}",
                "admin",
                token=made["got"]["id"],
            )
            await use(made, role)
            await clients.ask("token_list", "GET", "/v1/tokens", "admin")
        await asyncio.sleep(1)
