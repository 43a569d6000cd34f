"""Ask the nodes whether one of them can stop."""

import asyncio
import contextlib
from pathlib import Path

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.service.node.policy.stopping import why_needed
from fabricsearch.store.base import Unavailable


async def ask_why_needed(remote: Remote, roster: Roster, name: str, servers: int) -> str:
    """Why a node must keep running, or nothing. A majority must have confirmed the roster."""
    others = (voter.address for voter in roster.voters if voter.name != name)
    reports = await remote.reports(others, with_links=True)
    counts = await asyncio.gather(*map(remote.servers_up, reports))
    healthy = (each for each, up in zip(reports.values(), counts, strict=True) if up == servers)
    return why_needed(name, roster, healthy)


async def why_not_ready(folder: str, listen: str) -> str:
    """Why that folder's node does not serve or cannot stop. Empty if it is ready."""
    try:
        site = Site.load(Path(folder), listen=listen)
        async with contextlib.aclosing(Remote(site.plan, site.folder)) as remote:
            roster = (await remote.confirm(site.nearest)).roster
            return await ask_why_needed(remote, roster, site.name, site.servers)
    except (InputError, Unavailable) as error:
        return str(error)
