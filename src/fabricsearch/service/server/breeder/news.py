"""What passes between a breeder and its copies. Servers and agents only pass it on."""

from typing import Annotated, Literal

import msgspec
import zstandard
from msgspec import Meta, Struct

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.search.share import Share
from fabricsearch.search.surrogate import Example, Lesson
from fabricsearch.search.tried import Tried
from fabricsearch.simulate.result import BestCase, Result, Stage

Ending = tuple[Design, str, float, BestCase | None]
"""The arguments of `Proposer.ended`."""
MOST_FAMILIES = 100
_Name = Annotated[str, Meta(max_length=200)]
"""What a worker says goes into the breeder's notes, which must fit in a commit."""
_ENCODE = msgspec.msgpack.Encoder().encode


class Saved(Struct, frozen=True, array_like=True, gc=False):
    """As much of a bound or a screen as a proposer reads."""

    key: str
    stage: Stage
    design: Genome
    source: Literal["search", "textbook", "user", "reused"]
    after_bound: bool
    scores: tuple[int | float | None, float | None, float | None]

    @classmethod
    def of(cls, result: Result, genome: Genome) -> "Saved":
        scores = result.cost, result.step_time_s, result.resilience
        return cls(result.key, result.stage, genome, result.source, result.after_bound, scores)

    def result(self) -> Result:
        """With the defaults for all else. A failed one is known by its lack of scores."""
        cost, step_time_s, resilience = self.scores
        return Result(
            key=self.key,
            stage=self.stage,
            simulator="",
            design=self.design,
            source=self.source,
            after_bound=self.after_bound,
            cost=cost,
            step_time_s=step_time_s,
            resilience=resilience,
        )


class Bulletin(Struct):
    """What every copy hears. It is packed once for them all, and kept for those to come."""

    screens: list[Saved] = []
    marks: list[bytes] = []
    """Of genomes that have been proposed, which nobody need repeat."""
    tries: list[tuple[str, bytes]] = []
    """A copy's name, and what its preselection has counted."""

    def __len__(self) -> int:
        return len(self.screens) + len(self.marks) + len(self.tries)


class Beginning(Struct, frozen=True):
    """What a copy is made from. With no `share`, it is the learner."""

    campaign_json: str
    name: str
    share: Share | None
    """As it was when its seat was added, so that a copy owes what a lost one did."""
    tried: Tried | None = None
    is_added: bool = False
    """Then the first copies have divided the list between them."""


class News(Struct):
    """What has happened since a copy's last order, and what is wanted of it."""

    beginning: Beginning | None = None
    bulletins: list[bytes] = []
    bounds: list[Saved] = []
    endings: list[Ending] = []
    examples: list[Example] = []
    """For the learner, which hears nothing else."""
    lesson: Lesson | None = None
    budget: int = 0
    spent: int = 0
    copies: int = 1
    count: int = 0
    is_urgent: bool = False
    """Whether the breeder has few in stock. The copy then goes on while its reply travels."""
    wants_standing: bool = False
    wants_lesson: bool = False


class Standing(Struct):
    """As in `Untried`, and what the copy has tried."""

    families: Annotated[list[_Name], Meta(max_length=MOST_FAMILIES)] = []
    trying: Annotated[dict[_Name, Annotated[int, Meta(ge=0, le=10**6)]], Meta(max_length=20)] = {}
    tried: Tried | None = None


class Reply(Struct):
    """The answer to `News`."""

    proposals: list[tuple[Genome, Annotated[float, Meta(gt=0, le=1e12)]]] = []
    """Each with its allowance."""
    tries: Annotated[bytes, Meta(max_length=1 << 16)] = b""
    is_dry: bool = False
    exhausted: bool = False
    standing: Standing | None = None
    lesson: Lesson | None = None
    cpu_s: Annotated[float, Meta(ge=0, le=1e6)] = 0


def packed(message: object) -> bytes:
    return zstandard.compress(_ENCODE(message), 1)
