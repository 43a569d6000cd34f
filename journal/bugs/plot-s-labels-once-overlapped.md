# The plot's labels once overlapped in a test

Kind: a test that failed by chance, or a fault of a page. Status: open.

**Found by** a full run of CI. `test_long_names_hide_nothing_and_fit_the_screen[1280]` saw a label overlap another or a point. It did not say which.

**Tried.** The test then passed 72 times of 72, with 16 and 56 copies side by side. In those 56 the plot never moved between readings, and 55 had the same 40 points while one had 39. So its campaign's results depend a little on timing.

**Cause.** It is not known, and there are two guesses. A finalist's number is drawn even where it has no clear place, which a rare front could bring about. Or the page moved between the test's readings of the labels and of the points, which are separate calls.

**Next.** Have the test read all boxes in one call and name the pair that overlaps, and try `placeLabels` on many random fronts. The test is unchanged.
