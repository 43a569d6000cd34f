"""How often the fabric's parts fail, and what that costs. docs/campaign.md has the sources."""

from typing import TYPE_CHECKING, Annotated, Any

from pydantic import Field, create_model

from fabricsearch.campaign.fields import Section

PerYear = Annotated[float, Field(ge=0, le=1000)]
Minutes = Annotated[float, Field(ge=0, le=1e6)]
_MOST_S = 1e6
Seconds = Annotated[float, Field(ge=1e-6, le=_MOST_S)]
_RETRY_S, _RETRIES = 4.295, 7
"""These are NCCL's defaults, and a queue pair allows no more retries."""


def timeout_after(retry_s: float) -> float:
    """The time that all of a queue pair's retries take."""
    return min(round(retry_s * _RETRIES, 9), _MOST_S)


class Flaps(Section):
    """Links that go down and come back by themselves. The timers' defaults are NCCL's."""

    # Above 0, the pick counts the stalls that flaps cause. It is 0 because rates differ so much
    # between sites. State yours if you have measured it. See journal/flaps.md.
    per_year: Annotated[float, Field(ge=0, le=1e6)] = 0
    """Flaps of one link."""
    seconds: Seconds = 10
    """How long it is down each time."""
    retry_s: Seconds = _RETRY_S
    """Between a queue pair's tries: 4.096 microseconds x 2 to the power of NCCL_IB_TIMEOUT."""
    timeout_s: Seconds = Field(
        default_factory=lambda given: timeout_after(given.get("retry_s", _RETRY_S))
    )
    """After this a port counts as dead. Default: retry_s x 7, which is NCCL_IB_RETRY_CNT."""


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
    # With these two, a second port saves a job its restart. They are off because stock NCCL and
    # DeepEP do not fail over. Turn each on if your software does. See journal/stock-failover.md.
    port_failover: bool = False
    """True if jobs outlive a dead port on their GPU's others. Stock NCCL has that switched off."""
    deepep_failover: bool = False
    """True if that holds for deepep too, which has no failover, as when a NIC hides the loss."""
    flaps: Flaps = Flaps()


def _all_optional(section: type[Section], **inner: type[Section]) -> type[Section]:
    """The same fields, with None as every default."""
    fields: dict[str, Any] = {}
    for name, field in section.model_fields.items():
        kind = inner.get(name) or field.rebuild_annotation()
        fields[name] = kind | None, Field(None, description=field.description)
    name, doc = f"Own{section.__name__}", "The fields in which an offer differs from the campaign."
    return create_model(name, __base__=Section, __module__=__name__, __doc__=doc, **fields)


if TYPE_CHECKING:
    OwnFailures = Section
else:
    OwnFlaps = _all_optional(Flaps)
    OwnFailures = _all_optional(Failures, flaps=OwnFlaps)
