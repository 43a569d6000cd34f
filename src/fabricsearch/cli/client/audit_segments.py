"""Make the checkpoints of a running search again from its log."""

from collections.abc import Iterator

from msgspec.structs import replace

from fabricsearch.decision.orders import Orders
from fabricsearch.search.front import points_of
from fabricsearch.search.ledger import Ledger, digest_of
from fabricsearch.simulate.result import Result


def segment_problems(
    segments: list[tuple[int, str]], offers: list[str], log: list[Result]
) -> Iterator[str]:
    """The log must have been read after the segments."""
    ledgers = {offer: Ledger() for offer in offers or [""]}
    screens: dict[str, list[Result]] = {offer: [] for offer in ledgers}
    ahead, orders = log[::-1], Orders()
    for position, digest in segments:
        while ahead and ahead[-1].position <= position:
            offer = (result := ahead.pop()).design.offer
            ledgers[offer].add(replace(result, design=replace(result.design, offer="")))
            if result.stage == "screen" and result.source != "user":
                screens[offer].append(result)
            elif result.stage == "order":
                orders.add(result)
        fronts = {offer: points_of(orders.front(own)) for offer, own in screens.items()}
        if digest != digest_of({o: each.cut(fronts[o]) for o, each in ledgers.items()}):
            yield f"The search's checkpoint at position {position} is not that of the log."
