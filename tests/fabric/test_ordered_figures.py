"""An ordered wiring has its order's parts in all of its figures, and none of its price's."""

import json
from collections import Counter
from contextlib import suppress

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.claims import stated_claims
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.claims import Claim
from fabricsearch.decision.filters import UNFILTERED
from fabricsearch.decision.orders import Orders
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.order.stored import unpacked
from fabricsearch.fabric.textbook import textbook_builds
from fabricsearch.report.claims import Trial, _margins
from fabricsearch.simulate.evaluator import Evaluator
from validation.history.load.inputs import make_spec

GENOME = Genome((Attached(200, 16, stride=8), Upper(0, 400, 1, 1)))
RATES = {"sw16": 0.005, "sw32": 0.2}


def parsed(values):
    return parse_campaign(json.dumps(values).encode())


def test_each_phase_s_power_and_the_failure_rates_are_those_of_the_order_s_lines():
    spec = make_spec("grown", 1, gpus=128, feature="shuffles") | {"limits": {}}
    spec["cluster"] |= {
        "phases": [{"gpus": 64}, {"gpus": 128, "months": 12}],
        "servers_per_rack": 2,
    }
    for switch, watts in zip(spec["hardware"]["switches"], (320, 640), strict=True):
        switch |= {"watts": watts, "failures_per_year": RATES[switch["name"]]}
    evaluator = Evaluator(parsed(spec | {"growth": {"max_moved_cables": 0}}))
    candidate = evaluator.prepare(GENOME)
    screen, order = (evaluator.score(candidate, stage) for stage in ("screen", "order"))
    priced, bought, watts = Orders([order]).priced(screen), Counter(), 0
    items = unpacked(order.order.layout, candidate.wiring.graph).items
    for phase, by_price, lines in zip(priced.phases, screen.phases, items, strict=True):
        for line in lines:
            bought[line.part.name] += line.quantity
            watts += line.quantity * line.part.milliwatts / 1000
        assert phase.watts == watts != by_price.watts
        assert sum(phase.optics[:2]) == bought["twin"] + bought["quad"]
    due = sum(rate * bought[name] for name, rate in RATES.items()) / priced.switches
    assert priced.failure_rates["switch"] == pytest.approx(due) != screen.failure_rates["switch"]


@pytest.mark.parametrize("feature", ["", "site", "phases"])
def test_a_price_that_is_no_floor_has_every_figure_of_its_order(feature):
    spec = make_spec("plain", 1, feature=feature)
    spec["hardware"]["cables"][1] |= {"failures_per_year": 0.03, "watts": 14}
    evaluator, orders = Evaluator(campaign := parsed(spec)), []
    for build in list(textbook_builds(campaign))[:8]:
        with suppress(Unbuildable):
            orders.append(evaluator.score(evaluator.rebuild(build.genome), "order"))
    assert orders and all(order.is_as_priced for order in orders)


def test_a_claimed_rate_is_weighed_by_the_parts_of_the_order():
    def offered(rate):
        spec = make_spec("claimed", 1, gpus=128, feature="shuffles") | {"limits": {}}
        spec["hardware"]["switches"][1]["failures_per_year"] = rate
        offers = [{"name": name, "hardware": spec["hardware"]} for name in "AB"]
        return parsed({k: v for k, v in spec.items() if k != "hardware"} | {"offers": offers})

    def training_cost(campaign):
        evaluator = Evaluator(own := campaign.for_offer("A"))
        candidate = evaluator.prepare(replace(GENOME, offer="A"))
        screen, order = (evaluator.score(candidate, stage) for stage in ("screen", "order"))
        [point] = points([Orders([order]).priced(screen)])
        return point.result, Ranking(own, [point]).training_cost(point, 3000)

    campaign = offered(0.2)
    (wiring, _), (_, bar) = training_cost(campaign), training_cost(offered(2))
    stated = next(each for each in stated_claims(campaign) if each.offer == "A")
    claim = Claim(offer="A", field=stated.name, stated=stated.value, rival="B", rivals=0.2)
    own = campaign.for_offer("A")
    trial = Trial(stated, claim, own, [wiring], 3000, UNFILTERED, bar, is_winner=True)
    assert _margins(trial)(2.0) == pytest.approx(0, abs=1e-9 * bar)
