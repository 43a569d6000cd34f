"""Whether a submission repeats the one that first used its idempotency key, under any release."""

import hashlib
import json
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from pydantic import ValidationError

from fabricsearch.campaign.document import Document
from fabricsearch.campaign.fields import Section
from fabricsearch.campaign.hardware import Cluster, Hardware
from fabricsearch.campaign.model import Campaign, Limits, Search
from fabricsearch.campaign.traffic import Messages, Mix, PlainTraffic
from fabricsearch.campaign.workload import Parallel, Workload

_VERSION = b"2:"
_UNVERSIONED_BYTES = 32
_FORMER_DEFAULT = "lossless_classes", 2
_LASTING_DEFAULTS: dict[type[Section], set[str]] = {
    Campaign: {"routing"},
    Search: {"evaluations", "seed", "start_from_known"},
    Limits: {"max_tiers", "max_nics_per_gpu", "gpu_forwarding", "survive_any_switch"},
    Cluster: {"scattered_share", "hosts_out", "hop_latency_us"},
    Hardware: {"price_per_watt"},
    Workload: {"weight", "copies", "micro_batch"},
    Parallel: {"tp", "pp", "cp", "fsdp", "ep", "etp", "virtual_stages", "schedule", "order"},
    PlainTraffic: {"weight", "compute_s", "overlap"},
    Mix: {"weight"},
    Messages: {"pattern"},
}
"""The same in every release, and derived from no other field or preset."""
_NOT_STORED = {"config", "ignore_keys"}
_FITTED = {"measured", "calibration", "link_efficiency", "nccl_latency"}
_FITTED |= {"gpu_tflops", "attention_tflops", "dp_overlap", "ep_overlap"}


class Sent(NamedTuple):
    """A submission's body, which this release need not accept as a new campaign."""

    digest: bytes
    states: Callable[[bytes], Awaitable[bool]] | None = None
    """Holds it against a stored input, as `states_input` does."""

    @classmethod
    def of(cls, campaign: Campaign) -> "Sent":
        """For a caller that has no file."""
        return cls(_digest(campaign.model_dump(mode="json", exclude_unset=True)))


def digest_of(data: bytes, source: str) -> bytes:
    """Of a file's values as they were sent, so that no release's defaults or fields enter it."""
    return _digest(Document.parse(data, source).values)


def is_unversioned(digest: bytes) -> bool:
    """Up to 0.6.0 it was of that release's own reading of the file, which no other can repeat."""
    return len(digest) == _UNVERSIONED_BYTES


def states_input(data: bytes, source: str, stored_json: bytes) -> bool:
    """Whether the stored campaign has every value that the file states, and no further limit."""
    stored, sent = Campaign.model_validate_json(stored_json), Document.parse(data, source).values
    is_fitted = (
        stored.calibration
        and isinstance(sent, dict)
        and (sent.get("measured") or sent.get("calibration"))
    )
    try:
        both = _laid_over(stored, sent, _NOT_STORED | _FITTED if is_fitted else _NOT_STORED)
        return Campaign.model_validate(both).model_dump() == stored.model_dump()
    except (ValidationError, _Differs):
        return False


class _Differs(Exception):
    """The file leaves out what the first one must have stated."""


def _digest(values: object) -> bytes:
    return _VERSION + hashlib.sha256(json.dumps(values, sort_keys=True).encode()).digest()


def _laid_over(stored: object, sent: object, skipped: set[str]) -> Any:
    if isinstance(stored, tuple) and isinstance(sent, list) and len(stored) == len(sent):
        return [_laid_over(*pair, skipped) for pair in zip(stored, sent, strict=True)]
    if isinstance(stored, Section) and stored.preset_field and isinstance(sent, str):
        sent = {stored.preset_field: sent}
    if not (isinstance(stored, Section) and isinstance(sent, dict)):
        return sent
    stated = {key: value for key, value in sent.items() if value is not None and key not in skipped}
    for name, field in type(stored).model_fields.items():
        key, value = field.alias or name, getattr(stored, name)
        has_no_default = isinstance(stored, Campaign | Limits | Search) or name == "gpu_price"
        has_no_default &= (name, value) != _FORMER_DEFAULT
        if key in stated:
            stated[key] = _laid_over(value, stated[key], skipped)
        elif name in _LASTING_DEFAULTS.get(type(stored), ()) and value != field.default:
            raise _Differs
        elif has_no_default and value and key not in skipped:
            if field.is_required() or field.default in (None, ()):
                raise _Differs
            _laid_over(value, {}, skipped)
        elif isinstance(value, Parallel):
            _laid_over(value, {}, skipped)
    return stored.model_dump() | stated
