"""A campaign's search, behind ask and tell. It has no clock, sockets or global randomness."""

from collections import Counter, deque
from collections.abc import Iterable
from operator import attrgetter
from typing import Literal

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.shape import tier_sizes
from fabricsearch.fabric.space.space import Space
from fabricsearch.fabric.textbook import Build, textbook_builds
from fabricsearch.search.allowances import by_family
from fabricsearch.search.evidence import Beaten, Trust
from fabricsearch.search.front import Points, as_points
from fabricsearch.search.handover import Handover, Stopgap
from fabricsearch.search.ledger import Ledger, Stretch, spending
from fabricsearch.search.match import MATCH, reaches, slackened
from fabricsearch.search.open_bounds import OpenBounds
from fabricsearch.search.passed_over import PassedOver
from fabricsearch.search.passes import Passes
from fabricsearch.search.proposer import FAMILIES_LISTED, Proposer
from fabricsearch.search.recheck import Rechecks
from fabricsearch.search.rivals import rivals_of
from fabricsearch.search.task import Task
from fabricsearch.search.tried import Tried
from fabricsearch.search.trust import TrustTracker, with_nothing_left
from fabricsearch.simulate.result import NO_FRONT, RECHECKS, SCREENS, BestCase, Result, Rivals

LEAST_IN_FLIGHT = 64
_FIRST_IN_FLIGHT, _EARLY_IN_FLIGHT = 1000, 4000
"""A long search begins with more wirings that are listed or drawn, and so need no scores."""
_FRUITLESS_TO_TELL, _LATEST = 100, 4096
LATE_SHARE = 0.25
"""Very dear textbook builds wait for this share of the budget, when the front may beat them."""
MOST_STANDBYS, BUDGET_A_STANDBY = 400, 250
"""So many stragglers may be replaced at the end of a budget."""
RECALLS_FROM, _RECALLS = 0.6, 50
"""From that share of the budget on, put-off wirings are looked at so often, and at the very end."""


