"""Choose all of a campaign's scoring after its search's own. It has no sockets and no clock.

It runs beside the breeder and hears the same log, so that no lease waits for a plan.
"""

import msgspec

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.question import Evidence
from fabricsearch.search.race.rounds import FrontRace
from fabricsearch.service.server.breeder.briefs import Advice, Brief
from fabricsearch.service.server.breeder.own_question import OwnQuestion
from fabricsearch.simulate.result import Result

_RESULTS = msgspec.json.Decoder(Result)


class Planner:
    """Each offer's front and the campaign's own question share one set of estimates."""

    def __init__(self, campaign: Campaign) -> None:
        self._evidence = evidence = Evidence(campaign)
        offers = [offer.name for offer in campaign.offers] or [""]
        self._races = {offer: FrontRace(evidence.estimator_of(offer)) for offer in offers}
        self._question = OwnQuestion(evidence)

    def hear(self, lines: bytes) -> None:
        """Take in the next saved results, as JSON lines."""
        for result in _RESULTS.decode_lines(lines):
            self.tell(result)

    def tell(self, result: Result) -> None:
        """Take in a saved result of any stage."""
        self._evidence.add(result)
        self._races[result.design.offer].tell(result)
        self._question.tell(result)

    def advise(self, brief: Brief) -> Advice:
        """What to score next, by all that it has been told."""
        rounds = {o: self._races[o].next_round(own) for o, own in brief.situations.items()}
        return self._question.advise(brief, rounds)
