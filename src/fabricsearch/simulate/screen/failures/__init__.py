"""The kernels that simulate one switch's failure, starting at `rerouting`.

The demands that failures need are kept up to 200 MB. Beyond that they are listed again for each
failure, which takes seconds where it took milliseconds.
"""