class Explorer:
    """Hands out tasks until the budget is saved and the re-check is complete.

    Tell it every saved result once, in log order. A new one that is told a campaign's whole log
    carries on from there. Each task ends in `tell`, `duplicate`, `unbuildable`, `set_aside` or
    `lost`; late and repeated reports are harmless.
    """

    def __init__(
        self,
        campaign: Campaign,
        budget: int,
        max_in_flight: int | None = None,
        proposer: Proposer | None = None,
    ) -> None:
        self.campaign, self.budget = campaign, budget
        self.spent = 0
        """The wirings of the search and the textbook that have a saved bound or screen."""
        self.duplicates = 0
        self._max_in_flight, self._has_standbys = max_in_flight, False
        self.proposer = proposer or Proposer(Space(campaign), campaign.search.seed, budget=budget)
        self._rechecks = Rechecks()
        self._trust = TrustTracker()
        self._screening: dict[Design, Task] = {}
        self._waiting = deque(_textbook_tasks(campaign))
        self._first_tasks = len(self._waiting)
        self._late: deque[Task] = deque()
        """Builds that were handed back. A successor meets them again, as it proposes them all."""
        self._wanted: deque[Task] = deque()
        """They go before proposals, and like those only within the budget."""
        self._standbys: set[Design] = set()
        """Those in flight that have no place in the budget."""
        self._firm: set[Design] = set()
        """Those in flight whose places no standby may take."""
        self._set_aside: list[Task] = []
        """Proposals that lost the last places. They wait for a larger budget."""
        self._recall_due = 0
        self._handed_back: set[Design] = set()
        self._beaten: dict[Design, Task] = {}
        """The textbook builds that were given up, with the rivals that beat them."""
        self._passed_over = PassedOver()
        self._refusals: Counter[str] = Counter()
        self._problems: dict[str, str] = {}
        self._fruitless = 0
        self._rivals = Rivals()
        self._rivals_due = 0
        for task in self._waiting:
            self.proposer.claim(task.design)
        self._ledger = self._rechecks.ledger
        self._open_bounds = OpenBounds()
        self._has_news = False
        """Whether a result has come since the last review."""
        self._stopgap: Stopgap | None = None
        self._is_repriced = self._is_front_repriced = True
        """These say whether all screens have their orders' costs, and whether the front has."""
        self._ordered_front: Points | None = None
        """The last whose members' orders it has asked for."""
        self._ordered: set[str] = set()
        self._passes = Passes()
        self._are_bounds_checked = True
        """Whether every bound has been held against a front with those costs."""

    def ask(self, fine: bool = True) -> Task | None:
        """The next task, or None if there is none for now. With `fine` false, only screens."""
        task = self._rechecks.take() if fine else None
        if self._stopgap:
            return task or self._next_stopgap(self._stopgap)
        task = task or self._next_late() or self._next_owed()
        if task is None and len(self._screening) < self._most_in_flight(self.spent):
            # The search may run dry just now, which is the last call for late builds.
            task = self._next_screen() or self._next_late()
        if task is None or self._has_news:
            self.review()
        return task or (self._rechecks.take() if fine else None)

    @property
    def awaits_results(self) -> bool:
        """Whether half of its room for screens is taken, so that late results would hold it up."""
        return 2 * len(self._screening) >= self._room(self.spent)

    def committed(self) -> int:
        """What it will have spent under any budget, unless more of its wirings are refused."""
        owed = (task for task in self._waiting if not (_is_optional(task) or self._is_saved(task)))
        tasks = (*self._screening.values(), *self._late, *owed)
        return self.spent + sum(task.source != "user" for task in tasks) - len(self._standbys)

    def place(self, task: Task) -> bool:
        """Whether a standby that is scored has got a place in the budget, and so may be saved."""
        self._recall()
        is_free = self._free_places() > len(self._waiting) + len(self._wanted)
        if is_placed := is_free and task.design in self._standbys:
            self._standbys.remove(task.design)
            self._firm.add(task.design)
        return is_placed

    def set_aside(self, task: Task) -> None:
        """A proposal's worker has dropped it unsaved, as others have taken the last places."""
        if self._end_screen(task):
            self._set_aside.append(replace(task, stands_by=False))

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage, whoever asked for it."""
        self._has_news = True
        self._rechecks.tell(result)
        self._trust.add(result, self._ledger.last_family)
        if result.key in self._ledger.orders and result.stage in (*SCREENS, "order"):
            self._note_order(result.key)
        if result.stage in RECHECKS:
            return
        self.spent += result.spends
        self._fruitless = 0
        if result.stage == "bound":
            self._open_bounds.add(result)
        else:
            self._open_bounds.close(result.key)
        self.proposer.tell(result)
        self._beaten.pop(result.design, None)
        self._passed_over.forget(result.design)
        if (task := self._screening.get(result.design)) and self._ends(task, result.key):
            self._end_screen(task)
            if not result.known_as:
                self._note_known(task, result.key)

    def ledgers(self) -> dict[str, Ledger]:
        """By offer. A successor loads each with its predecessors' stretches, and then resumes."""
        return {"": self._ledger}

    def cut(self) -> dict[str, Stretch]:
        """By offer, what it has been told since the last cut."""
        return {"": self._ledger.cut(self._front())}

    def resume(self) -> None:
        """Go on as if it had been told all that its ledger has loaded.

        Only its proposer knows less: it breeds from each family's front, and the latest results.
        """
        ledger, self._has_news = self._ledger, True
        self.spent = int(spending(ledger.rows()).sum())
        self._rechecks.resume()
        self._trust.load(ledger)
        self._are_bounds_checked = not ledger.orders
        for place in ledger.open_bounds:
            if ledger.keys[place] not in ledger.screens:
                self._open_bounds.add(ledger.result(place))
        self.proposer.claim_all(ledger.key_by_mark)
        self.proposer.resume(self.spent, ledger.leaders(_LATEST))

    def took(self, task: Task, cpu_s: float) -> None:
        """A worker spent so long on the task. The search then favours wirings that take less."""
        if task.allowance_s and isinstance(task.design, Genome):
            self.proposer.took(task.design, cpu_s)

    def duplicate(self, task: Task, key: str) -> None:
        """The task's wiring turned out to be that of a result that is already saved."""
        if not self._is_recheck(task) and self._end_screen(task):
            self._passed_over.forget(task.design)
            self.proposer.ended(task.design, "duplicate")
            self.duplicates += 1
            self._fruitless += 1
            self._note_known(task, key)

    def unbuildable(
        self,
        task: Task,
        limit: str,
        excess: float = 0,
        problem: str = "",
        best_case: BestCase | None = None,
    ) -> None:
        """The task's wiring breaks the named limit, is `beaten`, or is too much `effort` yet.

        `excess` is the share by which it is over a limit on a total, and `problem` words it.
        """
        if self._is_recheck(task):
            self._rechecks.abandon(task)
            self._open_bounds.close(task.key or "")
            return
        if not self._end_screen(task):
            return
        self._passed_over.forget(task.design)
        if best_case and task.allowance_s and self._ledger.has_floors:
            self._passed_over.add(task.design, best_case)
        if best_case and task.allowance_s and limit == "effort":
            self.proposer.ended(task.design, limit, best_case=best_case)
            if self._free_places() <= 2 * self.budget // _RECALLS and self._is_promising(best_case):
                self._recall_due = 0
        elif limit == "effort":
            self._handed_back.add(task.design)
            self._late.append(task)
        else:
            self.proposer.ended(task.design, limit, excess)
            self._refusals[limit] += 1
            self._problems.setdefault(limit, problem)
            self._fruitless += 1
            if limit == "beaten" and task.known_as:
                self._beaten[task.design] = task

    def start_from(self, seeds: Iterable[Task]) -> None:
        """Screen these first, except where they are outside this search's space.

        Those that the budget cannot hold beside the textbook builds wait behind them.
        """
        textbook = {task.design: task for task in self._waiting}
        places = max(0, self.budget - len(textbook))
        first: dict[Design, Task] = {}
        for seed in seeds:
            build = textbook.pop(seed.design, None)
            if seed.source == "user":
                first[seed.design] = replace(seed, known_as=build.known_as if build else None)
            elif build or self.proposer.can_breed_from(seed.design):
                first.setdefault(seed.design, build or seed)
        for design in first:
            self.proposer.claim(design)
        optional = [design for design, task in first.items() if _is_optional(task)]
        behind = [first.pop(design) for design in optional[places:]]
        self._waiting = deque([*first.values(), *textbook.values(), *behind])
        self._first_tasks = len(self._waiting)

    def tried(self) -> dict[str, Tried]:
        """By offer, what a successor needs for `go_on_from`."""
        return {"": tried} if (tried := self.proposer.tried()) else {}

    def go_on_from(self, tried: dict[str, Tried]) -> None:
        """Do not owe again what a predecessor tried. This comes before its log."""
        if own := tried.get(""):
            self.proposer.go_on_from(own)

    def hand_over(self) -> Handover:
        """What a successor needs for `start_early`."""
        return Handover.of(self._trust.members(), self._rechecks.queued())

    def start_early(self, handover: Handover, spent: int) -> None:
        """Allow `ask` while a log that has spent so much is being told, until `caught_up`."""
        self._stopgap = Stopgap(handover.parents, spent, self.proposer)
        for task in handover.rechecks:
            self._rechecks.request(task)

    def caught_up(self) -> None:
        """That log has been told."""
        self._stopgap = None

    def inherit(self, design: Design, best_case: BestCase) -> None:
        """Keep a wiring that a predecessor put off, unless it has been saved or is in flight."""
        is_open = not self._ledger.key_of(design) and design not in self._screening
        if is_open and self.proposer.can_breed_from(design):
            self.proposer.claim(design)
            self.proposer.ended(design, "effort", best_case=best_case)
            if self._ledger.has_floors:
                self._passed_over.add(design, best_case)

    def lost(self, task: Task) -> None:
        """Nobody is working on the task any more, so hand it out again."""
        if self._is_recheck(task):
            self._rechecks.give_back(task)
        elif task.design in self._standbys:
            self.set_aside(task)
        elif self._end_screen(task):
            if self._most_standbys:  # Its worker may yet save it, so it must keep its place.
                task = replace(task, stands_by=False, is_firm=True)
            (self._late if task.design in self._handed_back else self._waiting).appendleft(task)

    def want(self, task: Task) -> None:
        """Hand out a task that the search would not ask for by itself, unless it is saved."""
        if self._is_recheck(task):
            self._rechecks.request_again(task)
        elif all(task.design != each.design for each in self._unfinished()):
            self._wanted.append(task)
            self.proposer.claim(task.design)

    def recheck(self, key: str, is_own: bool = False) -> None:
        """Re-check a wiring whose screen has been told. It is a user's own if they proposed it."""
        self._rechecks.request_screened(key, is_own)

    def extend(self, budget: int) -> None:
        """Set a new total budget."""
        if budget > self.budget + MOST_STANDBYS:
            self._take_up_again()
        self.budget = self.proposer.budget = budget

    def allow_standbys(self) -> None:
        """The caller will ask for a `place` before it saves the result of a task that stands by."""
        self._has_standbys = True

    def limit_rechecks(self, is_reached: bool) -> None:
        """Say whether the campaign has used up its minutes or core-hours."""
        self._rechecks.limit(is_reached)

    def renew_rechecks(self) -> None:
        """Say that those limits have been raised."""
        self._rechecks.renew()

    def trust(self) -> Trust:
        """How the front has moved of late, and which families were tried."""
        if not self._is_repriced:
            self._reprice()
        untried, waiting = self.proposer.untried(), self._passed_over.promising(self._front())
        if len(waiting) > untried.put_off:
            listed = by_family(waiting)[:FAMILIES_LISTED]
            families = [*dict.fromkeys([*untried.families, *(row.family for row in listed)])]
            untried = replace(untried, families=families, put_off=len(waiting), unscored=listed)
        trust = self._trust.trust(untried.families, self._rechecks.shortfall())
        trust = replace(trust, too_slow=untried.put_off, unscored=untried.unscored)
        trust = replace(trust, unchecked=self._rechecks.unchecked)
        if self.stopped_because == "exhausted":
            trust = with_nothing_left(trust)
        beaten = [Beaten(task.known_as or "", design) for design, task in self._beaten.items()]
        return replace(trust, beaten=beaten, trying=untried.trying)

    @property
    def rechecks_pending(self) -> int:
        """Re-checks that are queued or running."""
        return self._rechecks.pending

    def rechecks_by_offer(self) -> dict[str, Rechecks]:
        """Its queues, for whoever plans apart."""
        return {"": self._rechecks}

    @property
    def stopped_because(self) -> Literal["budget", "exhausted", "stalled"] | None:
        """Why there is nothing left to do, once `ask` has found that to be so."""
        is_complete = self._rechecks.complete and self._are_bounds_checked and not self._open_bounds
        if self._stopgap or self._screens_to_come() or self._standbys or not is_complete:
            return None
        if self.spent >= self.budget:
            return "budget"
        return "exhausted" if self.proposer.exhausted else "stalled"

    @property
    def message(self) -> str | None:
        """Why the front is empty, if the search has ended with no wiring or has long found none."""
        if self._ledger or not (self.stopped_because or self._fruitless >= _FRUITLESS_TO_TELL):
            return None
        if not self._refusals and self.spent >= self.budget:
            return "the budget, minutes or core-hours ran out before any wiring was scored"
        refusals = self._refusals or self.proposer.dead_ends
        limits = [limit for limit, _ in refusals.most_common() if limit != "ports"] or ["ports"]
        usual = f". Most often, {problem}" if (problem := self._problems.get(limits[0])) else ""
        broken = ", ".join(limits)
        return f"no wiring that the search has tried can be built; they broke: {broken}{usual}"

    def review(self) -> None:
        """Queue the front's orders, the screens of open bounds, and re-checks, if any are due."""
        to_come, self._has_news = self._screens_to_come(), False
        if not self._stopgap and self._passes.is_due(to_come, self.budget, self._rechecks.ordering):
            self._order_the_front(is_last=not to_come)
            self._passes.made(self._rechecks.ordering)
            to_come = self._screens_to_come()
        if self._open_bounds.is_due(is_last=not to_come):
            for bound in self._open_bounds.next_wave(self._front()):
                self._rechecks.request(Task.recheck("screen", bound))
                if bound.key in self._ledger.screens or bound.key in self._rechecks.abandoned:
                    self._open_bounds.close(bound.key)
        self._rechecks.review(to_come)

    def _order_the_front(self, is_last: bool) -> None:
        """Order its members until it stands still, and then open the bounds that it lets through.

        A member whose price is a floor may cost more than the wirings that it beat. All that it
        lets through are ordered at once, or its near twins would each take a round. In the end,
        the textbook builds that were given up are judged again too, and so are such proposals if
        the budget has room, now or once it is extended.
        """
        front, ledger = self._front(), self._ledger
        if ledger.has_floors and front is not self._ordered_front:
            self._ordered_front = front
            members = (each.key for each in self._trust.members())
            if new := [
                key for key in members if key not in self._ordered and ledger.lacks_order(key)
            ]:
                self._ordered.update(keys := new + ledger.exposed_floors())
                for key in keys:
                    self._rechecks.request_order(key)
        if self._are_bounds_checked:
            return
        self._open(ledger.unbeaten_bounds(front))
        if is_last and not self._rechecks.ordering:
            self._are_bounds_checked = True
            rivals = rivals_of(front)
            for task in [each for each in self._beaten.values() if each.rivals != rivals]:
                del self._beaten[task.design]
                self._waiting.append(replace(task, rivals=rivals or None))
            unfinished = {task.design for task in self._unfinished()}
            self._wanted += (
                Task(
                    "screen", each.genome, rivals=rivals, allowance_s=each.allowance_s, is_firm=True
                )
                for each in self._passed_over.promising(front)
                if each.genome not in unfinished
            )

    def _open(self, bounds: list[Result]) -> None:
        """A floor is ordered before it is screened, as it is likely to rise and be beaten again."""
        for bound in (each for each in bounds if each.key not in self._open_bounds):
            if self._ledger.lacks_order(bound.key):
                self._rechecks.request_order(bound.key)
            if not self._rechecks.is_ordering(bound.key):
                self._open_bounds.add(bound)

    def _front(self) -> Points:
        """The front of the screens, at the costs of the orders so far."""
        if not self._is_front_repriced:
            self._reprice()
        return self._trust.front()

    def _note_order(self, key: str) -> None:
        """A dearer wiring that was beaten at its price stays beaten, and lets no other through."""
        if not (rise := self._ledger.rise(key)):
            return
        self._is_repriced = False
        if rise < 0 or key in map(attrgetter("key"), self._trust.members()):
            self._is_front_repriced = self._are_bounds_checked = False

    def _reprice(self) -> None:
        """It takes time in proportion to the whole log."""
        self._is_repriced = self._is_front_repriced = True
        self._trust.reprice(self._ledger)

    def _is_recheck(self, task: Task) -> bool:
        """The screen of a saved bound counts as one, as it takes none of the budget."""
        return self._rechecks.owns(task) and self._screening.get(task.design) != task

    def _is_saved(self, task: Task) -> bool:
        return (key := self._ledger.key_of(task.design)) is not None and self._ends(task, key)

    def _ends(self, task: Task, saved_key: str) -> bool:
        """A bound will do only for a screen that has rivals."""
        return task.rivals is not None or saved_key in self._ledger.screens

    def _unfinished(self) -> list[Task]:
        return [*self._screening.values(), *self._waiting, *self._late, *self._wanted]

    def _end_screen(self, task: Task) -> bool:
        """False if the task was not in flight."""
        for designs in self._standbys, self._firm:
            if designs:
                designs.discard(task.design)
        return self._screening.pop(task.design, None) is not None

    def _most_in_flight(self, spent: int) -> int:
        return self._max_in_flight or most_in_flight(spent, self.budget)

    def _room(self, spent: int, kept: int = 0) -> int:
        """For screens with places. A late build keeps its place in the budget."""
        return min(self._most_in_flight(spent), self.budget - spent - len(self._late) - kept)

    def _free_places(self) -> int:
        placed = len(self._screening) - len(self._standbys)
        return self.budget - self.spent - len(self._late) - placed

    def _next_screen(self) -> Task | None:
        """Places that come free are left to the standbys that are out, as those are further on."""
        self._recall()
        if (free := self._free_places()) > 0:
            if task := self._next_waiting() or self._next_wanted():
                return task
            if free > len(self._standbys):
                return self._next_proposal()
        if not self._lacks_standbys(free) or not (task := self._next_proposal(stands_by=True)):
            return None
        self._standbys.add(task.design)
        return task

    def _lacks_standbys(self, free: int) -> bool:
        """There should be one for each free place, likely failure and straggler."""
        places = self.budget - self.spent - len(self._late) - len(self._firm)
        stragglers = min(self._most_standbys, 2 * places + 4)
        wanted = free + places // 4 + stragglers
        return places > 0 and stragglers > 0 and len(self._standbys) < wanted

    def _recall(self) -> None:
        """Return to the last few promising wirings that were put off, so that it can settle."""
        if self.spent >= self._recall_due and self.spent >= RECALLS_FROM * self.budget:
            self._recall_due = self.spent + 1 + self.budget // _RECALLS
            for genome, allowance_s in self.proposer.recall(self.budget - self.spent):
                task = Task("screen", genome, rivals=self._current_rivals())
                self._wanted.append(replace(task, allowance_s=allowance_s, is_firm=True))

    def _is_promising(self, best: BestCase) -> bool:
        point = as_points([(best.cost, best.step_time_s, -best.resilience)])
        return not reaches(self._front(), slackened(point, MATCH)).any()

    def _take_up_again(self) -> None:
        self._wanted += self._set_aside
        self._set_aside = []

    @property
    def _most_standbys(self) -> int:
        return min(MOST_STANDBYS, self.budget // BUDGET_A_STANDBY) * self._has_standbys

    def _next_stopgap(self, stopgap: Stopgap) -> Task | None:
        """Any textbook build may turn out to be still unscreened, so each keeps its place.

        New results come after the log, so the room opens as that is told, and lasts until then.
        """
        room = self._room(max(self.spent, stopgap.spent), kept=len(self._waiting))
        told = min(1, (self.spent + 1) / (stopgap.spent + 1))
        task = stopgap.next_screen() if len(self._screening) < room * (1 + 3 * told) / 4 else None
        return task and self._start_screen(task)

    def _screens_to_come(self) -> int:
        out = len(self._screening) + len(self._late) + len(self._waiting)
        if self.spent >= self.budget:
            return out - len(self._standbys)
        if self.proposer.is_dry and not (self._waiting or self._wanted or self._set_aside):
            return out
        return self.budget - self.spent

    def _next_owed(self) -> Task | None:
        """The first tasks go on past the budget, but for the search's own if it was too small."""
        while self._waiting and self.spent >= self.budget:
            task = self._waiting.popleft()
            if _is_optional(task) and self.budget < self._first_tasks:
                self._wanted.append(task)
            elif self._start_screen(task):
                return task
        return None

    def _next_late(self) -> Task | None:
        while self._late and (
            self.spent + len(self._late) >= LATE_SHARE * self.budget or self.proposer.is_dry
        ):
            late = replace(self._late.popleft(), rivals=self._current_rivals(), allowance_s=None)
            if task := self._start_screen(late):
                return task
        return None

    def _start_screen(self, task: Task) -> Task | None:
        """The task, now in flight, unless its design has been screened meanwhile."""
        if self._is_saved(task):
            return None
        if not task.is_replaceable:
            self._firm.add(task.design)
        return self._screening.setdefault(task.design, task)

    def _next_waiting(self) -> Task | None:
        while self._waiting:
            if task := self._start_screen(self._waiting.popleft()):
                return task
        return None

    def _next_wanted(self) -> Task | None:
        while self._wanted:
            if task := self._start_screen(self._wanted.popleft()):
                return task
        return None

    def _next_proposal(self, stands_by: bool = False) -> Task | None:
        if not (proposal := self.proposer.propose()):
            if stands_by or not (self._set_aside and self.proposer.is_dry):
                return None
            self._take_up_again()
            return self._next_wanted()
        (genome, allowance_s), rivals = proposal, self._current_rivals()
        task = Task("screen", genome, rivals=rivals, allowance_s=allowance_s, stands_by=stands_by)
        return self._screening.setdefault(genome, task)

    def _current_rivals(self) -> Rivals | None:
        """None while there is no front, since only the first wirings may be handed back then."""
        if len(self._ledger.screens) >= self._rivals_due or not self._rivals:
            self._rivals = rivals_of(self._front())
            self._rivals_due = len(self._ledger.screens) * 51 // 50 + 8
        return self._rivals or None

    def _note_known(self, task: Task, key: str) -> None:
        """A textbook design is re-checked even if its wiring was first saved by another name."""
        if task.known_as:
            self._rechecks.name_build(task.known_as, key)


def most_in_flight(spent: int, budget: int) -> int:
    """Screens that are out at once are bred without each other's scores, so they stay a minority.

    The first have no rivals, and so are dear. Those that follow are mostly listed or drawn.
    """
    first = min(
        max(min(budget // 200, _FIRST_IN_FLIGHT), 6 * spent), budget // 25, _EARLY_IN_FLIGHT
    )
    return max(LEAST_IN_FLIGHT, first, min(spent // 2, budget // 5))


def _is_optional(task: Task) -> bool:
    """Whether it is neither a user's wiring nor a textbook build."""
    return task.source == "search" and not task.known_as


def _textbook_tasks(campaign: Campaign) -> list[Task]:
    """One task for each distinct build.

    Each family's leanest build at each bandwidth and oversubscription comes before any second one.
    """
    if not campaign.search.start_from_known:
        return []
    builds: dict[Genome, Build] = {}
    for build in textbook_builds(campaign):
        builds.setdefault(build.genome, build)
    gpus = campaign.cluster.gpus
    turns: Counter[tuple[str, int, int]] = Counter()
    order: dict[Genome, tuple[int, int]] = {}
    for build in sorted(builds.values(), key=lambda b: sum(tier_sizes(b.genome.tiers, gpus))):
        kind = build.family, build.gpu_gbps, build.oversubscription
        turns[kind] += 1
        order[build.genome] = turns[kind], build.oversubscription
    return [
        Task("screen", genome, "textbook", builds[genome].family, rivals=NO_FRONT)
        for genome in sorted(order, key=order.__getitem__)
    ]
