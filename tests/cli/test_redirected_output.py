"""`--out /dev/stdout` writes to standard output, wherever the shell has sent that."""

import subprocess
import sys

from tests.cli.support import small, write_campaign

EARLIER = "the bills of earlier quotes\n"


def export_bill(folder, stdout):
    file = write_campaign(folder / "campaign.json", small())
    words = ["export", file, "hpn", "--format", "bom", "--out", "/dev/stdout"]
    command = [sys.executable, "-m", "fabricsearch", *words]
    return subprocess.run(command, stdout=stdout, text=True, check=True).stdout


def test_a_pipe_gets_the_export(tmp_path):
    assert export_bill(tmp_path, subprocess.PIPE).startswith("kind,name,")


def test_a_file_that_is_appended_to_keeps_its_contents(tmp_path):
    bills = tmp_path / "bills.csv"
    bills.write_text(EARLIER)
    with bills.open("a") as appended:
        export_bill(tmp_path, appended)
    assert bills.read_text().startswith(EARLIER + "kind,name,")
