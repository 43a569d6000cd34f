"""What the YAML parser and an editor make of a file."""

import json

import jsonschema
import pytest
from ruamel.yaml import YAML

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.template import starter_campaign


@pytest.mark.parametrize(
    ("text", "line"),
    [
        (b"%YAML 1.0\n---\nname: a\n", 1),
        (b"%YAML 1.3\n---\nname: a\n", 1),
        (b'routing: ecmp\nname: "C:\\Ufeedface"\n', 2),
        (b'routing: ecmp\nname: "\\U00110000"\n', 2),
    ],
)
def test_it_is_refused_with_its_line(text, line):
    with pytest.raises(InputError, match=f"^quote.yaml:{line}: not valid YAML"):
        parse_campaign(text, "quote.yaml")


def test_an_editor_finds_no_mistake_in_the_starter():
    values = json.loads(json.dumps(YAML(typ="safe").load(starter_campaign())))
    jsonschema.validate(values, Campaign.model_json_schema())
