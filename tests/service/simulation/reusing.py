"""Campaigns that start from another's results."""

import json
from types import SimpleNamespace

from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Progress, decode
from fabricsearch.service.server.api.origins import origin_in
from fabricsearch.service.server.submissions import Sent
from fabricsearch.store.base import Transaction
from tests.service.simulation.promises import require


async def submit_reusing(world, team, sent, earlier):
    """As the API does it, for a caller who may see every team's campaigns."""

    async def request(api):
        if made := await api.submitted(team, Sent.of(sent), sent.name):
            return made
        backend = SimpleNamespace(campaigns=api, store=api._store)
        call = SimpleNamespace(campaigns=api, backend=backend, team=None)
        return await api.submit(team, sent, sent.name, await origin_in(call, earlier, sent))

    known = list(world.store.results[earlier])
    notes = world.store.entries.get(layout.named(layout.PROGRESS, earlier))
    was_reusing = bool(notes and decode(notes, Progress).inheritance)
    campaign = (await world.call(request)).id
    world.inheritances[campaign] = earlier, known, was_reusing
    return campaign


async def check_reused(world, campaign):
    """It has all that was saved before it was submitted and still fits, and reuses nothing else.

    It takes from campaigns before the earlier one only if that was still in its first phase.
    Only a campaign that was cancelled may lose the earlier one midway.
    """
    earlier, known, was_reusing = world.inheritances.get(campaign, ("", [], False))
    sources = [earlier]
    while was_reusing:
        earlier, _, was_reusing = world.inheritances[earlier]
        sources.append(earlier)
    theirs = {_subject(result) for each in sources for result in world.store.results.get(each, [])}
    ours = {(r["stage"], r["key"]): r for r in world.store.results[campaign]}
    for result in ours.values():
        if result["source"] == "reused":
            require(_subject(result) in theirs, "reuses")
    if "before the others" in ((await world.status(campaign)).reuse or ""):
        require(campaign in world.cancelled, "reuses", "the earlier campaign went too soon")
        return
    for result in (each for each in known if each["stage"] != "order"):
        if result["outcome"] == "scored" and world.physics.still_fits(result["key"]):
            found = ours.get((result["stage"], result["key"]))
            screen = ours.get(("screen", result["key"]), {})
            if result["stage"] == "bound" and screen.get("source") == "user":
                found = found or screen
            require(found and found["source"] in ("reused", "user"), "reuses", json.dumps(result))


def _subject(result):
    return result["stage"], result["key"], json.dumps(result["design"], sort_keys=True)


def leave_old_imports(world, campaign):
    """As 0.3.0 could: the markers of a campaign that exists, and of one that never did."""
    header = world.store.entries[layout.named(layout.HEADERS, campaign)].value
    puts = [(layout.named(layout.IMPORTS, name), header) for name in (campaign, "unborn")]
    world.store.apply(Transaction(puts=[*puts, (layout.blob("unborn", "0") + b"0", header)]))
