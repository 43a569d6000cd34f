"""Read a campaign file."""

from pathlib import Path

from pydantic import ValidationError
from ruamel.yaml import YAML

from fabricsearch.campaign.derive import with_derived_defaults
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign


def load_campaign(path: Path) -> Campaign:
    """The checked campaign in a file, with every default filled in."""
    return parse_campaign(path.read_bytes(), str(path))


def parse_campaign(data: bytes, source: str = "campaign") -> Campaign:
    """The checked campaign in `data`. Messages name it as `source`."""
    try:
        return with_derived_defaults(Campaign.model_validate(YAML(typ="safe").load(data)))
    except ValidationError as error:
        raise InputError(f"{source}: {error}") from None
