"""Exports, plots and the HTML report.

Records become sections of sentences and tables, which `terminal` and the Jinja templates both
render. `static/` has the scripts and styles, with no build step and no library.
"""
