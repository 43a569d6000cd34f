"""The operation that drafts a vendor's file's mapping. It stores nothing."""

from typing import Any

from aiohttp import web
from msgspec import Struct

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.importing.draft import Draft, draft_of
from fabricsearch.importing.files import Upload
from fabricsearch.importing.resolve import given_design
from fabricsearch.service.server.api.call import Call, decode_body, reply
from fabricsearch.service.server.api.campaign_routes import MAX_EVALUATION_BYTES
from fabricsearch.service.server.api.operations import Operation


class Import(Struct, frozen=True, forbid_unknown_fields=True):
    """A file of cables, as an evaluation takes it, with any mapping that it already has."""

    design: dict[str, Any]


async def draft_mapping(call: Call) -> web.Response:
    """A complete mapping for a file, with every question and its proposed answer."""
    campaign = await call.campaign()
    async with call.upload(MAX_EVALUATION_BYTES) as body:
        drafting = call.in_child(_draft, body, campaign)
        del body
        return reply(await drafting)


def _draft(body: bytes, campaign: Campaign) -> Draft:
    if not isinstance(upload := given_design(decode_body(body, Import).design), Upload):
        raise InputError("design: only a design of the kind `cables` has a mapping")
    return draft_of(upload, campaign)


OPERATIONS = [Operation("POST", "/v1/campaigns/{id}/imports", draft_mapping, Draft, body=Import)]
