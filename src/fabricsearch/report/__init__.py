"""Exports, plots and the HTML report.

Records become sections of sentences and tables (`document`), which `terminal` and the Jinja
templates both render. `static/` has the scripts and styles, with no build step and no library.
`downtime`, `ranking`, `pick` and `firmness` make the recommendation, and `question` and
`challengers` say what it still needs scored.
"""
