"""Every switch's failure: simulated, shown to equal one that is, or bounded by one that is.

`worst` chooses which to simulate, and `rerouting` simulates one. The demands that failures need are
kept up to 200 MB. Beyond that they are listed again for each failure, which takes seconds where it
took milliseconds.
"""
