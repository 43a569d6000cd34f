"""What differs between two campaigns: their inputs, their picks and their fronts."""

import json
from contextlib import suppress
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.campaign.compare import changed_values
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.capping import capped, is_capping
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.offers import compared_at
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.decision.point import COLUMNS, KEY_DIGITS, Point, points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.design import Design
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.prose.shown import Shown
from fabricsearch.report.as_saved import design_as_saved
from fabricsearch.report.overview import Overview
from fabricsearch.report.pick import pick_rows
from fabricsearch.report.provisional import is_settled
from fabricsearch.search.front import Points, as_points
from fabricsearch.search.match import matched_share
from fabricsearch.simulate.result import Result

_LONGEST_VALUE = 60


class InputChange(Struct, frozen=True):
    """A field and its two values. None stands for one that a campaign lacks."""

    field: str
    first: Any
    second: Any


class Side(Struct, frozen=True, kw_only=True):
    """One of the two campaigns. Both picks have its final scores, and their orders' costs."""

    id: str
    name: str
    settled: bool
    gpu_price: float | None
    """That of the regret. Without a stated one, it is that of the likely best value."""
    pick: Result | None
    other_pick: Result | None = None
    regret: float | None = None
    """How much more training costs here on the other's pick, as a share. It may be negative."""
    problem: str | None = None
    """Why the other's pick will not do here."""
    front_size: int
    front_matched: float = 1
    """The share of its front that the other's matches, each by its own scores."""


class Diff(Shown, frozen=True):
    """Two campaigns, held against each other."""

    inputs: list[InputChange]
    first: Side
    second: Side
    on_both_fronts: int

    def sections(self) -> list[Section]:
        sides = {"A": self.first, "B": self.second}
        names = [f"{letter} is {side.name} ({side.id})." for letter, side in sides.items()]
        rows = [[each.field, _briefly(each.first), _briefly(each.second)] for each in self.inputs]
        names += ["Their inputs are the same."] * (not rows)
        fronts = [
            f"{text.count(self.on_both_fronts, 'wiring')} of A's {self.first.front_size:,} and B's "
            f"{self.second.front_size:,} {'is' if self.on_both_fronts == 1 else 'are'} on both.",
            f"By each one's own scores, B's front matches {self.first.front_matched:.1%} of A's,"
            f" and A's {self.second.front_matched:.1%} of B's: within 1% of cost, 0.5% of step time"
            " and 0.01 of resilience.",
        ]
        return [
            Section("Inputs", names, Table(["Field", "A", "B"], rows, words=(0, 1, 2))),
            _picks_section(sides),
            Section("Fronts", fronts),
        ]


class Held(NamedTuple):
    """All that a comparison takes from one campaign."""

    campaign: Campaign
    """As it was submitted, even if a capped copy has answered for it."""
    side: Side
    """The design of its pick must be whole before it is scored."""
    front: list[Point]
    finals: dict[str, Result]
    """Those of today's simulator, with their orders' costs."""
    filters: Filters
    priced_by: Campaign
    """The campaign or the capped copy that has its pick."""


def held(overview: Overview, filters: Filters) -> Held:
    """From an overview for the question."""
    rows, asked = pick_rows(overview, filters), overview.uncapped or overview
    campaign = Question(overview.gpu_price).campaign_of(asked.campaign)
    front = [*filter(filters.admits, overview.points(overview.front.members))]
    side = Side(
        id=asked.holder,
        name=asked.status.name,
        settled=is_settled(overview, filters),
        gpu_price=compared_at(overview.ranking) if rows else overview.ranking.gpu_price,
        pick=rows[0].point.result if rows else None,
        front_size=len(front),
    )
    finals = () if outdated_notes(overview.front.simulator) else overview.finals.wirings
    return Held(
        campaign, side, front, {p.key: p.result for p in finals}, filters, overview.campaign
    )


def with_both_picks(home: Held, guest: Held) -> Side:
    """It scores here whichever pick has no final score saved here, and saves nothing."""
    side = replace(home.side, front_matched=matched_share(_scores(guest), _scores(home)))
    try:
        if side.pick:
            side = replace(side, pick=_final(home, home, side.pick))
        if not guest.side.pick:
            return side
        _check_same_cluster(home.campaign, guest.campaign)
        side = replace(side, other_pick=_final(home, guest, guest.side.pick))
    except InputError as refusal:
        return replace(side, problem=str(refusal).rstrip("."))
    wirings = [point for each in (side.pick, side.other_pick) if each for point in points([each])]
    if not home.filters.admits(wirings[-1]):
        side = replace(side, problem="it fails the filters")
    elif wirings[-1].result.needs_second_class:
        side = replace(side, problem="it needs a second lossless class")
    if not side.pick:
        return side
    ranking = Ranking(home.campaign, wirings)
    own, other = (ranking.training_cost(point, side.gpu_price or 0) for point in wirings)
    return replace(side, regret=other / own - 1 if own else None)


