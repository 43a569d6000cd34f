"""The record of how far a front can be trusted. Clients import it, so it loads no numpy."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from fabricsearch.fabric.design import Design
from fabricsearch.search.task import Task
from fabricsearch.simulate.result import Result, Stage

Verdict = Literal["settled", "moving", "too_short"]
_FAMILIES_NAMED = 3
UNCHECKED = "The re-checks did not finish, so extend the campaign before you order."
NOISY = (
    "The search has stopped finding, but noise in the fine scores may have kept good wirings off"
    " the front. A longer search will not help. A settled pick does not rest on those scores."
)


class Family(Struct, frozen=True):
    """How often a structural family was screened, and how many of it are on the screen's front."""

    name: str
    tried: int
    on_front: int


class Beaten(Struct, frozen=True):
    """A textbook build that is very dear to screen, and that a saved wiring is proved to beat."""

    known_as: str
    design: Design


class LeftOut(Struct, frozen=True):
    """A wiring that no worker could score. Nothing is saved for it, so the front may lack it."""

    stage: Stage
    design: Design
    source: Literal["search", "textbook", "user", "reused"]
    known_as: str | None
    key: str | None
    problem: str
    overruns: int = 0
    """How many of its tries have used up their processor time. The next gets more."""

    @classmethod
    def of(cls, task: Task | Result, problem: str, overruns: int = 0) -> "LeftOut":
        return cls(task.stage, task.design, task.source, task.known_as, task.key, problem, overruns)

    def task(self) -> Task:
        stage: Stage = "screen" if self.stage == "bound" else self.stage
        return Task(stage, self.design, self.source, self.known_as, self.key)


def left_out_note(left_out: Sequence[LeftOut]) -> str | None:
    """What a status says of them."""
    if not left_out:
        return None
    first = left_out[0]
    name = " ".join(filter(None, [first.known_as, first.key and first.key[:8]])) or "one"
    return (
        f"the front may be incomplete: no worker could score {len(left_out):,} of its wirings"
        f" (the {first.stage} stage of {name} {first.problem}). The status's `search.left_out`"
        " has their designs. If the campaign can still be extended, that tries them again"
    )


def unchecked_note(unchecked: int) -> str | None:
    """What a status says if a limit has ended the re-checks."""
    if not unchecked:
        return None
    return (
        f"a limit ended the re-checks, short of at least {unchecked:,} of the wirings that could"
        " improve the front or the pick. An extension carries on with them"
    )


class Unscored(Struct, frozen=True, kw_only=True):
    """A family's wirings that were put off as too slow, with the best case of the cheapest."""

    family: str
    known_as: str | None = None
    """Set for a textbook build, which has a row to itself."""
    wirings: int = 1
    design: Design
    cost: float
    step_time_s: float
    resilience: float
    matched: bool = False
    """Whether the front matches each one's best case. Only 0.3.0 and earlier list such."""


class Missing(Struct, frozen=True, kw_only=True):
    """How much of the best possible front is likely to have no match on this one."""

    share: tuple[float, float]
    """The least and the most. The truth lies between them about nine times of ten."""
    is_noise: bool
    """Whether only the noise of fine scores keeps it from settling, which no search removes."""
    pick_gain: float
    """The share that the second half took off the training cost of a pick without filters."""
    pick_may_change: bool
    """Whether searching on could well take 0.5% more off that."""

    @classmethod
    def worst(cls, fronts: Sequence["Missing"]) -> "Missing | None":
        """The most of each field, over the fronts of several offers."""
        names = cls.__struct_fields__ if fronts else ()
        most = {name: max((getattr(each, name) for each in fronts), key=_end) for name in names}
        return cls(**most) if most else None

    def sentences(self) -> str:
        """It is silent about a range that says nothing."""
        pick = "could change the pick"
        if not self.pick_may_change:
            pick = "is unlikely to save 0.5% on a pick without filters"
        if self.share[1] >= 1:
            return f"Searching on {pick}."
        least, most = (f"{share:.1%}" for share in self.share)
        return f"The front may lack {least} to {most} of the best wirings. Searching on {pick}."


def _end(value: float | tuple[float, float]) -> float:
    return value[1] if isinstance(value, tuple) else value


class Trust(Struct, frozen=True, kw_only=True):
    """How the screen's front has moved, and whether it and the fine front have settled."""

    evaluations: int
    front_size: int
    new_members: int
    """Members that were found in the last quarter."""
    matched_share: float
    """The share of today's front that the front of the first three quarters already matched."""
    closely_matched_share: float
    """The same within 0.1% of step time, rather than 0.5%."""
    verdict: Verdict
    missing: Missing | None = None
    """It is of the screen's front until the re-checks have ended. None if the space is
    exhausted, and up to 0.7.0."""
    open_families: list[str] = []
    """Those whose late finds make it `moving`, the one with most first, then the untried ones."""
    families: list[Family]
    """Those with the most members on the front first."""
    beaten: list[Beaten] = []
    left_out: list[LeftOut] = []
    """With any, the verdict is not `settled`."""
    too_slow: int = 0
    """Wirings that were put off, and might extend the front. With any, it is not `settled`."""
    unscored: list[Unscored] = []
    """The families with the fastest best cases among them."""
    trying: dict[str, int] = {}
    """The latest proposals, counted by how they were made."""
    unchecked: int = 0
    """Wirings that a limit has left without their re-checks. With any, it is not `settled`."""

    @property
    def needs_more_search(self) -> bool:
        """Whether it has not settled, and nothing but more evaluations is lacking."""
        return self.verdict != "settled" and not (self.left_out or self.unchecked or self.is_noisy)

    @property
    def is_noisy(self) -> bool:
        """Whether the search has done its part, and only noise keeps the front from the aims."""
        return self.verdict == "moving" and bool(self.missing and self.missing.is_noise)

    def advice(self) -> str:
        """The verdict as a sentence."""
        if self.left_out:
            count = len(self.left_out)
            return f"No worker could score {count:,} of the wirings, so the front may lack them."
        if self.unchecked:
            return UNCHECKED
        if self.is_noisy:
            return NOISY
        moved = f"The last quarter of the search improved {1 - self.matched_share:.1%} of the front"
        named = "; ".join(self.open_families[:_FAMILIES_NAMED])
        if others := self.open_families[_FAMILIES_NAMED:]:
            named += f"; and {len(others)} more"
        still_open = f" Families still open: {named}." * bool(named)
        return {
            "settled": f"{moved}: it has settled. That cannot rule out a family that the search "
            "never came near, so try another seed before a large order.",
            "moving": f"{moved}, and it has not been still for long enough, so search longer."
            + still_open,
            "too_short": f"{moved}, but {self.evaluations:,} evaluations are too few to tell."
            + still_open,
        }[self.verdict]
