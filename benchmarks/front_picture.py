"""Photograph a report's front, for the README.

python -m benchmarks.front_picture out/report.html docs/images/front.png
"""

import argparse
from pathlib import Path

from tests.report.browser import chromium, tab


def main(report, picture):
    with chromium() as browser, tab(browser, device_scale_factor=1.25) as page:
        page.goto(report.resolve().as_uri())
        page.locator("section.card", has=page.locator("#plot")).screenshot(path=picture)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("picture", type=Path)
    main(**vars(parser.parse_args()))
