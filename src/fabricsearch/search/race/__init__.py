"""The race, which decides all scoring after a search's own: see journal/race.md.

`table` keeps the saved scores, and `estimates` gives every wiring's true scores a mean and an
error. A goal then has those scored that are likeliest to change its answer, until none is likely
to. `aims` and `risks` are the fine front's goal, which `rounds` pursues, and `decision.contest` is
a question's. `probes` samples the wirings that no estimate favours, since the regression may be
blind to them.
"""
