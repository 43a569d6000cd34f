"""Each offer's best wiring, and the price at which a losing offer would win."""

import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct, structs

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.cuts import Cuts, Window
from fabricsearch.decision.filters import UNFILTERED, Filters
from fabricsearch.decision.point import KEY_DIGITS, Point
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.shared_parts import SharedParts
from fabricsearch.prose import text
from fabricsearch.simulate.result import Result

_HALVINGS = 20


class Bid(Struct, frozen=True):
    """How one offer fares."""

    offer: str
    best: Result | None
    """Its wiring with the least training cost. None if it has none within the filters."""
    wins_below: float | None = None
    """What that wiring costs after the `cut`. It is negative if no cut wins."""
    cut: float | None = None
    """The share off its own parts' prices past which it wins. None if no other offer has a wiring.

    It is 1 or more if even free parts would lose. The winner's is the rise that its best can bear,
    as a negative share.
    """
    wins_with: str | None = None
    """The key of the wiring that then wins, which may be dearer and faster than its best."""


class _Margin(NamedTuple):
    """With this `cut`, a wiring costs so much, and just beats a rival within the budget."""

    cut: float
    cost: float
    point: Point
    gap: Window | None = None
    """Larger cuts that may lose again, with an order's discount."""


def best_by_offer(ranking: Ranking, filters: Filters = UNFILTERED) -> dict[str, Point]:
    """The winner first. Without a GPU price, that of the likely best value is used."""
    best: dict[str, Point] = {}
    if ranking.campaign.offers and (passing := list(filter(filters.admits, ranking.wirings))):
        for point in ranking.by_training_cost(passing, compared_at(ranking)):
            best.setdefault(ranking.campaign.offer_named(point.result.design.offer), point)
    return best


def bids(ranking: Ranking, filters: Filters = UNFILTERED) -> list[Bid]:
    """One for each offer, the winner first."""
    return [bid for bid, _ in _bids(ranking, filters)]


def share_left(bid: Bid, ranking: Ranking) -> float:
    """Of the cost of the wiring that it wins with, after its cut. 0 if no cut is known to win."""
    point = next((each for each in ranking.wirings if each.key == bid.wins_with), None)
    if not (point and point.cost) or bid.cut is None or bid.cut >= 1:
        return 0
    return Cuts(point, SharedParts(ranking.campaign, bid.offer)).cost_after(bid.cut) / point.cost


def _bids(ranking: Ranking, filters: Filters) -> list[tuple[Bid, _Margin | None]]:
    best, campaign, found = best_by_offer(ranking, filters), ranking.campaign, []
    for offer in dict.fromkeys([*best, *(each.name for each in campaign.offers)]):
        own, margin = best.get(offer), None
        bid = Bid(offer, own.result if own else None)
        if rival := next((other for name, other in best.items() if name != offer), None):
            is_winner = offer == next(iter(best))
            margin = _margin(ranking, filters, offer, rival, own if is_winner else None)
        if margin:
            below = Cuts(own, SharedParts(campaign, offer)).cost_after(margin.cut) if own else None
            below = min(below, -1) if below is not None and margin.cut >= 1 else below
            bid = Bid(offer, bid.best, below, margin.cut, margin.point.key)
        found.append((bid, margin))
    return found


def _margin(
    ranking: Ranking, filters: Filters, offer: str, rival: Point, only: Point | None
) -> _Margin | None:
    """The least over the offer's wirings, or `only` for one. The budget applies after the cut."""
    campaign, whole = _as_stated(ranking), ranking.whole
    admits = structs.replace(filters, max_cost=None, max_order=None).admits
    # A wiring that is no finalist is held against the rival's scores of its own stage.
    counterpart = next((point for point in whole.wirings if point.key == rival.key), None)
    contests = {
        point.key: (point, stage.useful_step_s(other) / stage.useful_step_s(point))
        for stage, other in ((whole, counterpart), (ranking, rival))
        for point in stage.wirings
        if other and point.result.design.offer == offer and (not only or point is only)
    }
    wirings = list(contests.values())
    if (uncapped := whole.uncapped) and counterpart and not only:
        # A cut may bring a wiring under the cap with its usual parts, which the copy lacks.
        for point in uncapped.of_offer(offer).wirings:
            if point.order_cost > (filters.max_order or math.inf):
                speed = whole.useful_step_s(counterpart) / uncapped.useful_step_s(point)
                wirings.append((point, contests.get(point.key, (point, speed))[1]))
    shared = SharedParts(campaign, offer)
    if not (terms := [(p, speed, Cuts(p, shared)) for p, speed in wirings if admits(p)]):
        return None

    def least(gpu_price: float, start: float = 0) -> _Margin:
        gpus, margins = ranking.gpus * gpu_price, []
        for point, speed, cuts in terms:
            limits, (most_cost, most_order) = campaign.limits, _budgets(point, filters)
            windows = cuts.within(
                min((gpus + rival.cost) * speed - gpus, most_cost),
                limits.max_cost or math.inf,
                min(limits.max_order or math.inf, most_order),
            )
            (cut, end), *later = (
                w for w in windows if w[1] >= max(start, _shown(w[0]) * (not only))
            )
            gap = (end, later[-1][0]) if later else None
            margins.append(_Margin(cut, cuts.cost_after(cut), point, gap))
        return min(margins, key=lambda each: each.cut)

    if ranking.gpu_price is not None:
        return least(ranking.gpu_price)
    fronts = [p for o in campaign.offers for p in whole.worthwhile(whole.of_offer(o.name).wirings)]
    return _under_its_own_guess(least, shared, Ranking(campaign, fronts))


