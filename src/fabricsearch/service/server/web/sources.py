"""What a campaign's overview is made from, in a form that is cheap to hand to a child."""

from collections import OrderedDict
from typing import NamedTuple

import msgspec
from aiohttp import web

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.records import Front, Proposal, Status
from fabricsearch.report.overview import Overview, needs_screen_front, other_stage, weighs_all
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.api.call import Backend
from fabricsearch.service.server.api.proposals import marked_results, proposals_of
from fabricsearch.simulate.result import Result, Stage

_CAMPAIGNS_KEPT = 16


class Sources(NamedTuple):
    """The fields of an `Overview`, with the large ones still JSON."""

    campaign: Campaign
    status: Status
    proposals: list[Proposal]
    front: bytes
    marked: bytes
    other_marked: bytes
    screen_front: bytes
    every_result: bytes
    verdicts: bytes
    orders: bytes

    def overview(self) -> Overview:
        screen = self.screen_front
        return Overview(
            self.campaign,
            self.status,
            front=msgspec.json.decode(self.front, type=Front),
            marked=msgspec.json.decode(self.marked, type=list[Result]),
            other_marked=msgspec.json.decode(self.other_marked, type=list[Result]),
            screen_front=msgspec.json.decode(screen, type=Front).members if screen else [],
            proposals=self.proposals,
            every_result=msgspec.json.Decoder(Result).decode_lines(self.every_result),
            verdicts=msgspec.json.decode(self.verdicts, type=list[Result]),
            orders=msgspec.json.decode(self.orders, type=list[Result]),
        )


class WholeLogs:
    """Ended campaigns' results of one stage, which take a whole log's reading to find."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._kept: OrderedDict[tuple[str, Stage], tuple[int, bytes]] = OrderedDict()

    async def of(self, status: Status, stage: Stage) -> bytes:
        """As JSON lines."""
        name, state = (status.id, stage), status.saved[stage]
        kept_for, lines = self._kept.get(name, (None, b""))
        if kept_for != state:
            pages = self._backend.campaigns.results(None, status.id, stage)
            lines = b"".join([page async for page in pages])
            self._kept[name] = state, lines
            if len(self._kept) > _CAMPAIGNS_KEPT:
                self._kept.popitem(last=False)
        return lines


LOGS = web.AppKey("logs", WholeLogs)


async def read_sources(
    backend: Backend, logs: WholeLogs, campaign: str, stage: Stage | None
) -> Sources:
    """Unless a stage is asked for, the fine one as soon as it has a result. It checks no team."""
    campaigns = backend.campaigns
    status = await campaigns.status(None, campaign)
    stage = stage or ("fine" if status.saved["fine"] else "screen")
    front = await campaigns.front(None, campaign, stage)
    marked = await marked_results(backend, None, campaign, stage)
    other_marked = await marked_results(backend, None, campaign, other_stage(stage))
    proposals, screen = await proposals_of(backend, None, campaign), b""
    if needs_screen_front(status, stage, proposals):
        screen = await campaigns.front(None, campaign, "screen")
    if weighs_all(status, stage):
        try:
            every_result = await logs.of(status, stage)
        except Archived:  # Since the status was read.
            return await read_sources(backend, logs, campaign, stage)
    else:
        every_result = b"\n".join(await campaigns.contenders(None, campaign, stage))
    question = await campaigns.campaign(None, campaign)
    lists = marked, other_marked, screen, every_result, await campaigns.verdicts(None, campaign)
    return Sources(
        question, status, proposals, front, *lists, await campaigns.orders(None, campaign)
    )
