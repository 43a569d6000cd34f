"""A failed run leaves its evidence."""

import os
import subprocess
import sys
from pathlib import Path

from tests.failures import KEPT

FAILING = """
def test_run(tmp_path):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs/n1.log").write_text("the leader went")
    (tmp_path / "store.db").write_text("large")
    raise AssertionError("figures\\n" * 100 + "BROKEN durable")

def test_other(tmp_path):
    (tmp_path / "n2.log").write_text("all is well")
"""


def test_a_failed_test_s_logs_are_kept_and_its_reason_is_printed_last(tmp_path):
    (tmp_path / "test_failing.py").write_text(FAILING)
    command = [sys.executable, "-m", "pytest", "-p", "tests.failures", "--basetemp=temporary"]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    run = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert run.stdout.splitlines()[-1].strip() == "BROKEN durable"
    kept = [path.read_text() for path in (tmp_path / KEPT).rglob("*") if path.is_file()]
    assert kept == ["the leader went"]
