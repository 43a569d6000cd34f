"""Commands about campaign files."""

import typer

from fabricsearch.cli.output import print_json

app = typer.Typer()


@app.command()
def schema() -> None:
    """Print the JSON Schema of campaign files, for editors."""
    from fabricsearch.campaign.model import Campaign

    print_json(Campaign.model_json_schema())
