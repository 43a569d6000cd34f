"""The record of one evaluation. Servers import this, so it loads no kernel."""

from typing import Literal

from msgspec import Struct

from fabricsearch.fabric.design import Design

Stage = Literal["screen", "fine"]
STAGES: tuple[Stage, ...] = ("screen", "fine")

Scores = tuple[float, float, float]
"""A cost, a step time and a resilience."""


class Rivals(Struct, frozen=True, gc=False):
    """On what terms a search's screen may be given up. It is true if it has any scores."""

    scores: tuple[Scores, ...] = ()
    """The search has no use for a wiring that one of them beats."""
    most_s: float | None = None
    """A wiring that promises more work is handed back. Beyond 16,384 GPUs, this is scaled up."""

    def __bool__(self) -> bool:
        return bool(self.scores)


NO_FRONT = Rivals(most_s=10.0)
"""For the first wirings of a search. One that is handed back comes again once there is a front."""

# Raise these with any change to the genome, the key or a score's last bit.
SIMULATOR: dict[Stage, str] = {"screen": "screen-4", "fine": "fine-4"}


class WorkloadScore(Struct, frozen=True, gc=False):
    """One workload's step times. `failure_s` is under the worst failure that cuts no GPU off.

    It is None if every failure does.
    """

    packed_s: float
    scattered_s: float | None
    failure_s: float | None


class Result(Struct, frozen=True, kw_only=True, gc=False):
    """A scored wiring, or a failed one, which has a `reason` and no scores.

    During an upgrade, older servers save these and older clients archive them. Both would drop a
    field that they do not know.
    """

    key: str
    stage: Stage
    simulator: str
    position: int = 0
    """The store's revision when it was saved; 0 if it has not been."""
    outcome: Literal["scored", "failed"] = "scored"
    reason: str | None = None
    step_time_s: float | None = None
    step_time_error_s: float | None = None
    """Standard error from hash seeds and short cuts, for the fine stage."""
    resilience: float | None = None
    cost: int | float | None = None
    failure_slowdown: float | None = None
    gpus_cut_off: int | None = None
    workloads: dict[str, WorkloadScore] = {}
    switches: int | None = None
    links: int | None = None
    watts: int | float | None = None
    known_as: str | None = None
    """The textbook family, if it is one of that family's builds."""
    source: Literal["search", "textbook", "user", "reused"] = "search"
    design: Design
    needs: bytes = b""
    """What the wiring needs from a catalogue, packed, to price it again.

    It also holds its lifelines, and the error of its step with a switch down.
    """
