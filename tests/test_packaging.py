"""An install outside the checkout has everything that the checkout has."""

import json
import os
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from tests.cli.support import small, write_campaign

ROOT = Path(__file__).parents[1]


@pytest.fixture(scope="module")
def wheel(tmp_path_factory):
    folder = tmp_path_factory.mktemp("wheel")
    build = [sys.executable, "-m", "hatchling", "build", "--target", "wheel", "--directory", folder]
    subprocess.run(build, cwd=ROOT, check=True, capture_output=True)
    return next(folder.glob("*.whl"))


def test_the_wheel_holds_every_file_of_the_package(wheel):
    source = ROOT / "src"
    files = {
        path.relative_to(source).as_posix()
        for path in (source / "fabricsearch").rglob("*")
        if path.is_file() and "__pycache__" not in path.parts
    }
    assert files - set(zipfile.ZipFile(wheel).namelist()) == set()


def test_the_installed_wheel_runs_a_campaign(wheel, tmp_path):
    site = tmp_path / "site"
    install = [sys.executable, "-m", "pip", "install", "--no-deps", "--no-index", "--target", site]
    subprocess.run([*install, wheel], check=True, capture_output=True)
    campaign = write_campaign(tmp_path / "campaign.json", small(evaluations=60))
    outside = {"cwd": tmp_path, "env": os.environ | {"PYTHONPATH": str(site)}}

    where = [sys.executable, "-c", "import fabricsearch; print(fabricsearch.__file__)"]
    assert subprocess.check_output(where, text=True, **outside).startswith(str(site))
    run = [site / "bin/fabricsearch", "run", campaign, "--out", "out", "--workers", "2", "--json"]
    status = json.loads(subprocess.check_output(run, **outside))

    assert (status["state"], status["wirings"]) == ("done", 60)
    assert json.loads((tmp_path / "out/front.json").read_bytes())["members"]
    assert (tmp_path / "out/report.html").stat().st_size > 10_000
