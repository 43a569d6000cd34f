"""One search for each of a campaign's offers, within one budget.

A loser's best wiring is on no common front, so each offer has a front, rivals and re-checks of its
own. Its `Explorer` knows nothing of offers: designs lose their `offer` on the way in, and get it on
the way out.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from typing import Any, Literal, TypeVar

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.search.evidence import Beaten, Family, Missing, Trust, Unscored
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.handover import Handover
from fabricsearch.search.ledger import Ledger, Stretch
from fabricsearch.search.recheck import Rechecks
from fabricsearch.search.task import Task
from fabricsearch.search.tried import Tried
from fabricsearch.simulate.result import BestCase, Result

T = TypeVar("T", Task, Result, Beaten, Unscored)

_TURN = 64
"""Tasks in a row from one offer, since those that are leased together share their rivals."""
_VERDICTS = "settled", "moving", "too_short"
_STALLED = "the search stalled, so it may lack better wirings, which the verdict does not count"


class OfferSearch:
    """It is asked and told as an `Explorer` is."""

    def __init__(
        self,
        campaign: Campaign,
        budget: int,
        explorer_of: Callable[[Campaign, int], Explorer] = Explorer,
    ) -> None:
        self.campaign, self.budget = campaign, budget
        offers = campaign.by_offer()
        builds = {
            name: len({b.genome for b in textbook_builds(own) if own.search.start_from_known})
            for name, own in offers.items()
        }
        shares = shares_of(budget, builds)
        self._explorers = {name: explorer_of(own, shares[name]) for name, own in offers.items()}
        self._turns, self._left_of_turn = deque(offers), _TURN
        self._dry: set[str] = set()
        """The offers that have no use for more of the budget."""
        self._is_catching_up = False
        self._is_overdrawn = budget < sum(builds.values())
        """Whether an offer may pass its share, so that what another leaves unused is not free."""
        self._has_news = False

    def ask(self, fine: bool = True) -> Task | None:
        """The offers take turns."""
        self._review_shares()
        for _ in () if self._is_catching_up else range(len(self._turns) + 1):
            offer = self._turns[0]
            if self._left_of_turn and (task := self._explorers[offer].ask(fine)):
                self._left_of_turn -= 1
                return _under(offer, task)
            self._turns.rotate()
            self._left_of_turn = _TURN
        return None

    def tell(self, result: Result) -> None:
        self._has_news = True
        self._explorers[result.design.offer].tell(_under("", result))

    def ledgers(self) -> dict[str, Ledger]:
        return {offer: each.ledgers()[""] for offer, each in self._explorers.items()}

    def cut(self) -> dict[str, Stretch]:
        return {offer: each.cut()[""] for offer, each in self._explorers.items()}

    def resume(self) -> None:
        self._has_news = True
        for explorer in self._explorers.values():
            explorer.resume()

    def took(self, task: Task, cpu_s: float) -> None:
        self._explorers[task.design.offer].took(_under("", task), cpu_s)

    def duplicate(self, task: Task, key: str) -> None:
        self._has_news = True
        self._explorers[task.design.offer].duplicate(_under("", task), key)

    def unbuildable(self, task: Task, *why: Any) -> None:
        self._has_news = True
        self._explorers[task.design.offer].unbuildable(_under("", task), *why)

    def inherit(self, design: Design, best_case: BestCase) -> None:
        if explorer := self._explorers.get(design.offer):
            explorer.inherit(replace(design, offer=""), best_case)

    def lost(self, task: Task) -> None:
        self._explorers[task.design.offer].lost(_under("", task))

    def place(self, task: Task) -> bool:
        return self._explorers[task.design.offer].place(_under("", task))

    def set_aside(self, task: Task) -> None:
        self._explorers[task.design.offer].set_aside(_under("", task))

    def allow_standbys(self) -> None:
        for explorer in self._explorers.values():
            explorer.allow_standbys()

    def want(self, task: Task) -> None:
        self._explorers[task.design.offer].want(_under("", task))

    def recheck(self, key: str, is_own: bool = False) -> None:
        """Only the explorer that has been told the key knows it."""
        for explorer in self._explorers.values():
            explorer.recheck(key, is_own)

    def start_from(self, seeds: Iterable[Task]) -> None:
        """One from a campaign with no offers is tried under each."""
        seeds = list(seeds)
        for offer, explorer in self._explorers.items():
            explorer.start_from(_under("", s) for s in seeds if s.design.offer in ("", offer))

    def tried(self) -> dict[str, Tried]:
        return {o: own for o, each in self._explorers.items() for own in each.tried().values()}

    def go_on_from(self, tried: dict[str, Tried]) -> None:
        for offer, own in tried.items():
            self._explorers[offer].go_on_from({"": own})

    def hand_over(self) -> Handover:
        return Handover.of([], [])

    def start_early(self, handover: Handover, spent: int) -> None:
        """Only the whole log tells what each offer has spent, so nothing starts early."""
        self._is_catching_up = True

    def caught_up(self) -> None:
        self._is_catching_up = False
        for explorer in self._explorers.values():
            explorer.caught_up()
        self.extend(self.budget)

    def extend(self, budget: int) -> None:
        """Set a new total budget, and share it out."""
        self.budget, explorers = budget, self._explorers
        left = budget - sum(explorers[offer].spent for offer in self._dry)
        least = {o: each.committed() for o, each in explorers.items() if o not in self._dry}
        self._is_overdrawn, self._has_news = left < sum(least.values()), False
        for offer, share in shares_of(left, least).items():
            explorers[offer].extend(share)

    def _review_shares(self) -> None:
        if self._is_overdrawn and self._has_news:
            self.extend(self.budget)

    def limit_rechecks(self, is_reached: bool) -> None:
        for explorer in self._explorers.values():
            explorer.limit_rechecks(is_reached)

    def renew_rechecks(self) -> None:
        for explorer in self._explorers.values():
            explorer.renew_rechecks()

    @property
    def stopped_because(self) -> Literal["budget", "exhausted", "stalled"] | None:
        """An offer that has run dry leaves the rest of its share to the others."""
        self._review_shares()
        reasons = {offer: each.stopped_because for offer, each in self._explorers.items()}
        if dry := {o for o, why in reasons.items() if why not in (None, "budget")} - self._dry:
            self._dry |= dry
            self.extend(self.budget)
            return self.stopped_because
        if not all(reasons.values()):
            return None
        if self.spent >= self.budget:
            return "budget"
        return "stalled" if "stalled" in map(reasons.get, self._with_wirings()) else "exhausted"

    def _with_wirings(self) -> list[str]:
        """The offers that have any, or else all."""
        return [offer for offer, ledger in self.ledgers().items() if ledger] or [*self._explorers]

    def _judged(self) -> list[str]:
        """The offers on which the verdict rests. No longer search could settle a dry one."""
        searching = [offer for offer in self._explorers if offer not in self._dry]
        return searching or self._with_wirings()

    def trust(self) -> Trust:
        """That of the least settled offer that is judged, with the counts and the lists of all."""
        each = {offer: explorer.trust() for offer, explorer in self._explorers.items()}
        tried, on_front = Counter[str](), Counter[str]()
        for family in (family for trust in each.values() for family in trust.families):
            tried[family.name] += family.tried
            on_front[family.name] += family.on_front
        judged = {offer: each[offer] for offer in self._judged()}
        judged |= {offer: trust for offer, trust in each.items() if trust.too_slow}
        worst = max(judged.values(), key=_doubt)
        missing = Missing.worst([trust.missing for trust in judged.values() if trust.missing])
        counts = "evaluations", "front_size", "new_members", "too_slow", "unchecked"
        return replace(
            worst,
            missing=missing and replace(missing, is_noise=worst.is_noisy),
            **{name: sum(getattr(trust, name) for trust in each.values()) for name in counts},
            open_families=[f"{name} ({o})" for o, t in judged.items() for name in t.open_families],
            families=[Family(name, tried[name], count) for name, count in on_front.most_common()],
            beaten=[_under(offer, one) for offer, trust in each.items() for one in trust.beaten],
            unscored=[_under(offer, one) for offer, t in each.items() for one in t.unscored],
        )

    @property
    def awaits_results(self) -> bool:
        return all(each.awaits_results or o in self._dry for o, each in self._explorers.items())

    @property
    def spent(self) -> int:
        return sum(each.spent for each in self._explorers.values())

    @property
    def duplicates(self) -> int:
        return sum(each.duplicates for each in self._explorers.values())

    @property
    def rechecks_pending(self) -> int:
        return sum(each.rechecks_pending for each in self._explorers.values())

    def rechecks_by_offer(self) -> dict[str, Rechecks]:
        return {offer: each.rechecks_by_offer()[""] for offer, each in self._explorers.items()}

    def review(self) -> None:
        self._review_shares()
        for explorer in self._explorers.values():
            explorer.review()

    @property
    def message(self) -> str | None:
        """It names each offer that has no wiring, or that stalled and is not judged."""
        messages, judged = [], self._judged()
        for offer, each in self._explorers.items():
            has_stalled = offer not in judged and each.stopped_because == "stalled"
            if text := each.message or (has_stalled and _STALLED):
                messages.append(f"for offer {offer}, {text}")
        return "; ".join(messages) or None


def shares_of(budget: int, least: dict[str, int]) -> dict[str, int]:
    """As equal as can be, if each gets its `least`. A budget too small for that goes pro rata."""
    shares, wanted = {}, sum(least.values())
    for place, offer in enumerate(sorted(least, key=least.__getitem__, reverse=True)):
        owed = min(least[offer], budget * least[offer] // max(1, wanted))
        shares[offer] = max(owed, budget // (len(least) - place))
        budget, wanted = budget - shares[offer], wanted - least[offer]
    return shares


def _doubt(trust: Trust) -> tuple[bool, int, float]:
    """An offer that needs a longer search comes before one whose front is only noisy."""
    is_open = trust.verdict != "settled" and not trust.is_noisy
    return is_open, _VERDICTS.index(trust.verdict), -trust.matched_share


def _under(offer: str, record: T) -> T:
    return replace(record, design=replace(record.design, offer=offer))
