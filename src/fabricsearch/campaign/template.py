"""The commented campaign that `fabricsearch init` writes."""

from importlib.resources import files


def starter_campaign() -> str:
    """The text of a campaign that runs as it is."""
    return files("fabricsearch.campaign").joinpath("starter.yaml").read_text(encoding="utf-8")
