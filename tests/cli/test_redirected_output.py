"""`--out /dev/stdout` writes to standard output, wherever the shell has sent that."""

import io
import subprocess
import sys
import zipfile

from tests.cli.support import small, write_campaign

EARLIER = "the bills of earlier quotes\n"


def export(folder, stdout, format="bom"):
    file = write_campaign(folder / "campaign.json", small())
    words = ["export", file, "hpn", "--format", format, "--out", "/dev/stdout"]
    command = [sys.executable, "-m", "fabricsearch", *words]
    return subprocess.run(command, stdout=stdout, check=True).stdout


def test_a_pipe_gets_the_export(tmp_path):
    assert export(tmp_path, subprocess.PIPE).startswith(b"kind,name,")


def test_a_file_that_is_appended_to_keeps_its_contents(tmp_path):
    bills = tmp_path / "bills.csv"
    bills.write_text(EARLIER)
    with bills.open("a") as appended:
        export(tmp_path, appended)
    assert bills.read_text().startswith(EARLIER + "kind,name,")


def test_several_files_come_as_a_zip(tmp_path):
    with (tmp_path / "redirected").open("wb") as file:
        export(tmp_path, file, "netbox")
    piped = export(tmp_path, subprocess.PIPE, "netbox")
    assert piped == (tmp_path / "redirected").read_bytes()
    names = zipfile.ZipFile(io.BytesIO(piped)).namelist()
    assert names == ["devices.csv", "interfaces.csv", "cables.csv"]