def _as_stated(ranking: Ranking) -> Campaign:
    """Return its campaign without the limit that a capped copy has from a filter."""
    return (ranking.whole.uncapped or ranking).campaign


def _under_its_own_guess(
    least: Callable[[float, float], _Margin], shared: SharedParts, few: Ranking
) -> _Margin:
    """The guess at a GPU's price follows the cheapest serious fabric, and so may follow a cut."""
    own = {
        p.key: Cuts(p, shared) for p in few.wirings if p.result.design.offer == shared.offer.name
    }

    def after(cut: float) -> _Margin:
        costs = {key: each.cost_after(cut) for key, each in own.items()}
        return least(few.at_costs(costs).guessed_price, cut)

    first = after(0)
    loses, wins = (0, min(1, first.cut)) if first.cut >= 0 else (first.cut, 0)
    if (then := after(min(1, first.cut)).cut) == first.cut or then < first.cut < 0:
        return first
    if then > wins > 0 and (first := after(wins := 1)).cut >= 1:
        return first
    for _ in range(_HALVINGS):
        middle = (loses + wins) / 2
        loses, wins = (loses, middle) if after(middle).cut <= middle else (middle, wins)
    last = after(wins)
    return last._replace(cut=wins, cost=Cuts(last.point, shared).cost_after(wins))


def _budgets(point: Point, filters: Filters) -> list[float]:
    """The most that it may cost, and that its order may. A typed figure admits a little more."""
    pairs, passes = (
        ((filters.max_cost, point.cost), (filters.max_order, point.order_cost)),
        filters.admits(point),
    )
    return [math.inf if most is None else max(float(most), own * passes) for most, own in pairs]


def _shown(cut: float) -> float:
    """The share that is shown must do."""
    return text.rounded_share(cut + 1e-12, math.ceil)


def bid_notes(ranking: Ranking, filters: Filters = UNFILTERED) -> list[str]:
    """A sentence for each offer, if several compete."""
    if len(found := _bids(ranking, filters)) < 2:
        return []
    winner, notes, limits = found[0][0], [], _as_stated(ranking).limits
    is_limited = bool(limits.max_cost or limits.max_order)
    for bid, margin in found:
        has_won = bid is winner and bid.best
        notes.append(_winner_note(bid) if has_won else _loser_note(bid, margin, is_limited))
    for limit in "max_cost", "max_order":
        if getattr(limits, limit) and winner.best:
            notes.append(
                f"That leaves out wirings over limits.{limit}, which were never scored, and which a"
                " smaller cut may bring within it."
            )
    if ranking.gpu_price is None and winner.best:
        guess = text.money(ranking.guessed_price)
        notes.insert(0, f"The offers are compared as if a GPU cost {guess}.")
    if ranking.campaign.price_per_watt and winner.best:
        notes.append("These costs include power, and a cut is a share of the vendor's bid alone.")
    return notes


def _winner_note(bid: Bid) -> str:
    assert bid.best
    note = f"Offer {bid.offer} wins with {_named(bid.best)}."
    most = text.money(bid.wins_below or 0)
    return note + f" It would still win at up to {most}." * bool(bid.wins_below)


def _loser_note(bid: Bid, margin: _Margin | None, is_limited: bool) -> str:
    note = f"Offer {bid.offer} has no wiring here that keeps the limits and the filters."
    if bid.best:
        note = f"Offer {bid.offer}'s best is {_named(bid.best)}."
    if not margin:
        return note
    if margin.cut >= 1 and is_limited:
        return f"{note} Its wirings within the limits are too slow for any cut to make them win."
    if margin.cut >= 1:
        return f"{note} It is too slow to win at any price."
    _, cost, point, gap = margin
    share = text.percent(_shown(margin.cut))
    which = f" with {point.key[:KEY_DIGITS]}" * (not bid.best or bid.best.key != point.key)
    cut = f"{text.money(point.cost - cost)} ({share})"
    note += f" It would win{which} below {text.money(cost)}, a cut of {cut}"
    note += f" from that wiring's {text.money(point.cost)}." if which else "."
    if not math.isclose(margin.cut * point.cost, point.cost - cost, rel_tol=0.01):
        note += " That share is off its list prices for its own parts, and not off its total."
    if gap:
        low = text.percent(text.rounded_share(gap[0], math.floor))
        high = text.percent(min(1, _shown(gap[1])))
        note += f" A cut between {low} and {high} may lose again, as an order loses its discount."
    return note


def _named(result: Result) -> str:
    return f"{result.key[:KEY_DIGITS]}, at {text.money(result.cost or 0)}"


def compared_at(ranking: Ranking) -> float:
    """The GPU price at which offers are compared."""
    return ranking.guessed_price if ranking.gpu_price is None else ranking.gpu_price
