"""What commands print. Data goes to standard output, and everything else to standard error."""

import sys
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fabricsearch.prose.text import printable
from fabricsearch.service.system.files import pretty_json

if TYPE_CHECKING:
    from rich.console import RenderableType

JsonOption = Annotated[bool, typer.Option("--json", help="Print only JSON on standard output.")]


def say(text: str) -> None:
    """Print a line of plain text."""
    print(_plain(text), flush=True)


def note(text: str) -> None:
    """Print a line of plain text on standard error."""
    print(_plain(text), file=sys.stderr, flush=True)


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


def with_standing(record: object, settled: bool | None) -> object:
    """A record of a wiring that was chosen by its role also says whether that pick is settled."""
    return record if settled is None else msgspec.to_builtins(record) | {"settled": settled}


def _plain(text: str) -> str:
    return "\n".join(map(printable, text.split("\n")))
