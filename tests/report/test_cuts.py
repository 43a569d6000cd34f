"""A stated cut wins when the quote is really changed to it, whatever discounts that loses."""

import json
from random import Random

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.cuts import Cuts
from fabricsearch.decision.offers import bid_notes, bids
from fabricsearch.decision.orders import with_order
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.shared_parts import SharedParts
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.simulate.ordering import order_result
from fabricsearch.simulate.result import PhaseScore
from tests.report import samples

GENOME = Genome((Attached(400, 16), Upper(0, 400, 16, 4)))


def offer(name, times, discounts=(), ports=1):
    """It lists that wiring at so many times 688,000."""
    hardware = {
        "switches": [{"name": "sw", "price": 20_000 * times, "ports": {400: 32}}],
        "nics": [{"name": "nic", "ports": ports, "gbps": 400, "price": 1500 * times}],
        "cables": [{"name": "aoc", "gbps": 400, "max_m": 100, "price": 1000 * times, "watts": 9}],
    }
    return {"name": name, "hardware": hardware | {"discounts": discounts}}


def campaign(*offers, cluster=(), **more):
    model = {"layers": 4, "hidden": 1024, "seq_len": 1024}
    values = {"name": "bids", "cluster": {"gpus": 128, "gpu_price": 35_000, **dict(cluster)}}
    values["workloads"] = [{"name": "job", "model": model, "parallel": {}, "global_batch": 128}]
    values |= {"offers": offers, "failures": {"restart_minutes": 0}, **more}
    return parse_campaign(json.dumps(values).encode(), check=feasibility_problems)


def priced(question):
    for number, each in enumerate(question.offers):
        built = assemble(design := replace(GENOME, offer=each.name), question)
        result, phases = samples.result(number, 1, 2, 0.9), []
        same = {n: getattr(result, n, 0) for n in PhaseScore.__struct_fields__}
        for own, order in zip(built.phases, built.phases and built.rollout.orders, strict=True):
            phases.append(PhaseScore(**same | {"cost": order.cost / 1e9, "watts": own.bill.watts}))
        yield replace(result, design=design, phases=tuple(phases), **built.bill._asdict())


def cuts_of(question):
    return Cuts(*points(priced(question)), SharedParts(question, "a"))


def ranking(cut, least, times=1.25):
    bolt = offer("bolt", times * (1 - cut), [{"from": least, "off": 0.1}])
    return Ranking(question := campaign(offer("acme", 1), bolt), points(priced(question)))


@pytest.mark.parametrize(("least", "cut"), [(860_000, 0.2), (860_001, 0.2), (100_000, 1 / 9)])
def test_a_loser_wins_at_its_cut(least, cut):
    assert bids(ranking(0, least))[1].cut == pytest.approx(cut)
    assert [bids(ranking(cut + by, least))[0].offer for by in (-1e-4, 1e-4)] == ["acme", "bolt"]


def test_a_larger_cut_that_loses_again_is_named():
    note = bid_notes(ranking(0, 731_000))[1]
    assert "(11.2%). A cut between 15.0% and 20.1% may lose again" in note
    assert bids(ranking(0.17, 731_000))[0].offer == "acme"


def test_a_share_that_is_not_that_of_the_total_says_so():
    loses_its_discount, keeps_it = (bid_notes(ranking(0, least))[1] for least in (860_000, 100_000))
    assert "off its list prices" in loses_its_discount and "list prices" not in keeps_it


def test_a_rise_may_give_the_winner_its_discount():
    assert bids(ranking(0, 680_000, 0.9))[0].cut == pytest.approx(1 - 1 / 0.81)


@pytest.mark.parametrize("seed", range(10))
def test_each_phases_order_has_its_own_threshold(seed):
    rng = Random(seed)
    discounts = [{"from": rng.randint(200_000, 400_000), "off": off} for off in (0.05, 0.2)]
    cluster = {"phases": [{"gpus": 64}, {"gpus": 128, "months": 24}]}
    more = {"hardware": {"price_per_watt": 5}, "growth": {"max_moved_cables": 0}}
    cuts = cuts_of(campaign(offer("a", 1, discounts), cluster=cluster, **more))
    for cut in -0.25, 0.125, 0.25, 0.5:
        [after] = priced(campaign(offer("a", 1 - cut, discounts), cluster=cluster, **more))
        assert cuts.cost_after(cut) == pytest.approx(after.cost, abs=0.1)


