"""A `Spread` that runs each part as another machine would: from bytes, on a site of its own."""

from itertools import starmap

from fabricsearch.service.pool.turns import cut
from fabricsearch.service.worker.pieces.ledger import Ledger
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import as_divisible, in_turn, pack


class Elsewhere:
    """The last part of a round runs first. Three sites take turns, so none sees every part."""

    def __init__(self, open_site):
        self._open_site, self._sites = open_site, {}
        self.parts = 0

    def __call__(self, work, parts, each_s=0, /, *given):
        if not (method := as_divisible(work)):
            return in_turn(work, parts, each_s, *given)
        ledger, outcomes = Ledger(cut(method.name, parts, 1, given)), []
        for piece in map(ledger.piece, reversed(ledger.waiting)):
            [part], given = method.parts(piece.parts), starmap(method.given, enumerate(piece.given))
            self.parts += 1
            place = method.site, self.parts % 3
            if place not in self._sites:
                self._sites[place] = self._open_site(method.site)
            outcomes.append(method.function(self._sites[place], part, *given))
        return iter(method.outcomes(pack(outcomes[::-1])))

    @classmethod
    def score(cls, campaign, design, stage):
        """The design's result, with every divisible part run elsewhere."""
        other = Evaluator(campaign)
        evaluator = Evaluator(campaign, cls(lambda kind: other.site(other.prepare(design), kind)))
        return evaluator.score(evaluator.prepare(design), stage)
