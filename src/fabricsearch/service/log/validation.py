"""Check every field of a result before it is saved. Whatever reads the log may then rely on it."""

import math
import re
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import UNSET, Meta, Struct

from fabricsearch.campaign.growth import MAX_PHASES
from fabricsearch.campaign.model import MAX_WORKLOADS
from fabricsearch.campaign.tenants import MAX_TENANTS
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.pricing.needs import Band
from fabricsearch.fabric.shape import check_genome
from fabricsearch.simulate.result import MAX_LAYOUT_BYTES, SIMULATOR, Result

_KEY, _SHA256 = re.compile("[0-9a-f]{32}"), re.compile("[0-9a-f]{64}")
_MOST = 2**53 - 1
"""Every whole number up to this is a float, and no product of a few overflows."""
_Count = Annotated[int, Meta(ge=0, le=_MOST)]
_Amount = Annotated[float, Meta(ge=0, le=_MOST)]
_Positive = Annotated[float, Meta(ge=1 / _MOST, le=_MOST)]
_Devices = list[tuple[list[tuple[_Count, _Count]], _Count]]
_Band = Annotated[list[_Count], Meta(min_length=len(Band._fields), max_length=len(Band._fields))]


_Word = Annotated[str, Meta(max_length=200)]
_Place = Literal["switch", "copper_link", "optical_link", "host_optic", "switch_optic", "nic"]
_Axes = Annotated[list[_Word], Meta(max_length=3)]
_Layout = Annotated[dict[_Word, _Count | _Word | _Axes], Meta(max_length=16)]


class _Needs(NamedTuple):
    tiers: _Count
    gpus: _Devices
    switches: _Devices
    bands: list[_Band]
    cents_off: tuple[_Count, ...] = ()


_NEEDS = msgspec.msgpack.Decoder(_Needs)


class _Times(Struct):
    packed_s: _Positive
    scattered_s: _Positive | None
    failure_s: _Positive | None
    drained_s: _Positive | None


class _Phase(Struct):
    gpus: _Count
    cost: _Amount
    moved_cables: _Count
    switches: _Count
    links: _Count
    watts: _Amount
    step_time_s: _Positive
    step_time_error_s: _Amount | None
    resilience: Annotated[float, Meta(ge=-1, le=1)]
    failure_slowdown: _Positive | None
    gpus_cut_off: _Count
    workloads: Annotated[dict[str, _Times], Meta(max_length=MAX_WORKLOADS + MAX_TENANTS)]
    lifelines: tuple[_Count, _Count] | None
    bridges: _Count | None
    copper_links: _Count | None
    optics: tuple[_Count, _Count, _Count] | None
    link_slowdowns: tuple[_Amount, _Amount] | None


class _Installed(Struct):
    watts: _Amount
    copper_links: _Count
    optics: tuple[_Count, _Count, _Count] | None


class _Order(Struct):
    floor: _Amount
    paid: Annotated[tuple[_Amount, ...], Meta(min_length=1, max_length=MAX_PHASES)]
    layout: Annotated[bytes, Meta(max_length=MAX_LAYOUT_BYTES)]
    installed: tuple[_Installed, ...]
    spent: tuple[tuple[tuple[str, str, _Amount, _Amount], ...], ...]


class _Ranges(Struct):
    """`Result` has no bounds of its own, since what older releases saved must still be read."""

    position: _Count
    step_time_s: _Positive | None
    step_time_error_s: _Amount | None
    resilience: Annotated[float, Meta(ge=-1, le=1)] | None
    cost: _Amount | None
    order_cost: _Amount | None
    failure_rates: dict[_Place, _Amount] | None
    failure_slowdown: _Positive | None
    failure_error: _Amount | None
    work_s: _Amount | None
    gpus_cut_off: _Count | None
    lifelines: tuple[_Count, _Count] | None
    bridges: _Count | None
    link_slowdowns: tuple[_Amount, _Amount] | None
    workloads: Annotated[dict[str, _Times], Meta(max_length=MAX_WORKLOADS + MAX_TENANTS)]
    layouts: Annotated[dict[_Word, _Layout], Meta(max_length=MAX_WORKLOADS)]
    switches: _Count | None
    links: _Count | None
    copper_links: _Count | None
    optics: tuple[_Count, _Count, _Count] | None
    oversubscription: _Amount | None
    networks: _Count | None
    watts: _Amount | None
    phases: Annotated[tuple[_Phase, ...], Meta(max_length=MAX_PHASES)]
    known_as: Annotated[str, Meta(max_length=200)] | None
    order: _Order | None


def is_key(text: str) -> bool:
    return _KEY.fullmatch(text) is not None


def check_result(result: Result) -> None:
    """Raise ValueError for one that must not be saved."""
    if not is_key(result.key):
        raise ValueError("its key is not 32 hexadecimal digits")
    if result.simulator != SIMULATOR[result.stage]:
        raise ValueError(f"this service runs simulator {SIMULATOR[result.stage]}")
    scores = result.step_time_s, result.resilience, result.cost
    if result.outcome == "failed":
        if not result.reason or scores != (None, None, None):
            raise ValueError("a failed result has a reason and no scores")
    elif result.stage == "order":
        if scores[:2] != (None, None) or None in (result.cost, result.watts, result.order):
            raise ValueError("an order has a cost, a power and an `order`, and no other score")
    elif None in scores:
        raise ValueError("a score is missing, infinite or not a number")
    if result.order and (result.stage, result.outcome) != ("order", "scored"):
        raise ValueError("only an order that has not failed has an `order`")
    if result.order and len(result.order.installed) not in (0, len(result.order.paid)):
        raise ValueError("an order counts the parts of each phase that it pays for")
    if result.stage == "bound" and (result.outcome == "failed" or result.source == "user"):
        raise ValueError("a bound has scores, and is never a user's")
    try:
        msgspec.convert(result, _Ranges, from_attributes=True)
    except msgspec.ValidationError as error:
        raise ValueError(f"a number is out of range: {error}") from None
    for scores_by_job in result.workloads, *(phase.workloads for phase in result.phases):
        for score in scores_by_job.values():
            if score.slowdown is not UNSET and not 0 < score.slowdown < math.inf:
                raise ValueError("a tenant's slowdown is out of range")
            if score.worst_node is not UNSET and not 0 <= score.worst_node < 2**31:
                raise ValueError("its worst switch is out of range")
    if result.needs:
        _check_needs(result)
    _check_design(result.design)


def _check_needs(result: Result) -> None:
    if result.copper_links is None:
        raise ValueError("it has `needs`, but no `copper_links`")
    try:
        _NEEDS.decode(result.needs)
    except msgspec.DecodeError as error:
        raise ValueError(f"its `needs` cannot be read: {error}") from None


def _check_design(design: Design) -> None:
    if isinstance(design, CableList):
        if not (design.csv or _SHA256.fullmatch(design.sha256)):
            raise ValueError("its cable list has neither a text nor a SHA-256")
        return
    try:
        check_genome(design, gpus=1)
    except Unbuildable as error:
        raise ValueError(str(error)) from None