def test_an_offer_that_misses_a_limit_refuses_no_rival():
    limits = {"survive_any_switch": True, "max_nics_per_gpu": 1}
    assert campaign(
        offer("one", 1), offer("two", 1, ports=2), cluster={"gpu": "b300"}, limits=limits
    )
    with pytest.raises(InputError, match=r"(?s)for offer one, no wiring.*for offer two, no wiring"):
        campaign(offer("one", 1), offer("two", 1), limits=limits)


def test_a_cut_counts_the_discount_on_mixed_nics():
    def mixed(times):
        own = offer("a", times, [{"from": 600_000, "off": 0.25}])
        [nic] = own["hardware"]["nics"]
        cool = {"name": "cool", "price": 3500 * times}
        own["hardware"]["nics"] = [nic | {"watts": 10}, nic | cool]
        limits = {"max_watts": 256 * 9 + 64 * 10, "max_cost": 612_000 * times}
        return campaign(own, limits=limits)

    cuts, [after] = cuts_of(mixed(1)), priced(mixed(0.75))
    assert cuts.cost_after(0.25) == after.cost == 459_000


def sharing(kinds, times, discounts=(), **more):
    """A campaign of one offer, whose own parts are so many `times` as dear. These are shared."""
    own, usual = offer("a", times, discounts), offer("a", 1)["hardware"]
    hardware = more.pop("hardware", {}) | {kind: usual[kind] for kind in kinds}
    own["hardware"] = {kind: each for kind, each in own["hardware"].items() if kind not in kinds}
    return campaign(own, hardware=hardware, **more)


def test_a_loser_is_told_the_cut_that_makes_its_own_prices_the_winners():
    offers = [offer("acme", 1), offer("bolt", 1.25)]
    nics, _ = (each["hardware"].pop("nics") for each in offers)
    question = campaign(*offers, hardware={"nics": nics})
    winner, loser = bids(Ranking(question, points(priced(question))))
    assert (winner.cut, loser.cut) == pytest.approx((-0.25, 0.2))


PHASES = {"phases": [{"gpus": 64}, {"gpus": 128, "months": 24}]}
OWNED = {"years": 5, "price_per_kwh": 0.1}


@pytest.mark.parametrize("kinds", [["nics"], ["cables"], ["nics", "cables"], ["switches"]])
@pytest.mark.parametrize("more", [{}, {"ownership": OWNED}])
@pytest.mark.parametrize("discounts", [[], [{"from": 600_000, "off": 0.1}]])
def test_no_cut_lowers_the_price_of_shared_parts(kinds, more, discounts):
    if discounts:  # Its price is then a floor, and only its order tells its parts.
        check_ordered(lambda times: sharing(kinds, times, discounts, **more))
        return
    cuts = cuts_of(sharing(kinds, 1, discounts, **more))
    for cut in -0.25, 0.125, 0.5:
        [after] = priced(sharing(kinds, 1 - cut, discounts, **more))
        assert cuts.cost_after(cut) == pytest.approx(after.cost, abs=0.1)


@pytest.mark.parametrize("seed", range(6))
def test_an_order_tells_what_each_phase_spends_on_shared_parts(seed):
    rng = Random(seed)
    kinds = rng.sample(["nics", "cables", "switches"], rng.randint(1, 2))
    discounts = [{"from": rng.randint(200_000, 400_000), "off": 0.2}]
    support = {"name": "support", "per": "switch", "price": 900, "discounts": [{"off": 0.3}]}
    more = {"cluster": PHASES, "growth": {"max_moved_cables": 0}, "ownership": OWNED}
    check_ordered(lambda n: sharing(kinds, n, discounts, hardware={"extras": [support]}, **more))


def check_ordered(question_at):
    def ordered(question):
        [result], own = priced(question), question.for_offer("a")
        order = order_result(assemble(result.design, own), own, Catalogue(own))
        return with_order(result, order)

    cuts = Cuts(*points([ordered(question_at(1))]), SharedParts(question_at(1), "a"))
    for cut in -0.25, 0.125, 0.5:
        assert cuts.cost_after(cut) == pytest.approx(ordered(question_at(1 - cut)).cost, abs=0.1)
        windows = cuts.within(cuts.cost_after(cut), float("inf"))
        assert any(least == pytest.approx(cut) for least, _ in windows)
