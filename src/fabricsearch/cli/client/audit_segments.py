"""Make the checkpoints of a running search again from its log."""

from collections.abc import Iterator

from msgspec.structs import replace

from fabricsearch.search.front import LiveFront
from fabricsearch.search.ledger import Ledger, digest_of
from fabricsearch.simulate.result import Result


def segment_problems(
    segments: list[tuple[int, str]], offers: list[str], log: list[Result]
) -> Iterator[str]:
    """The log must have been read after the segments."""
    ledgers = {offer: Ledger() for offer in offers or [""]}
    fronts = {offer: LiveFront() for offer in ledgers}
    ahead = log[::-1]
    for position, digest in segments:
        while ahead and ahead[-1].position <= position:
            offer = (result := ahead.pop()).design.offer
            ledgers[offer].add(replace(result, design=replace(result.design, offer="")))
            if result.stage == "screen" and result.source != "user":
                fronts[offer].add(result)
        if digest != digest_of({o: each.cut(fronts[o].points()) for o, each in ledgers.items()}):
            yield f"The search's checkpoint at position {position} is not that of the log."
