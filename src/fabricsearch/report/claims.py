"""Which of the vendors' claims decide the winning offer, and at what values it changes.

Each claim is changed alone. The offer's best few wirings are priced and screened again, and their
saved scores move as their screens do. See journal/bids-as-claimed.md.
"""

import math
from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.claims import Stated, Value, bounds_of, in_words, stated_claims
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.claims import Claim, crossing
from fabricsearch.decision.filters import Filters
from fabricsearch.decision.offers import best_by_offer, compared_at
from fabricsearch.decision.outdated import outdated_notes
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.prose.document import Section, Table
from fabricsearch.report.overview import Overview
from fabricsearch.simulate.result import Result

_DEARER_GPUS = 1, 3, 1 / 3
"""A worse fabric ranks an offer's wirings much as dearer GPUs do, and a better one as cheaper."""
_FIRST_STRIDE = 0.1
_OPPOSITES: dict[Value, Value] = {True: False, False: True, "best": "position", "position": "best"}
_COLUMNS = ["Offer", "Claim", "Stated", "Its rival's", "Winner changes at", "To"]


class Trial(NamedTuple):
    """All that a process needs to weigh one claim."""

    stated: Stated
    claim: Claim
    campaign: Campaign
    """The offer's own."""
    wirings: list[Result]
    """Its best first. Their designs must be whole."""
    gpu_price: float
    filters: Filters
    bar: float
    """The training cost of its rival's best wiring."""
    is_winner: bool


def has_claims(campaign: Campaign) -> bool:
    """Whether several offers compete, and any claims something."""
    return len(campaign.offers) > 1 and bool(stated_claims(campaign))


def trials(overview: Overview, filters: Filters) -> list[Trial]:
    """One for each claim of an offer that has a wiring within the filters, the winner's first."""
    campaign, ranking = overview.campaign, overview.ranking_for(filters)
    best = best_by_offer(ranking, filters)
    if len(best) < 2 or outdated_notes(overview.front.simulator):
        return []
    (winner, runner_up, *_), price, found = best, compared_at(ranking), []
    offers, claims = campaign.by_offer(), stated_claims(campaign)
    for offer in best:
        rival, own = runner_up if offer == winner else winner, offers[offer]
        passing = [p for p in ranking.passing(filters) if p.result.design.offer == offer]
        leaders = [ranking.by_training_cost(passing, price * times)[0] for times in _DEARER_GPUS]
        # A pick's fastest alternative may be all that is left within a filter on the step.
        leaders += [min(passing, key=lambda p: p.step_time_s)] * bool(filters.max_step_time_s)
        wirings = [*{point.key: point.result for point in leaders}.values()]
        terms = price, filters, ranking.training_cost(best[rival], price), offer == winner
        for stated in (each for each in claims if each.offer == offer):
            theirs = stated.without_it(own, offers[rival])
            claim = Claim(
                offer=offer, field=stated.name, stated=stated.value, rival=rival, rivals=theirs
            )
            found.append(Trial(stated, claim, own, wirings, *terms))
    return found


def weighed(trial: Trial) -> Claim:
    """The claim, with the value at which the winner changes. It may need the screen's kernels."""
    stated, claim, margin = trial.stated, trial.claim, _margins(trial)
    must_worsen = trial.is_winner
    if not stated.changes_steps and margin(claim.rivals) < 0:  # A timer can harm either way.
        must_worsen = stated.is_better(stated.value, claim.rivals)

    def is_ahead(value: Value) -> bool:
        """Whether it lies the way in which the winner could change."""
        return value != stated.value and stated.is_better(stated.value, value) == must_worsen

    turns_at: Value | None
    if isinstance(stated.value, bool | str):
        other = _OPPOSITES[stated.value]
        turns_at = other if is_ahead(other) and margin(other) < 0 else None
    elif end := [*filter(is_ahead, bounds_of(stated, trial.campaign))]:
        first = float(claim.rivals) if is_ahead(claim.rivals) else _first_try(stated.value, *end)
        # A step grows in a straight line with a link's time for a byte.
        turn = (lambda x: 1 / x) if stated.path[-1] == "link_efficiency" else float
        least, most = sorted([stated.value, *end])
        at = crossing(
            lambda x: margin(min(max(turn(x), least), most)),
            *map(turn, (stated.value, first, *end)),
        )
        turns_at = None if at is None else float(f"{turn(at):.3g}")
    else:
        turns_at = None
    if turns_at is None:
        return claim
    decides = is_ahead(claim.rivals) and margin(claim.rivals) < 0
    winner = claim.rival if trial.is_winner else claim.offer
    return replace(claim, turns_at=turns_at, winner_then=winner, decides=decides)


def _first_try(value: float, end: float) -> float:
    stride = _FIRST_STRIDE * (value or 1)
    return min(value + stride, end) if end > value else max(value - stride, end)