def diff_of(first: Held, second: Held, *sides: Side) -> Diff:
    """The `sides` are theirs, each `with_both_picks`."""
    inputs = [InputChange(*each) for each in changed_values(first.campaign, second.campaign)]
    shared = {point.key for point in first.front} & {point.key for point in second.front}
    return Diff(inputs, sides[0], sides[1], len(shared))


def _scores(own: Held) -> Points:
    return as_points((point.cost, point.step_time_s, -point.resilience) for point in own.front)


def _check_same_cluster(home: Campaign, guest: Campaign) -> None:
    """A genome would build another wiring for another cluster."""
    for name in "gpus", "gpus_per_server":
        if getattr(home.cluster, name) != getattr(guest.cluster, name):
            raise InputError(f"the campaigns differ in cluster.{name}")


def _final(home: Held, owner: Held, pick: Result) -> Result:
    """Raises InputError if that campaign's pick cannot be built, scored or ordered at home."""
    design, is_own = _offered(design_as_saved(owner.priced_by, pick), home), home is owner
    saved = home.finals.get(pick.key) if design.offer == pick.design.offer else None
    if saved and (is_own or _keeps_the_cap(saved, home.filters)):
        return saved
    if is_capping(home.campaign, home.filters):
        with suppress(InputError):  # With its usual parts it then fails the filter.
            return _scored(capped(home.campaign, home.filters), design, pick)
    return saved or _scored(home.campaign, design, pick)


def _keeps_the_cap(result: Result, filters: Filters) -> bool:
    caps = Filters(max_order=filters.max_order, max_watts=filters.max_watts)
    return all(map(caps.admits, points([result])))


def _scored(campaign: Campaign, design: Design, pick: Result) -> Result:
    from fabricsearch.simulate.evaluator import Evaluator  # Servers load no kernel.

    evaluator = Evaluator(campaign.for_offer(design.offer))
    candidate = evaluator.prepare(design)
    results = [evaluator.score(candidate, "final")]
    results += [evaluator.score(candidate, "order")] if candidate.bill.may_cost_more else []
    if reason := next((each.reason for each in results if each.reason), None):
        raise InputError(reason)
    return replace(
        Orders(results[1:]).priced(results[0]), design=replace(pick.design, offer=design.offer)
    )


def _offered(design: Design, home: Held) -> Design:
    """Under the offer of the same name, or else under that of the pick at home."""
    names = [offer.name for offer in home.campaign.offers]
    usual = home.side.pick.design.offer if home.side.pick else "".join(names[:1])
    return design if design.offer in names else replace(design, offer=usual)


def _picks_section(sides: dict[str, Side]) -> Section:
    sentences, rows = list[str](), list[list[str]]()
    for (letter, side), other in zip(sides.items(), reversed(sides), strict=True):
        if not side.pick:
            sentences.append(f"{letter} has no pick.")
        elif not side.settled:
            sentences.append(f"{letter}'s pick, {side.pick.key[:KEY_DIGITS]}, is provisional.")
        if side.problem:
            sentences.append(f"Under {letter}, {other}'s pick will not do: {side.problem}.")
        elif side.regret:
            sentences.append(
                f"Under {letter}, training costs {text.percent(abs(side.regret))} "
                f"{'more' if side.regret > 0 else 'less'} on {other}'s pick than on its own."
            )
        regret = "" if side.regret is None else text.change(1 + side.regret, 1)
        for whose, result, change in (letter, side.pick, ""), (other, side.other_pick, regret):
            cells = (point.cells() for point in points(filter(None, [result])))
            rows += ([letter, f"{whose}'s", *each[:5], change] for each in cells)
    first = sides["A"]  # One wiring has another key under an offer of another name.
    others = [each.key for each in (first.other_pick, sides["B"].pick) if each]
    same = ["Both pick the same wiring."] * bool(first.pick and first.pick.key in others)
    columns = ["Under", "Pick", *COLUMNS[:5], "Training cost"]
    return Section("Picks", same + sentences, Table(columns, rows, words=(0, 1, 2, 3)))


def _briefly(value: object) -> str:
    if isinstance(value, dict) and "name" in value:
        return "listed"
    words = value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)
    words = "none" if value is None else words.removesuffix(".0" * isinstance(value, float))
    return words if len(words) <= _LONGEST_VALUE else f"{words[:_LONGEST_VALUE]}…"
