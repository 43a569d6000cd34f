"""The YAML parser has errors besides its own kinds, and those are mistakes in the file too."""

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign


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
