"""Long scores: who does each of their pieces, on this machine or another.

- A piece gets a core that is idle, or when no campaign with work on that machine has had less of
  its share.
- The team pays for it on the machine that did it.
- Once a machine holds as many paused scores as it has cores, and at least four, a team that has one
  there starts no more.
"""
