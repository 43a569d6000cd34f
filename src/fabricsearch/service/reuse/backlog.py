"""Which of an earlier campaign's results a breeder leases out next. It has no clock."""

from collections import deque
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from fabricsearch.service.log.records import Inheritance
from fabricsearch.service.reuse.own import own_left_out
from fabricsearch.simulate.result import RECHECKS, SCREENS, Result, Stage

MOST_OUT = 2048
"""Each costs the service as much as a screen does, and a worker far less."""
_TURNS = 3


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
        self._met: set[str] = set()
        """Those of the named wirings that the earlier log has shown so far."""
        self._left_out: dict[str, str] = {}
        """Why each of users' own is, by its key."""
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

    def begin(self, own: Iterable[tuple[Stage, str]], names: dict[str, str]) -> None:
        """Begin a log. Of its results from other sources, `own` are users' own."""
        self._is_reading = True
        self._own.update(own)
        self._names = names | self._names

    def add(self, results: Iterable[Result], is_whole: bool | None) -> None:
        """Take in the next part of the earlier log."""
        for result in results:
            if (identity := (result.stage, result.key)) in self._seen:
                self._seen_twice += 1
                continue
            if len(self._links) > 1:
                self._seen.add(identity)
            is_own = result.is_own or identity in self._own
            if result.key in self._names:
                self._met.add(result.key)
            source = "user" if is_own else "reused"
            carried = replace(result, source=source, challenger=False, position=0)
            if result.outcome != "scored":
                self.refused(carried, "it had no score")
            elif is_own or self._links[0].with_textbook or not is_textbook(result):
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
        for stage in SCREENS if saved.stage == "screen" else (saved.stage,):
            if (identity := (stage, saved.key)) in self._out:
                self._out.remove(identity)
                self._reused += 1

    def refused(self, result: Result, problem: str) -> None:
        self._out.discard((result.stage, result.key))
        is_screened = result.outcome == "scored" and result.key in self._saved["screen"]
        if result.source == "user" and not is_screened:
            self._left_out.setdefault(result.key, problem)

    def lost(self, result: Result) -> None:
        if (result.stage, result.key) in self._out:
            self._out.remove((result.stage, result.key))
            self._waiting[_turn_of(result)].appendleft(result)

    def outcome(self, seeds: Container[str | None] = ()) -> str | None:
        """For the status, once it is done. None if no result was inherited.

        `seeds` are the keys of users' wirings that the search will score afresh.
        """
        saved, reused = self._inheritance.saved_in_all - self._seen_twice, self._reused
        if not saved:
            return None
        why_unmet = "the earlier campaign had no result for it"
        unmet = {key: why_unmet for key in self._names if key not in self._met and key not in seeds}
        own = own_left_out(self._left_out | unmet, self._names)
        if reused >= saved:
            return f"All {reused:,} results of the earlier campaign are reused." + own
        why = "The others had failed, no longer fit, or could now score differently."
        if not self._is_whole:
            why = "It was archived, deleted or damaged before the others were."
        return f"{reused:,} of the earlier campaign's {saved:,} results are reused. {why}" + own

    def _is_empty(self) -> bool:
        return not (self._out or any(self._waiting))
