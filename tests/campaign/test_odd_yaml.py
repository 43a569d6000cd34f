"""What the YAML parser and an editor make of a file."""

import json

import jsonschema
import pytest
from ruamel.yaml import YAML

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.schema import schema_for_editors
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


def test_an_editor_takes_the_spellings_that_check_takes():
    values = json.loads(json.dumps(YAML(typ="safe").load(starter_campaign())))
    values |= {"routing": "ECMP", "failures": None}
    values["cluster"] |= {"gpu": "H100", "gpu_price": "3.5e4", "racks_per_row": None}
    for nic in values["hardware"]["nics"]:
        nic["gbps"] = f"{nic['gbps']}G"
    values["workloads"][0]["parallel"]["order"] = ["TP", "DP", "PP"]
    parse_campaign(json.dumps(values).encode())
    editor = jsonschema.Draft202012Validator(schema_for_editors())
    editor.validate(values)
    for mistake in {"routing": "ecmq"}, {"name": None}, {"limits": {"max_cost": "400G"}}:
        assert not editor.is_valid(values | mistake)
