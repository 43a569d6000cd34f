"""What users have asked to have scored. A campaign that has stopped takes no other result."""

import hashlib

import msgspec

from fabricsearch.fabric.design import Design
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Header, encode
from fabricsearch.service.log.writes import landed
from fabricsearch.simulate.result import Stage
from fabricsearch.store.base import Guard, Store, Transaction

_DESIGN = msgspec.json.Decoder(Design)


def asked_key(campaign: str, stage: Stage, design: Design) -> bytes:
    """Of the design as it comes back from a worker."""
    text = msgspec.json.encode(_DESIGN.decode(msgspec.json.encode(design)))
    digest = hashlib.sha256(text).hexdigest()[:32]
    return layout.proposals(campaign, "asked") + f"{stage}-{digest}".encode()


async def note_asked(
    store: Store, campaign: str, header: Header, stage: Stage, design: Design
) -> None:
    """Before its lease, even in a running campaign, which may stop meanwhile."""
    key = asked_key(campaign, stage, design)
    guards = [header.exists(campaign), Guard(key, None)]
    await landed(store, Transaction(guards, [(key, encode(b""))]))
