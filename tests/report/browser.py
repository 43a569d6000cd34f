"""A real browser for the pages' tests and benchmarks: the Chromium that is found on PATH."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "chrome"])), None)
PATIENCE_MS = 300_000
_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]

needs_chromium = pytest.mark.skipif(not CHROMIUM, reason="chromium is not on PATH")


@contextlib.contextmanager
def chromium():
    expect.set_options(timeout=PATIENCE_MS)
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=CHROMIUM, args=_FLAGS) as browser,
    ):
        yield browser


@contextlib.contextmanager
def tab(browser, **options):
    """A tab with nothing cached. A script's error, an alert or a blocked resource fails it."""
    faults = []

    def on_dialog(dialog):
        if dialog.type != "confirm":
            faults.append(dialog.message)
        dialog.accept()

    with browser.new_context(**{"viewport": {"width": 1400, "height": 900}} | options) as context:
        page = context.new_page()
        page.set_default_timeout(PATIENCE_MS)
        page.on("pageerror", faults.append)
        page.on("dialog", on_dialog)
        page.on("console", lambda m: faults.append(m.text) if "Policy" in m.text else None)
        page.on("console", lambda m: faults.append(m.text) if "NaN" in m.text else None)
        yield page
    assert not faults, [getattr(fault, "stack", fault) for fault in faults]
