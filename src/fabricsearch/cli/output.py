"""What commands print. Data goes to standard output, and everything else to standard error."""

import re
import sys
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from rich.console import RenderableType

JsonOption = Annotated[bool, typer.Option("--json", help="Print only JSON on standard output.")]

# Control characters other than the line end, and those that turn text right to left.
_CONTROL = re.compile("[\x00-\x09\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")


def say(text: str) -> None:
    """Print a line of plain text."""
    print(inert(text), flush=True)


def note(text: str) -> None:
    """Print a line of plain text on standard error."""
    print(inert(text), file=sys.stderr, flush=True)


def show(view: "RenderableType") -> None:
    """Print a table or another of rich's views."""
    from rich.console import Console

    width = None if sys.stdout.isatty() else 160
    Console(markup=False, emoji=False, highlight=False, width=width).print(view)


def print_json(value: object) -> None:
    """Print records, or lists and dictionaries of them, as JSON."""
    sys.stdout.flush()
    sys.stdout.buffer.write(pretty_json(value))
    sys.stdout.flush()


def pretty_json(value: object) -> bytes:
    """Indented JSON with a final line end."""
    import msgspec

    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"


def inert(text: str) -> str:
    """The text with anything that a terminal would obey spelled out."""
    return _CONTROL.sub(lambda match: ascii(match[0])[1:-1], text)
