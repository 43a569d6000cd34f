"""The `fabricsearch` command.

Modules that define commands import their libraries inside each command, so that help is quick.
"""

import io
import os
import sys
from typing import Annotated, NoReturn

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.inputs import noting_inputs
from fabricsearch.cli.commands import (
    campaign_files,
    cluster,
    designs,
    manage,
    proposals,
    read,
    run,
    tokens,
    what_if,
)
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.output import note, say

EXIT_FAILED = 1
EXIT_BAD_INPUT = 2
_BAD_PATH = (
    FileNotFoundError,
    FileExistsError,
    IsADirectoryError,
    NotADirectoryError,
    PermissionError,
)

app = typer.Typer(
    help="Search GPU cluster wirings for the Pareto front of step time, resilience and cost.",
    no_args_is_help=True,
    rich_markup_mode=None,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
)
for commands in (campaign_files, run, designs, proposals, read, what_if, manage, cluster):
    app.add_typer(commands.app)
app.add_typer(tokens.app, name="token")


def _print_version(wanted: bool) -> None:
    if wanted:
        from fabricsearch import __version__
        from fabricsearch.simulate.result import SIMULATOR

        say(f"fabricsearch {__version__} ({', '.join(SIMULATOR.values())})")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the versions.")
    ] = False,
) -> None:
    pass


def main() -> None:
    """Run the command line. Only a fault in fabricsearch itself ends in a traceback."""
    if os.getpid() == 1:
        from fabricsearch.service.system.init import become_init

        become_init()
    if isinstance(sys.stdout, io.TextIOWrapper):  # Not every terminal can show every script.
        sys.stdout.reconfigure(errors="backslashreplace")
    # Or importing numpy starts a thread for each core, here and in every child, and they all spin.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        with noting_inputs():
            app(prog_name="fabricsearch")
    except InputError as error:
        _exit(EXIT_BAD_INPUT, str(error))
    except _BAD_PATH as error:
        _exit(EXIT_BAD_INPUT, _describe(error))
    except Failure as error:
        _exit(EXIT_FAILED, str(error))
    except OSError as error:
        _exit(EXIT_FAILED, _describe(error))


def _describe(error: OSError) -> str:
    return f"{error.filename}: {error.strerror}" if error.filename else str(error)


def _exit(status: int, message: str) -> NoReturn:
    note(message)
    sys.exit(status)
