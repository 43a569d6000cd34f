"""The API's own queries, bodies and answers. The client shares them, so they import no server."""

from typing import Annotated, Any

from msgspec import Meta, Struct, field

from fabricsearch.service.log.token_records import Role
from fabricsearch.simulate.result import Result, ScoredStage, Selection, Stage

Position = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Cursor = Position | str
"""The only number that is accepted is 0. Others are parsed so that they get their own message."""
MAX_PROPOSAL_NAME, MAX_FUTURES = 80, 16
Typed = Annotated[str, Meta(max_length=100)]
Label = Annotated[str, Meta(min_length=1, max_length=200)]


class _Input(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Nothing(_Input, frozen=True):
    """The query or body of a route that takes none."""


class SubmitQuery(_Input, frozen=True):
    """How to read a submitted campaign."""

    filename: Annotated[str, Meta(max_length=4096, description="Named in messages.")] = "campaign"
    earlier: Annotated[Label | None, Meta(description="A campaign whose scores to reuse.")] = field(
        name="from", default=None
    )


class StageQuery(_Input, frozen=True):
    """One stage's results."""

    stage: ScoredStage = "fine"


class AnyStageQuery(_Input, frozen=True):
    """The same, where bounds may be asked for. Their front is always empty."""

    stage: Stage = "fine"


class FrontQuery(AnyStageQuery, frozen=True):
    """One stage's front, now or as it was."""

    upto: Annotated[Cursor | None, Meta(description="Default: now.")] = None
    after: Annotated[Cursor, Meta(description="Leave out members up to here.")] = 0


class QuestionQuery(_Input, frozen=True):
    """A GPU price and filters, each a figure such as 60M, as the command line takes it."""

    gpu_price: Annotated[Typed | None, Meta(description="Default: the campaign's own.")] = None
    max_cost: Typed | None = None
    max_step_time_s: Typed | None = None
    min_resilience: Typed | None = None
    max_watts: Typed | None = None
    max_order: Typed | None = None


class DiffQuery(QuestionQuery, frozen=True, kw_only=True):
    """The same, and the campaign to hold this one against."""

    other: Label


class ListQuery(_Input, frozen=True):
    """Whether to list the campaigns' futures and capped copies too."""

    futures: bool = False


class StressQuery(_Input, frozen=True):
    """Whether to try other placements, the other routing and lost links too."""

    stress: bool = False


class PickQuery(_Input, frozen=True):
    """The key of the pick that a page shows."""

    pick: Typed | None = None


class FutureFile(_Input, frozen=True):
    """A campaign for the same cluster, or only the fields that change, as YAML or JSON."""

    text: str
    filename: Annotated[str, Meta(max_length=4096, description="It names the future.")] = "future"


class Futures(_Input, frozen=True):
    """What to hold a pick against. With no files, it is the usual futures."""

    files: Annotated[list[FutureFile], Meta(max_length=MAX_FUTURES)] = []
    evaluations: Annotated[
        int, Meta(ge=0, le=1_000_000, description="Each future's budget is raised to this.")
    ] = 0


class ResultsQuery(_Input, frozen=True):
    """A stretch of the log."""

    stage: Annotated[Selection, Meta(description="Default: screen and fine.")] = None
    after: Annotated[Cursor, Meta(description="Leave out results up to here.")] = 0


class Streamed(Result, frozen=True, kw_only=True):
    """A result, with the cursor of the prefix that ends at its position."""

    cursor: str


class Evaluation(_Input, frozen=True):
    """A design to score: a textbook name, a genome, a cable list, or a result that holds one."""

    design: str | dict[str, Any]
    stage: ScoredStage = "screen"
    name: Annotated[str, Meta(max_length=MAX_PROPOSAL_NAME, description="Shown by its key.")] = ""


class Evaluated(Result, frozen=True, kw_only=True):
    """A result. If a vendor's file was scored, `inferred` says how it was read."""

    inferred: list[str] = []


class Extension(_Input, frozen=True):
    """A campaign's new total budget, or else the evaluations to add to it."""

    budget: Annotated[int, Meta(ge=1)] | None = None
    by: Annotated[int, Meta(ge=1)] | None = None


class Closing(_Input, frozen=True):
    """For how long a campaign takes no new evaluations. 0 opens it again."""

    for_s: Annotated[float, Meta(ge=0, le=86_400)] = 900


class Archival(_Input, frozen=True):
    """The caller's safe copy: its last cursor, and how many results it holds."""

    upto: Cursor
    results: Annotated[Position | None, Meta(description="Without it, nothing is dropped.")] = None


class NewToken(_Input, frozen=True):
    """Who a token is for."""

    team: Annotated[Label | None, Meta(description="An admin must name it.")] = None
    role: Annotated[Role | None, Meta(description="Default: team, or viewer from a team.")] = None
    note: Annotated[str, Meta(max_length=1000)] = ""
    only_teams: Annotated[
        tuple[Label, ...], Meta(max_length=100, description="A worker then serves no other team.")
    ] = ()


class Health(Struct, frozen=True):
    """This server can reach a majority of the store."""

    ok: bool
    version: str


class Error(Struct, frozen=True, omit_defaults=True):
    """What went wrong. Several mistakes take a line each."""

    error: str
    in_use: bool = False
    """With a 503: all is well, and the request will succeed once another campaign has done."""
    no_worker: bool = False
    """With a 503: this server is well, but has no worker to do it."""
