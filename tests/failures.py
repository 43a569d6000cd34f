"""Keep what a failed test leaves, and end the output with why it failed.

A rare failure of a fault run cannot be repeated, and a long output is often shown only in part.
"""

import re
import shutil
from pathlib import Path

import pytest

KEPT = Path("out/failed")
_EVIDENCE = ".log", ".jsonl"
_LAST_LINES, _LINE_CHARACTERS, _MOST_FAILURES = 12, 400, 10


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Copy the records and logs, since pytest deletes temporary folders after a few runs."""
    report = yield
    if report.failed and (folder := getattr(item, "funcargs", {}).get("tmp_path")):
        kept = item.config.rootpath / KEPT / re.sub(r"[^\w.]+", "-", item.nodeid)[-200:]
        for path in (each for each in folder.rglob("*") if each.suffix in _EVIDENCE):
            (copy := kept / path.relative_to(folder)).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(path, copy)
    return report


@pytest.hookimpl(trylast=True)
def pytest_unconfigure(config):
    """Print the end of each failure's message, where a fault run names its broken promise."""
    terminal = config.pluginmanager.get_plugin("terminalreporter")
    stats = terminal.stats if terminal else {}
    for report in [*stats.get("error", ()), *stats.get("failed", ())][:_MOST_FAILURES]:
        crash = getattr(report.longrepr, "reprcrash", None)
        terminal.write_line(f"WHY {report.nodeid} FAILED: {crash.path if crash else ''}", red=True)
        for line in (crash.message if crash else report.longreprtext).splitlines()[-_LAST_LINES:]:
            terminal.write_line(f"  {line[:_LINE_CHARACTERS]}")
