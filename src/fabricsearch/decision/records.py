"""The records that users read: a campaign's front, its status and their proposals."""

from collections import Counter
from typing import Literal

from msgspec import Struct

from fabricsearch.fabric.genome import Genome
from fabricsearch.prose.document import Section
from fabricsearch.prose.shown import Shown
from fabricsearch.search.evidence import Trust
from fabricsearch.simulate.result import Result, Stage

State = Literal["queued", "running", "done", "cancelled", "failed"]
FUTURE_MARK = "-"
"""A future's ID is that of its campaign, then this, and then digits of its own."""


class Front(Shown, frozen=True, kw_only=True):
    """The non-dominated scored results of one stage with position <= `upto`.

    Each has the figures of its order, if that is in the prefix. None has a failed order there.
    """

    campaign: str
    stage: Stage
    simulator: str
    upto: int
    cursor: str | None = None
    """Names that prefix. None if a release before 0.6.0 archived it."""
    after: int = 0
    """Members that were saved up to this position are left out."""
    saved: int
    """That stage's results in the prefix, failed ones included."""
    failed: int = 0
    members: list[Result]

    def sections(self) -> list[Section]:
        from fabricsearch.decision.point import table_of  # It imports this module.

        title = f"The {self.stage} front of {self.campaign}, up to position {self.upto}"
        return [
            Section(title, [f"{len(self.members):,} of {self.saved:,}."], table_of(self.members))
        ]


class Proposal(Struct, frozen=True):
    """A user has had this wiring scored under this name, which may be empty."""

    key: str
    name: str
    scored_at: float
    """When that was last done, in Unix time by one server's clock."""
    counts_checked: bool | None = None
    """Whether its cable list had the counts that the user expected. None if no list was sent."""
    searched: bool = False
    """Whether the search has built the wiring too, though a result has it as a list."""
    genome: Genome | None = None
    """From which the search built it, if no result of the search's own may have that."""


class Standing(Struct, frozen=True, kw_only=True):
    """Whether a question's pick is settled, or what it waits for."""

    settled: bool
    stage: Stage | None = None
    """That at which wirings are still to be scored."""
    left: int = 0
    """How many those are. Their scores may call for more."""
    scored: int = 0
    """By this request so far."""
    gap: float = 0
    """The most that a re-check has taken off the step of a wiring near the best, as a share."""
    beyond: int = 0
    """The unscored wirings that would win by that. In a settled question none is likely to."""
    upto: int = 0
    """The position of the newest result that it takes into account."""
    problem: str | None = None
    """Why what is left cannot be scored now."""
    needs_copy: bool = False
    """Whether wirings must be priced again, with other parts, under the filter on the order."""
    campaign: str | None = None
    """The capped copy in which that has been done. This standing and the pick are then its own."""


class Status(Shown, frozen=True, kw_only=True):
    """How far a campaign has got."""

    id: str
    name: str
    team: str
    state: State
    stopped_because: str | None = None
    """`budget`, `minutes`, `core_hours`, `exhausted` or `stalled` once it is done, or `upgrade` if
    that has made it fail."""
    message: str | None = None
    """Why it is waiting, or why its front is empty."""
    reuse: str | None = None
    """What it took over from an earlier campaign, or why it took no score."""
    reusing: int = 0
    """How many results of that campaign it prices again, until that first phase is over."""
    budget: int
    spent: int = 0
    """Keys whose first bound or screen counts toward the budget: not reused ones, nor users'."""
    wirings: int = 0
    """All keys that have a bound or a screen. Releases up to 0.5.0 had only screens, and gave 0."""
    saved: dict[Stage, int]
    """Of the stages `screen` and `fine`, as `failed` is."""
    also_saved: dict[Stage, int] = {}
    """Of the other stages."""
    failed: int = 0
    duplicates: int = 0
    """Proposals that led to a known key."""
    repeated: int = 0
    """Computations done again after a fault."""
    disagreements: int = 0
    """Repeats whose scores differed from the saved ones. Any at all means a faulty worker."""
    rechecks_pending: int = 0
    screens_per_s: float | None = None
    """Over the last ten seconds or so, while it is running."""
    rechecks_per_s: float | None = None
    limit_share: float = 0
    """How much of `max_minutes` or `max_core_hours` a running search has used, from 0 to 1."""
    limit_left_s: float | None = None
    """Until it reaches that limit, at its recent pace."""
    left_s: float | None = None
    """A rough forecast of the time until it is done, re-checks included."""
    core_seconds: dict[str, float] = {}
    """Evaluators' time by stage, with bounds under `screen`, and `unsaved`. Faults lose some."""
    cursor: str | None = None
    """Names the prefix that the counts are of."""
    archived: bool = False
    final_position: int | None = None
    submitted_at: float = 0
    """Unix time by one server's clock, which may be wrong."""
    started_at: float | None = None
    finished_at: float | None = None
    idle_s: float = 0
    """How long it lay ended before it was extended."""
    ran_s: float = 0
    """How long servers have run its search, whatever their clocks say. 0 up to release 0.6.0."""
    search: Trust | None = None
    """How the front has moved of late, and which families were tried."""

    def sections(self) -> list[Section]:
        saved = ", ".join(f"{count:,} {stage}" for stage, count in self.all_saved.items() if count)
        sentences = [f"{self.spent:,} of {self.budget:,} spent. Saved: {saved or 'nothing'}."]
        sentences += [f"The search's verdict is {self.search.verdict}."] if self.search else []
        title = f"{self.name} ({self.id}): {self.state}"
        return [Section(title, [*sentences, *filter(None, [self.message])])]

    @property
    def all_saved(self) -> Counter[Stage]:
        """The results of every stage."""
        return Counter(self.saved | self.also_saved)

    @property
    def is_a_future(self) -> bool:
        """Whether a what-if made it for another campaign."""
        return FUTURE_MARK in self.id

    @property
    def active(self) -> bool:
        """Whether it has yet to end."""
        return self.state in ("queued", "running")
