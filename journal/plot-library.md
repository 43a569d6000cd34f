# Drawing the front without a plotting library

**Problem.** A page must load within 2 s, and `report.html` must work offline, with no build step and
no copy of a library in the repository.

The first version used plotly, whose Python package ships its script, so a report could inline it.
The guess was half a second to parse it. On the first screenshot the page took 2.5 to 3.1 s, with 36
wirings on the front, and nearly all of that had passed before the document was interactive.

| The same report, median of 5 cold loads | First plot | File |
| --- | --- | --- |
| plotly 7.3 | 2.48 s | 5.53 MB |
| SVG drawn by the page's own scripts (chosen) | 0.40 s | 0.82 MB |

`python -m experiments.plotly_front.compare out/report.html`, in Chromium 156 on a 32-core AMD EPYC
at a load of about 10.

plotly's smaller bundles are on npm, not PyPI, so they would need a build step or a copy in git.

**What it cost:** about 360 lines of script for scales, panels, labels and pointer handling, against
150 with plotly; and no button to save a picture. **What else it bought:**

- Labels that avoid each other and the points. With plotly, five families' names overlapped, since
  good textbook designs all have nearly the same step time.
- Bands for the two kinds of outlier: very slow wirings, and negative resilience. The first attempt hid
  slow wirings behind a check box, and so three of eight finalists were missing from the plot.
- The service's content policy needs no inline styles.

**Three objectives.** Two linked flat panels, with resilience also as colour. A rotating 3D plot needs
WebGL, can't be read off, and doesn't print.

**Large fronts.** One element for each member took 2.2 s for 5,000 members and 5.5 s for 20,000, at a
load of 60. Three changes made that 0.8 s and 1.4 s: above 1,000 members, one dot is drawn for each
7-pixel cell; a label looks only at nearby dots; and the first resize event no longer draws again.
Real fronts have had a few hundred members.
