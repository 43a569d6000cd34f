"""How often the fabric's parts fail, and what that costs. docs/campaign.md has the sources."""

from typing import TYPE_CHECKING, Annotated, Any

from pydantic import Field, create_model

from fabricsearch.campaign.fields import Section

PerYear = Annotated[float, Field(ge=0, le=1000)]
Minutes = Annotated[float, Field(ge=0, le=1e6)]


class Failures(Section):
    """The recommendation counts the training time that these lose. No score depends on them."""

    link_per_year: PerYear = 0.0068
    """Failures of one link, copper or optical."""
    optic_per_year: PerYear = 0.004
    """Further failures of each of an optical link's two transceivers."""
    switch_per_year: PerYear = 0.0061
    """Failures of one switch."""
    restart_minutes: Minutes = 25
    """Lost when a failure stops a job: finding it, restarting, and the work since a checkpoint."""
    repair_minutes: Minutes = 60
    """How long a job runs slower after a failure that it survives."""
    port_failover: bool = False
    """True if jobs outlive a dead port on their GPU's others. Stock NCCL has that switched off."""
    deepep_failover: bool = False
    """True if that holds for deepep too, which has no failover, as when a NIC hides the loss."""


def _optional(name: str) -> Any:
    field = Failures.model_fields[name]
    return field.rebuild_annotation() | None, Field(None, description=field.description)


if TYPE_CHECKING:
    OwnFailures = Section
else:
    OwnFailures = create_model(
        "OwnFailures",
        __base__=Section,
        __module__=__name__,
        __doc__="The fields of `failures` in which an offer differs from the campaign.",
        **{name: _optional(name) for name in Failures.model_fields},
    )
