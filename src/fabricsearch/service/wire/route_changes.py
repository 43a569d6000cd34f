"""After a connection's first `Routes`, only what has changed goes over it."""

from collections import OrderedDict

import msgspec
from msgspec import Raw

from fabricsearch.service.wire.protocol import Rerouted, Routes, SentFrame, ToWorker, WorkerFrame

_KEPT = 128
"""Connections are reminded in turn, so they differ in which routes they last had."""


def changes(before: Routes, after: Routes) -> Rerouted:
    """What `applied` needs to make the later routes of the earlier."""
    old, new = before.campaigns, after.campaigns
    return Rerouted(
        after.revision,
        after.exchange_s,
        {campaign: each for campaign, each in new.items() if old.get(campaign) != each},
        [campaign for campaign in old if campaign not in new],
        after.servers if after.servers != before.servers else None,
        after.partitions if after.partitions != before.partitions else None,
    )


def applied(before: Routes, change: Rerouted) -> Routes:
    """The routes after that change."""
    campaigns = before.campaigns | change.campaigns
    for campaign in change.gone:
        campaigns.pop(campaign, None)
    return Routes(
        change.revision,
        before.servers if change.servers is None else change.servers,
        before.partitions if change.partitions is None else change.partitions,
        campaigns,
        change.exchange_s,
    )


class RouteEncoder:
    """Encodes each step between two routes once, for all of a server's connections."""

    def __init__(self) -> None:
        self._kept = OrderedDict[tuple[int, int], tuple[Raw, Routes | None, Routes]]()
        """By the objects' identities. They are held, so that no others can take those."""

    def step(self, before: Routes | None, after: Routes) -> Raw:
        """The message for a connection that last had `before`."""
        if (name := (id(before), id(after))) not in self._kept:
            message = changes(before, after) if before else after
            self._kept[name] = Raw(msgspec.json.encode(message)), before, after
            if len(self._kept) > _KEPT:
                self._kept.popitem(last=False)
        return self._kept[name][0]


class FrameDecoder:
    """Decodes one connection's frames, with whole routes in place of their changes."""

    _FRAME = msgspec.json.Decoder(SentFrame)

    def __init__(self) -> None:
        self._routes = Routes(0, [], [], {})

    def decode(self, text: bytes) -> WorkerFrame:
        frame = self._FRAME.decode(text)
        return WorkerFrame(frame.cluster, list(map(self._whole, frame.messages)))

    def _whole(self, message: ToWorker | Rerouted) -> ToWorker:
        if isinstance(message, Rerouted):
            message = applied(self._routes, message)
        if isinstance(message, Routes):
            self._routes = message
        return message