def _margins(trial: Trial) -> Callable[[Value], float]:
    """For each value of the claim, by how much the winner's training then costs less."""
    from fabricsearch.fabric.order.fitted import Fitted
    from fabricsearch.fabric.pricing.catalogue import Catalogue
    from fabricsearch.simulate.ordering import fitted_in, rates_of  # Servers load no solver.

    ordered = {each.key: each for each in trial.wirings if each.order}
    fitted: dict[str, Fitted] = {}

    @cache
    def scored(value: Value) -> list[Result | None]:
        campaign = trial.stated.changed(trial.campaign, value)
        return [own and with_rates(own, campaign) for own in _afresh(trial, campaign)]

    def with_rates(result: Result, campaign: Campaign) -> Result:
        """A part's rate counts for as many as the wiring's order has, and not its price."""
        if not (result.failure_rates and (saved := ordered.get(result.key))):
            return result
        if saved.key not in fitted:
            fitted[saved.key] = fitted_in(saved.design, trial.campaign)
        return replace(result, failure_rates=rates_of(fitted[saved.key], Catalogue(campaign)))

    @cache
    def margin(value: Value) -> float:
        campaign, wirings = trial.stated.changed(trial.campaign, value), trial.wirings
        if value != trial.stated.value:
            each = zip(wirings, scored(trial.stated.value), scored(value), strict=True)
            wirings = [_moved(saved, old, new) for saved, old, new in each if old and new]
        ranking = Ranking(campaign, [*filter(trial.filters.admits, points(wirings))])
        costs = (ranking.training_cost(point, trial.gpu_price) for point in ranking.wirings)
        lead = trial.bar - min(costs, default=math.inf)
        return lead if trial.is_winner else -lead

    return lambda value: margin(
        trial.stated.value if _is_same(value, trial.stated.value) else value
    )


def _is_same(value: Value, other: Value) -> bool:
    return (
        value == other
        if isinstance(value, str) or isinstance(other, str)
        else math.isclose(value, other)
    )


def _afresh(trial: Trial, campaign: Campaign) -> list[Result | None]:
    """Each wiring's screen, or only its price if no step changes. None if it cannot be built."""
    from fabricsearch.simulate.evaluator import Evaluator  # Servers load no kernel.

    evaluator, found = Evaluator(campaign), list[Result | None]()
    for saved in trial.wirings:
        try:
            if trial.stated.changes_steps:
                found.append(evaluator.score(evaluator.prepare(saved.design), "screen"))
            elif campaign.ownership or saved.failure_rates:
                found.append(replace(saved, **evaluator.rebuild(saved.design).bill._asdict()))
            else:
                found.append(saved)
        except Unbuildable:
            found.append(None)
    return found


def _moved(saved: Result, old: Result, new: Result) -> Result:
    """The saved scores, changed by as much as the new ones differ from the old."""

    def scaled(name: str) -> float | None:
        own, before, after = (getattr(each, name) for each in (saved, old, new))
        return own * after / before if own and before and after else after  # type: ignore[no-any-return]

    names = "cost", "step_time_s", "resilience", "failure_slowdown"
    return replace(
        saved,
        **{name: scaled(name) for name in names},
        gpus_cut_off=new.gpus_cut_off,
        lifelines=new.lifelines,
        bridges=new.bridges,
        failure_rates=new.failure_rates,
    )


def claim_notes(claims: Sequence[Claim]) -> list[str]:
    """Which claims decide the winner, or that none does."""
    notes = [
        f"Offer {claim.offer}'s {claim.field} of {in_words(claim.stated)} decides the winner: "
        f"{claim.winner_then} wins {_from(claim)}."
        for claim in claims
        if claim.decides
    ]
    none = (
        "No single claim decides the winner: it stays if any one is changed to its rival's value."
    )
    return notes or [none] * bool(claims)


def _from(claim: Claim) -> str:
    assert claim.turns_at is not None
    if isinstance(claim.stated, bool | str):
        return f"if it is {in_words(claim.turns_at)}"
    side = "over" if float(claim.rivals) > claim.stated else "under"
    return f"if it is {side} about {in_words(claim.turns_at)}"


def claims_section(claims: Sequence[Claim]) -> Section | None:
    """Those notes, and a row for each claim."""
    rows = [
        [
            *(claim.offer, claim.field, in_words(claim.stated), in_words(claim.rivals)),
            "no value" if claim.turns_at is None else in_words(claim.turns_at),
            claim.winner_then or "",
        ]
        for claim in claims
    ]
    how = (
        "Each claim is changed alone, on its offer's best few wirings. To search for others under"
        " that value, give it to whatif."
    )
    table = Table(_COLUMNS, rows, words=(0, 1, 5))
    return Section("The vendors' claims", [*claim_notes(claims), how], table) if claims else None
