"""Which of an earlier campaign's results a breeder leases out next. It has no clock."""

from collections import deque
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from fabricsearch.service.log.records import Inheritance
from fabricsearch.service.server.reuse.own import own_left_out
from fabricsearch.simulate.result import RECHECKS, SCREENS, Result, Stage

MOST_OUT = 2048
"""Each costs the service as much as a screen does, and a worker far less."""
_TURNS = 3
_CUT_SHORT = "It was archived, deleted or damaged before the others were."
_UNPRICED = "that no worker could price."


def is_cut_short(outcome: str | None) -> bool:
    """Tell whether a status's `reuse` says that some earlier results were lost for good."""
    return _CUT_SHORT in (outcome or "")


def is_whole(outcome: str | None) -> bool:
    """Tell whether it says that every earlier result was either reused or refused."""
    return not is_cut_short(outcome) and _UNPRICED not in (outcome or "")


def is_textbook(result: Result) -> bool:
    """Its source alone does not say, since reuse replaces that."""
    return result.source == "textbook" or result.known_as is not None


def _turn_of(result: Result) -> int:
    """A key's first bound or screen, then a screen that follows its bound, and then re-checks."""
    return 2 if result.stage in RECHECKS else int(result.after_bound)


class Backlog:
    """A result is out from its lease until it is in the new log, or has been refused.

    If there are several earlier logs, each is begun once the last one's results are all in.
    A successor goes through them all again, and leaves out those that are saved.
    """

    def __init__(self, inheritance: Inheritance, saved: Mapping[Stage, Container[str]]) -> None:
        self._inheritance = inheritance
        self._links = deque(inheritance.links)
        """Those whose logs have yet to be read to their ends."""
        self._is_reading = True
        self._seen: set[tuple[Stage, str]] = set()
        """In all logs but the last."""
        self._seen_twice = 0
        self._own: set[tuple[Stage, str]] = set()
        self._names: dict[str, str] = {}
        self._unmet: dict[str, str] = {}
        """The named wirings of which nothing is saved here so far, and why not."""
        self._left_out: dict[str, str] = {}
        """Why each of users' own is, by its key."""
        self._unpriced: list[tuple[Result, str]] = []
        self._saved = saved
        self._waiting: list[deque[Result]] = [deque() for _ in range(_TURNS)]
        self._out: set[tuple[Stage, str]] = set()
        self._turn = 0
        """That of the results which are out."""
        self._reused = 0
        self._is_whole = True
        """Whether the earlier logs could be read to their ends."""

    @property
    def wants_more(self) -> bool:
        if self._is_reading:
            return len(self._waiting[0]) < 2 * MOST_OUT
        return bool(self._links) and self._is_empty()

    @property
    def is_done(self) -> bool:
        return not self._links and self._is_empty()

    @property
    def named(self) -> Iterable[str]:
        return self._names.keys()

    def begin(self, own: Iterable[tuple[Stage, str]], names: dict[str, str]) -> None:
        """Begin a log. Of its results from other sources, `own` are users' own."""
        self._is_reading = True
        self._own.update(own)
        for key in names:
            if key not in self._names and not any(key in keys for keys in self._saved.values()):
                self._unmet[key] = "the earlier campaign had no result for it"
        self._names = names | self._names

    def add(self, results: Iterable[Result], is_whole: bool | None) -> None:
        """Take in the next part of the earlier log. Its orders are of its own quote alone."""
        left_out = ("order",) if self._links[0].with_bounds else ("order", "bound")
        for result in (each for each in results if each.stage not in left_out):
            if (identity := (result.stage, result.key)) in self._seen:
                self._seen_twice += 1
                continue
            if len(self._links) > 1:
                self._seen.add(identity)
            is_own = result.is_own or identity in self._own
            source = "user" if is_own else "reused"
            carried = replace(result, source=source, challenger=False, position=0)
            if result.outcome != "scored":
                self.refused(carried, "it had no score")
            elif (
                self._is_a_users(carried) or self._links[0].with_textbook or not is_textbook(result)
            ):
                self._waiting[_turn_of(result)].append(carried)
        if is_whole is not None:
            self._is_reading, self._is_whole = False, self._is_whole and is_whole
            self._links.popleft()

    def take(self) -> Result | None:
        """The next to price again. A key's results are saved in the order that they had."""
        if not self._out:
            turns = (turn for turn, waiting in enumerate(self._waiting) if waiting)
            self._turn = 0 if self._is_reading else next(turns, 0)
        waiting = self._waiting[self._turn]
        while waiting and len(self._out) < MOST_OUT:
            result = waiting.popleft()
            stages = SCREENS if result.stage == "bound" else (result.stage,)
            if not any(result.key in self._saved[stage] for stage in stages):
                self._out.add((result.stage, result.key))
                return result
            self._reused += 1
        return None

    def tell(self, saved: Result) -> None:
        """Take in a result of the new log. No bound is saved once its screen is."""
        self._unmet.pop(saved.key, None)
        for stage in SCREENS if saved.stage == "screen" else (saved.stage,):
            if (identity := (stage, saved.key)) in self._out:
                self._out.remove(identity)
                self._reused += 1

    def refused(self, result: Result, problem: str) -> None:
        self._out.discard((result.stage, result.key))
        is_screened = result.outcome == "scored" and result.key in self._saved["screen"]
        if result.key in self._unmet:
            self._unmet[result.key] = problem
        if self._is_a_users(result) and result.stage != "bound" and not is_screened:
            self._left_out.setdefault(result.key, problem)

    def unpriced(self, result: Result, problem: str) -> None:
        """No worker could price it. An extension has it scored afresh."""
        if (result.stage, result.key) in self._out:
            self._out.remove((result.stage, result.key))
            self._unpriced.append((result, problem))

    def lost(self, result: Result) -> None:
        if (result.stage, result.key) in self._out:
            self._out.remove((result.stage, result.key))
            self._waiting[_turn_of(result)].appendleft(result)

    def outcome(self, seeds: Container[str | None] = ()) -> str | None:
        """For the status, once it is done. None if no result was inherited.

        `seeds` are the keys of users' wirings that the search will score afresh.
        """
        own = {
            result.key: problem
            for result, problem in self._unpriced
            if self._is_a_users(result) and result.key not in self._saved["screen"]
        }
        return self._outcome(seeds, own, len(self._unpriced))

    def outcome_in_full(self, seeds: Container[str | None]) -> str | None:
        """The same, for when the unpriced ones have been scored. None if there are none."""
        return self._outcome(seeds, {}, 0) if self._unpriced else None

    def _outcome(
        self, seeds: Container[str | None], unpriced_own: dict[str, str], owed: int
    ) -> str | None:
        saved = self._inheritance.saved_in_all - self._seen_twice
        reused = self._reused + len(self._unpriced) - owed
        if not saved:
            return None
        told = self._left_out.keys() | {result.key for result, _ in self._unpriced}
        unmet = {key: why for key, why in self._unmet.items() if not (key in seeds or key in told)}
        own = own_left_out(self._left_out | unpriced_own | unmet, self._names)
        if reused >= saved:
            return f"All {reused:,} results of the earlier campaign are reused." + own
        why = "The others had failed, no longer fit, or could now score differently."
        if not self._is_whole:
            why = _CUT_SHORT
        if owed:
            others = f" {why}" if reused + owed < saved else ""
            why = f"An extension tries again the {owed:,} {_UNPRICED}{others}"
        return f"{reused:,} of the earlier campaign's {saved:,} results are reused. {why}" + own

    def _is_a_users(self, result: Result) -> bool:
        """A name makes it so at every stage, whoever asked for that one."""
        return result.source == "user" or result.key in self._names

    def _is_empty(self) -> bool:
        return not (self._out or any(self._waiting))
