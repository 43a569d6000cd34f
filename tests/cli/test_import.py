"""`import` writes a mapping to confirm, which the other commands then find."""

import json

from tests.cli.support import command as command
from tests.cli.support import small
from tests.importing.workbooks import as_csv

ROWS = [[f"n{g // 8}", f"ib{g % 8}", f"lf{g % 8}", g // 8, 400, "laid"] for g in range(64)]
ROWS += [[f"lf{n % 8}", 20 + n // 8, f"sp{n // 8}", n % 8, 400, "laid"] for n in range(16)]
ROWS += [[f"lf{n}", 30, "sp2", n, 400, "shelved"] for n in range(8)]


def test_a_file_is_asked_about_confirmed_and_checked_against_the_quote(command, tmp_path):
    campaign, file, mapping = (tmp_path / n for n in ("c.json", "acme.csv", "acme.mapping.yaml"))
    campaign.write_text(json.dumps(small()))
    file.write_bytes(as_csv([["Host", "Port", "Switch", "Port", "Speed", "State"], *ROWS]))
    export = "export", campaign, file, "--format", "bom", "--out", tmp_path / "bom.csv"
    assert "fabricsearch import FILE" in command(*export).err

    drafted = command("import", file, "--campaign", campaign, "--json")
    assert [each["answer"] for each in drafted.json["questions"]] == [{"State=shelved": "keep"}]
    assert "confirmed: true" in command(*export).err

    mapping.write_text(mapping.read_text().replace("confirmed: false", "confirmed: true"))
    assert "Counts not checked" in command(*export).err
    counted = command("import", file, "--switches", 10, "--links", 80)
    assert counted.status == 2 and "11 switches where 10 are expected" in counted.err
    assert "links:\n" in (tmp_path / "acme.mapping.yaml.old").read_text()

    mapping.write_text(mapping.read_text().replace("shelved: keep", "shelved: skip"))
    done = command(*export)
    assert done.status == 0 and "Counts checked: 10 switches and 80 links" in done.err


def test_no_draft_replaces_the_last_confirmed_mapping(command, tmp_path):
    file, mapping = tmp_path / "acme.csv", tmp_path / "acme.mapping.yaml"
    file.write_bytes(as_csv([["Host", "Port", "Switch", "Port", "Speed", "State"], *ROWS]))
    mapping.write_text(agreed := "ignore: [ufm]  # agreed by phone\n")
    command("import", file)
    command("import", file, "--switches", 10, "--links", 80)
    assert "links: 80" in mapping.read_text()
    assert (tmp_path / "acme.mapping.yaml.old").read_text() == agreed


def test_the_advice_to_name_an_offer_works(command, tmp_path):
    campaign, file, values = tmp_path / "c.json", tmp_path / "acme.csv", small()
    hardware = values.pop("hardware")
    offers = [{"name": name, "hardware": hardware} for name in ("north", "south")]
    campaign.write_text(json.dumps(values | {"offers": offers}))
    file.write_bytes(as_csv([["Host", "Port", "Switch", "Port", "Speed", "State"], *ROWS]))
    assert "@OFFER" in command("import", file, "--campaign", campaign).err
    assert command("import", f"{file}@south", "--campaign", campaign).status == 0
    assert (tmp_path / "acme.mapping.yaml").exists()
    both = command("import", f"{file}@south", "--campaign", campaign, "--offer", "north")
    assert both.status == 2 and "Give only one" in both.err
