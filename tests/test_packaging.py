"""An install outside the checkout has everything that the checkout has."""

import json
import os
import shutil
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


def test_kernels_in_the_package_are_loaded_and_a_damaged_one_is_compiled_anew(tmp_path):
    site = shutil.copytree(ROOT / "src", tmp_path / "site", ignore=shutil.ignore_patterns("*.pyc"))
    (site / "fabricsearch/double.py").write_text(
        "from fabricsearch.kernels.jit import kernel\n@kernel\ndef double(x):\n    return 2 * x\n"
    )
    script = "from fabricsearch.double import *; print(double(21), len(double.stats.cache_hits))"

    def answer_and_loads(cache):
        settings = os.environ | {
            "PYTHONPATH": str(site),
            "FABRICSEARCH_CACHE": str(tmp_path / cache),
        }
        return subprocess.check_output([sys.executable, "-c", script], env=settings).split()

    assert answer_and_loads("built") == [b"42", b"0"]
    shipped = (tmp_path / "built").rename(site / "fabricsearch/kernels/compiled")
    assert answer_and_loads("empty") == [b"42", b"1"]
    [code] = shipped.rglob("*.nbc")
    code.write_bytes(damaged := code.read_bytes()[::-1])
    assert answer_and_loads("empty") == [b"42", b"0"]
    assert answer_and_loads("empty") == [b"42", b"1"]
    assert code.read_bytes() == damaged
