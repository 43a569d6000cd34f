"""Each offer's best wiring, and the price at which a losing offer would win."""

from msgspec import Struct

from fabricsearch.report import text
from fabricsearch.report.filters import UNFILTERED, Filters
from fabricsearch.report.point import KEY_DIGITS, Point
from fabricsearch.report.ranking import Ranking
from fabricsearch.simulate.result import Result


class Bid(Struct, frozen=True):
    """How one offer fares."""

    offer: str
    best: Result | None
    """Its wiring with the least training cost. None if it has none within the filters."""
    wins_below: float | None = None
    """The cost below which that wiring trains for less than every other offer's best.

    It is negative if even a free fabric would lose, and None if no other offer has a wiring.
    """


def best_by_offer(ranking: Ranking, filters: Filters = UNFILTERED) -> dict[str, Point]:
    """The winner first. Without a GPU price, that of the likely best value is used."""
    best: dict[str, Point] = {}
    if ranking.campaign.offers and (passing := list(filter(filters.admits, ranking.wirings))):
        for point in ranking.by_training_cost(passing, _gpu_price(ranking)):
            best.setdefault(ranking.campaign.offer_named(point.result.design.offer), point)
    return best


def bids(ranking: Ranking, filters: Filters = UNFILTERED) -> list[Bid]:
    """One for each offer, the winner first."""
    best, found = best_by_offer(ranking, filters), []
    for offer, point in best.items():
        price, wins_below = _gpu_price(ranking), None
        if rival := next((other for other in best.values() if other is not point), None):
            whole = ranking.training_cost(rival, price) / ranking.useful_step_s(point)
            wins_below = whole - ranking.gpus * price
        found.append(Bid(offer, point.result, wins_below))
    return found + [Bid(o.name, None) for o in ranking.campaign.offers if o.name not in best]


def bid_notes(ranking: Ranking, filters: Filters = UNFILTERED) -> list[str]:
    """A sentence for each offer, if several compete."""
    if len(found := bids(ranking, filters)) < 2:
        return []
    notes = [_note(bid, is_winner=bid is found[0]) for bid in found]
    if ranking.gpu_price is None and found[0].best:
        guess = text.money(ranking.guessed_price)
        notes.insert(0, f"The offers are compared as if a GPU cost {guess}.")
    if ranking.campaign.hardware.price_per_watt and found[0].best:
        notes.append("These costs include power, so a cut is a larger share of a vendor's bid.")
    return notes


def _note(bid: Bid, is_winner: bool) -> str:
    if not bid.best:
        return f"Offer {bid.offer} has no wiring here that keeps the limits and the filters."
    key, cost = bid.best.key[:KEY_DIGITS], bid.best.cost or 0
    if is_winner:
        note = f"Offer {bid.offer} wins with {key}, at {text.money(cost)}."
        most = text.money(bid.wins_below or 0)
        return note + f" It would still win at up to {most}." * bool(bid.wins_below)
    note = f"Offer {bid.offer}'s best is {key}, at {text.money(cost)}."
    if not bid.wins_below or bid.wins_below < 0:
        return f"{note} It is too slow to win at any price."
    cut = f"{text.money(cost - bid.wins_below)} ({text.percent(1 - bid.wins_below / (cost or 1))})"
    return f"{note} It would win below {text.money(bid.wins_below)}, a cut of {cut}."


def _gpu_price(ranking: Ranking) -> float:
    return ranking.guessed_price if ranking.gpu_price is None else ranking.gpu_price
