"""The mark of a test that shows a bug which is still open."""

import pytest


def open_bug(page, raises=AssertionError):
    """Expect the test to fail until the bug on that page of the journal is fixed."""
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{page}.md")
