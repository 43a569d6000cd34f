"""Operations that give what to buy: the pick, and a wiring's bill of materials."""

from functools import partial

from aiohttp import web

from fabricsearch.decision.claims import Claim
from fabricsearch.report.diff import Diff
from fabricsearch.report.dossier import Dossier
from fabricsearch.report.recommendation import BillOfMaterials, Recommendation, recommendation
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.api.operations import Operation
from fabricsearch.service.server.api.shapes import DiffQuery, QuestionQuery, StressQuery
from fabricsearch.service.server.web.designs import DESIGNS, ExportQuery, UnpricedQuery
from fabricsearch.service.server.web.picks import answer, differences, weighed_claims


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


async def diff(call: Call) -> web.Response:
    """What differs from another campaign, with each pick's final scores under the other.

    It saves nothing. Settle the question in both first, or their picks may be provisional.
    """
    return reply(await differences(call))


async def explanation(call: Call) -> web.Response:
    """A saved wiring's description, bill, bottlenecks and worst failures."""
    return reply(await call.request.app[DESIGNS].explanation(call))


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
    Operation("GET", f"{_ONE}/diff", diff, Diff, DiffQuery),
    Operation("GET", f"{_ONE}/results/{{key}}/explanation", explanation, Dossier, StressQuery),
    Operation("GET", f"{_ONE}/results/{{key}}/bill", bill, BillOfMaterials),
    Operation("GET", f"{_ONE}/results/{{key}}/export", export, str, ExportQuery, media_type=_FILE),
    Operation(
        "GET", f"{_ONE}/unpriced-report", unpriced_report, str, UnpricedQuery, media_type=_FILE
    ),
]
