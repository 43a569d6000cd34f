"""The state of one file's reading: what is asked, what is settled and what is left out."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache
from typing import Any

from msgspec import Struct

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.cable_list import plain_name, plain_port
from fabricsearch.importing.mapping import Mapping
from fabricsearch.importing.tables import Cable


class Question(Struct, frozen=True):
    """Something that could change the wiring. `answer` is proposed for the mapping's `key`."""

    text: str
    key: str
    answer: Any


class Reading:
    """A question does not stop it. It goes on with the proposed answer, so all are asked at once.

    Without a campaign, whatever depends on one is asked.
    """

    def __init__(self, mapping: Mapping, campaign: Campaign | None) -> None:
        self.mapping, self.campaign = mapping, campaign
        self.proposed = mapping
        """With the answer to every question, and with all that needed none."""
        self.questions: list[Question] = []
        self.notes: list[str] = []
        self.unread: list[str] = []
        """The sheets, columns and notes that play no part."""
        self.left_out: dict[str, list[Cable]] = defaultdict(list)
        """By reason."""
        self.name, self.port = cache(plain_name), cache(plain_port)

    def ask(self, text: str, key: str, answer: Any) -> None:
        self.questions.append(Question(text, key, answer))
        self.settle(key, answer)

    def settle(self, key: str, answer: Any) -> None:
        self.proposed = self.proposed.answered(key, answer)

    def without(self, cables: Iterable[Cable], why: Callable[[Cable], str]) -> list[Cable]:
        """The cables for which there is no reason to leave them out."""
        kept: list[Cable] = []
        for cable in cables:
            (self.left_out[reason] if (reason := why(cable)) else kept).append(cable)
        return kept

    def devices(self, cables: Iterable[Cable]) -> set[str]:
        """The normalized names of the devices that these cables join."""
        return set(map(self.name, {device for cable in cables for device in (cable.a, cable.b)}))


def rows_at(cables: list[Cable]) -> str:
    """How many rows, and where to find them."""
    if len(cables) == 1:
        return f"1 row, on line {cables[0].line}"
    return f"{len(cables):,} rows, the first on line {cables[0].line}"
