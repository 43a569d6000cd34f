"""Users' files and values, as they are sent to a server."""

import codecs
import math
from collections.abc import Callable, Mapping
from decimal import Decimal
from enum import Enum
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.source import FutureSource
from fabricsearch.service.server.api.shapes import FutureFile

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign


def future_file(
    file: FutureSource, today: "Callable[[], Campaign]", is_checked: bool = False
) -> FutureFile:
    """One that may name other files is read here, as is any that `is_checked`."""
    from fabricsearch.campaign.load import read_campaign

    path = Path("future" if isinstance(file, Mapping) else file)
    data = campaign_json(plain(file)) if isinstance(file, Mapping) else read_campaign(path)
    filename = str(path).encode(errors="replace").decode()
    if _may_name_files(data, path) or is_checked:
        from fabricsearch.decision.futures.prices import at_its_own_price
        from fabricsearch.service.server.calibrating import calibrated, parse_new_future

        future = parse_new_future(data, filename, today(), path.parent)
        if not is_checked:
            future = calibrated(future, data, filename, path.parent).with_derived(name=future.name)
            data = campaign_json(at_its_own_price(future, data, filename).model_dump(mode="json"))
    is_wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return FutureFile(data.decode("utf-16" if is_wide else "utf-8"), filename)


def with_configs(data: bytes, path: Path) -> bytes:
    """A server opens no files, so a campaign that may name one is read here."""
    if not _may_name_files(data, path):
        return data
    from fabricsearch.service.server.calibrating import calibrated, parse_new

    campaign = parse_new(data, str(path), folder=path.parent)
    campaign = calibrated(campaign, data, str(path), path.parent)
    return campaign_json(campaign.model_dump(mode="json"))


def plain(value: Any, *place: object) -> Any:
    """Convert other libraries' numbers and text, such as numpy's, to Python's own."""
    value = value.tolist() if hasattr(value, "tolist") else value
    value = float(value) if isinstance(value, Decimal | float) else value
    if isinstance(value, int | str) and not isinstance(value, bool | Enum):
        return int(value) if isinstance(value, int) else str(value)
    if isinstance(value, Mapping):
        return {plain(name, *place): plain(part, *place, name) for name, part in value.items()}
    if isinstance(value, list | tuple):
        return [plain(part, *place, index) for index, part in enumerate(value)]
    field = ".".join(map(str, place))
    if isinstance(value, float) and not math.isfinite(value):  # JSON would leave the field blank.
        raise InputError(f"{field}: {value} is not a number that can be used.")
    try:
        return msgspec.to_builtins(value)
    except TypeError:
        raise InputError(f"{field}: {value!r} is neither a number nor text.") from None


def _may_name_files(data: bytes, path: Path) -> bool:
    from fabricsearch.campaign.configs import models_with_configs
    from fabricsearch.campaign.document import Document

    values = Document.parse(data, str(path)).values
    return bool(
        models_with_configs(values) or (isinstance(values, dict) and values.get("measured"))
    )
