"""Operations that give what to buy: the pick, and a wiring's bill of materials."""

from functools import partial

from aiohttp import web

from fabricsearch.decision.claims import Claim
from fabricsearch.report.recommendation import BillOfMaterials, Recommendation, recommendation
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.api.operations import Operation
from fabricsearch.service.server.api.shapes import QuestionQuery
from fabricsearch.service.server.web.designs import DESIGNS, ExportQuery, UnpricedQuery
from fabricsearch.service.server.web.picks import answer, weighed_claims


async def pick(call: Call) -> web.Response:
    """The recommended wiring at a GPU price and within filters, and the shortlist.

    This saves nothing. Unless it is `settled`, POST the same query to `question` and ask again.
    """
    return await answer(call, partial(recommendation, claims=await weighed_claims(call)))


async def claims(call: Call) -> web.Response:
    """What the offers claim, and the value of each at which the winner changes.

    It screens a few wirings again, which can take seconds, and saves nothing.
    """
    return reply(await weighed_claims(call))


async def bill(call: Call) -> web.Response:
    """The bill of materials of a saved wiring."""
    return reply(await call.request.app[DESIGNS].bill(call))


async def export(call: Call) -> web.Response:
    """A saved wiring's order workbook, or any other export, as a file."""
    return await call.request.app[DESIGNS].export(call.request)


async def unpriced_report(call: Call) -> web.Response:
    """The shortlist's wirings and their parts with no price, as an HTML file for a vendor."""
    return await call.request.app[DESIGNS].unpriced(call)


_FILE = "application/octet-stream"
_ONE = "/v1/campaigns/{id}"
OPERATIONS = [
    Operation("GET", f"{_ONE}/pick", pick, Recommendation, QuestionQuery),
    Operation("GET", f"{_ONE}/claims", claims, list[Claim], QuestionQuery),
    Operation("GET", f"{_ONE}/results/{{key}}/bill", bill, BillOfMaterials),
    Operation("GET", f"{_ONE}/results/{{key}}/export", export, str, ExportQuery, media_type=_FILE),
    Operation(
        "GET", f"{_ONE}/unpriced-report", unpriced_report, str, UnpricedQuery, media_type=_FILE
    ),
]
