"""Makes a breeder's proposals cost next to nothing, for processes with this folder on their path.

At 30,000 results a second, real proposers take 100 cores. On one machine the nodes would idle.
"""

import sys

_REAL = 200
"""So many are really proposed. The rest are those with a restart at some rank."""


def _install():
    from msgspec.structs import replace

    from fabricsearch.search.proposer import Proposer, Untried
    from fabricsearch.service.server.breeder import copies

    class Cheap(copies.DividingProposer):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self._is_divided, self._real, self._count = True, [], 0

        is_dry = False

        def propose(self):
            if len(self._real) < _REAL and (proposal := Proposer.propose(self)):
                if proposal[0].tiers[0].fold == 1:
                    self._real.append(proposal)
                return proposal
            while True:
                self._count += 1
                rank, index = divmod(self._count, len(self._real))
                genome, *rest = proposal = self._real[index]
                tiers = replace(genome.tiers[0], restarts=(1 + rank,)), *genome.tiers[1:]
                if self.claim(genome := replace(genome, tiers=tiers)):
                    return type(proposal)(genome, *rest)

        def untried(self):
            return Untried([], 0, [], {})

    copies.DividingProposer = Cheap


if "fabricsearch.service.server.breeder.process" in sys.orig_argv:
    _install()
