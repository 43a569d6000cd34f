"""Commands that manage tokens."""

from datetime import datetime
from typing import Annotated, Literal

import typer

from fabricsearch.cli.output import JsonOption, note, print_json, say

app = typer.Typer(
    help="Create, list and revoke tokens. A team manages its viewers'.", no_args_is_help=True
)


@app.command()
def create(
    team: Annotated[
        str | None,
        typer.Argument(metavar="[TEAM]", help="Tokens of one team share its campaigns."),
    ] = None,
    role: Annotated[
        Literal["team", "viewer", "admin", "worker", "monitor"] | None,
        typer.Option(help="What it may do. Default: team, or viewer if a team creates it."),
    ] = None,
    remark: Annotated[str, typer.Option("--note", help="Who or what it is for.")] = "",
    only_team: Annotated[
        list[str] | None,
        typer.Option(metavar="TEAM", help="A worker then serves no other team. May be repeated."),
    ] = None,
    json: JsonOption = False,
) -> None:
    """Create a token, and print its secret this once."""
    from fabricsearch.cli.client.remote import Client

    token = Client().create_token(team, role, remark, only_team or ())
    if json:
        print_json(token)
    else:
        note(f"Token {token.id} for {token.team}. Its secret cannot be shown again:")
        say(str(token.secret))


@app.command("list")
def list_tokens(json: JsonOption = False) -> None:
    """List the tokens that are valid."""
    from fabricsearch.cli.client.remote import Client

    tokens = Client().tokens()
    if json:
        print_json(tokens)
        return
    for token in tokens:
        created = f"{datetime.fromtimestamp(token.created_at):%Y-%m-%d}" if token.created_at else ""
        limit = f" (only for {', '.join(token.only_teams)})" if token.only_teams else ""
        say(f"{token.id}  {created:10}  {token.role:7}  {token.team}{limit}  {token.note}".rstrip())


@app.command()
def revoke(token_id: Annotated[str, typer.Argument(metavar="ID", help="As listed.")]) -> None:
    """Revoke a token, on every server at once."""
    from fabricsearch.cli.client.remote import Client

    Client().revoke_token(token_id)
    say(f"Revoked {token_id}.")
