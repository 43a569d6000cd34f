"""Which fabricsearch this is."""

from functools import cache
from importlib.metadata import PackageNotFoundError, version


@cache
def package_version() -> str:
    """The installed version, or `unknown` when it runs from a bare source tree."""
    try:
        return version("fabricsearch")
    except PackageNotFoundError:
        return "unknown"
