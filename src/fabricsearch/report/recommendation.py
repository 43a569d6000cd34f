"""A question's pick and a wiring's bill, as records for programs."""

from collections.abc import Sequence
from decimal import Decimal

from msgspec import Struct, convert
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.claims import Claim
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.offers import Bid, bids
from fabricsearch.decision.point import COLUMNS, KEY_DIGITS, points
from fabricsearch.decision.shortlist import Finalist, shortlist
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, Kind
from fabricsearch.fabric.pricing.terms import Status
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.prose.shown import Shown
from fabricsearch.report.as_saved import as_saved
from fabricsearch.report.claims import claim_notes
from fabricsearch.report.ordered import installed
from fabricsearch.report.overview import Overview
from fabricsearch.report.pick import pick_rows, pick_section
from fabricsearch.report.provisional import is_settled
from fabricsearch.simulate.result import Result


class Choice(Struct, frozen=True):
    """The pick, or a wiring to hold it against."""

    why: str
    result: Result
    training_cost: float | None
    """The price of the GPUs and the fabric, times the step time with what failures lose."""


class Recommendation(Shown, frozen=True):
    """The answer to a question: a GPU price and filters."""

    pick: Result | None
    """None if nothing passes the filters."""
    settled: bool
    """If not, the pick is provisional: a wiring that lacks precise scores may beat it."""
    gpu_price: float | None
    """Without one, the pick is the knee."""
    choices: list[Choice]
    """The pick, the best buys for less and for more, and the best textbook design."""
    shortlist: list[Finalist]
    notes: list[str]
    """Why it is the pick, and what to know before ordering it."""
    offers: list[Bid] = []
    """The winner first."""
    claims: list[Claim] = []
    """What the offers state of themselves, and where each would change the winner."""
    capped_copy: str | None = None
    """The campaign that has these wirings' orders, if other parts keep them under `max_order`."""

    def sections(self) -> list[Section]:
        """The first note says whether to order."""
        rows = [[c.why, *point.cells()] for c in self.choices for point in points([c.result])]
        title = f"Recommended: {self.pick.key[:KEY_DIGITS]}" if self.pick else "No recommendation"
        notes = [*self.notes[:1], *claim_notes(self.claims), "Its `notes` say more."]
        return [Section(title, notes, Table(["", *COLUMNS], rows, words=(0, 1, 2)))]


class BillLine(Struct, frozen=True):
    """One part. A cable that is priced by the metre has a line for each length."""

    kind: Kind
    name: str
    quantity: Decimal
    unit_price: Decimal
    total: Decimal
    length_m: int | float | None
    sku: str | None = None
    status: Status = "new"


class BillOfMaterials(Shown, frozen=True):
    """What to order for a saved wiring. Its amounts are exact, and its totals add up to `cost`."""

    key: str
    cost: Decimal
    lines: list[BillLine]
    notes: list[str]
    phases: list[list[BillLine]] = []
    """If the cluster has phases, each one's order. They add up to `lines`."""
    floor: Decimal = Decimal(0)
    """No order for the same racks costs less. It is `cost` if this one is proved the cheapest."""
    order_cost: Decimal = Decimal(0)
    """What the vendor is paid: all lines but those of power, replacements, moves and deferral."""

    def sections(self) -> list[Section]:
        places = text.exact_places(each for x in self.lines for each in (x.unit_price, x.total))
        rows = [
            [x.kind, x.name + f", {x.length_m} m" * bool(x.length_m), x.status, f"{x.quantity:,f}"]
            + [f"{amount:,.{places}f}" for amount in (x.unit_price, x.total)]
            for x in self.lines
        ]
        columns = ["Kind", "Part", "Status", "Quantity", "Unit price", "Total"]
        table = Table(columns, rows, (0, 1, 2), ["Total", *[""] * 4, f"{self.cost:,.{places}f}"])
        return [Section(f"The bill of {self.key[:KEY_DIGITS]}", self.notes, table)]


def recommendation(
    overview: Overview, filters: Filters = UNFILTERED, claims: Sequence[Claim] = ()
) -> Recommendation:
    """What `shortlist` and the pages show for the same question."""
    ranking, rows = overview.ranking_for(filters), pick_rows(overview, filters)
    price, settled = ranking.gpu_price, is_settled(overview, filters)
    return Recommendation(
        pick=rows[0].point.result if rows else None,
        settled=settled,
        gpu_price=price,
        choices=[
            Choice(why, each.result, None if price is None else ranking.training_cost(each, price))
            for why, each in rows
        ],
        shortlist=[replace(each, settled=settled) for each in shortlist(ranking, filters)],
        notes=[*pick_section(overview, filters).sentences, *claim_notes(claims)],
        offers=bids(ranking, filters),
        claims=list(claims),
        capped_copy=overview.holder if overview.is_capped_copy else None,
    )


def bill_of_materials(campaign: Campaign, result: Result, notes: list[str]) -> BillOfMaterials:
    """The lines of `export --format bom`, for a result with its whole design."""
    quote, design = as_saved(campaign, result)
    installation = installed(assemble(design, quote), quote, result, is_to_buy=True)
    lines, *phases = (
        [convert(line._asdict(), BillLine) for line in own]
        for own in (installation.lines, *installation.orders)
    )
    notes = [*installation.notes, *notes]
    return BillOfMaterials(
        result.key,
        sum((each.total for each in lines), Decimal(0)),
        lines,
        notes,
        phases,
        installation.floor,
        Decimal(installation.totals.order) / MONEY_UNITS,
    )
