"""The fields of a cluster that is built in phases."""

from typing import Annotated

from pydantic import Field

from fabricsearch.campaign.fields import Count, Effect, Price, Section

MAX_PHASES = 6


class Phase(Section):
    """The cluster as it stands from some month on."""

    gpus: Count
    """All its GPUs by then, which are the first ranks. The last phase has the cluster's."""
    months: Annotated[float, Field(ge=0, le=1200), Effect.NONE] = 0
    """From the start of the first phase to the start of this one."""


class Growth(Section):
    """How the phases of `cluster.phases` are weighed."""

    discount_rate: Annotated[float, Field(ge=0, le=1)] = 0.1
    """A year, on later orders and on later training."""
    life_months: Annotated[float, Field(gt=0, le=1200)] = 60
    """From the start of the first phase to the end of the last."""
    price_per_move: Price = 50
    """The cost of moving one cable's end to another switch."""
    max_moved_cables: Annotated[int, Field(ge=0, le=10**9)] | None = None
    """The most moves, over all phases. 0 forbids them."""
