"""Photograph a report's front and shortlist, for the README.

python -m benchmarks.front_picture out/report.html docs/images/front.png
"""

import sys
from pathlib import Path

from tests.report.browser import chromium, tab

MARGIN = 16


def main():
    report, picture = map(Path, sys.argv[1:])
    with chromium() as browser, tab(browser, device_scale_factor=1.25) as page:
        page.goto(report.resolve().as_uri())
        heading, shortlist = (page.locator(id).bounding_box() for id in ("#heading", "#shortlist"))
        clip = {
            "x": heading["x"] - MARGIN,
            "y": heading["y"] - MARGIN,
            "width": heading["width"] + 2 * MARGIN,
            "height": shortlist["y"] + shortlist["height"] - heading["y"] + 2 * MARGIN,
        }
        page.screenshot(path=picture, clip=clip, full_page=True)


if __name__ == "__main__":
    main()
