"""Expensive wirings are put off, and returned to while they could still extend the front."""

from collections import Counter
from random import Random

import pytest

from fabricsearch.fabric.space.space import Space
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.proposer import Proposer
from fabricsearch.search.tuning import TUNED
from fabricsearch.service.server.breeder.bookmark import unpacked
from fabricsearch.service.server.breeder.news import packed
from fabricsearch.simulate.result import BestCase
from tests.search.test_coverage import CAMPAIGN, screen_until_settled, still_log, told
from tests.search.world import scored, small_campaign

LEADER, BEHIND = (1, 1, 0.5), (2, 2, 0.1)


def search(work_s, scores, best_case, budget=3000, campaign=CAMPAIGN, extra=10**6):
    """The proposer, and each proposal with whether it was scored. `extra` budget stays unspent."""
    proposer, log, saved = Proposer(Space(campaign), 1, budget=budget + extra), [], 0
    proposer.tell(scored("leader", *LEADER))
    while saved < budget and (proposal := proposer.propose()):
        genome, allowance_s = proposal
        log.append((proposal, is_scored := work_s(genome) <= allowance_s))
        if is_scored:
            proposer.tell(scored(saved := saved + 1, *scores(genome), design=genome))
        else:
            proposer.ended(genome, "effort", 0, BestCase(*best_case(genome), work_s(genome)))
    return proposer, log


def some_take(seconds):
    return lambda genome: seconds if Random(repr(genome)).random() < 0.1 else 0.001


@pytest.mark.parametrize("best", [BEHIND, (0.999, 0.9995, 0.501)])
def test_a_wiring_whose_best_case_is_dominated_or_nearly_tied_never_comes_again(best):
    proposer, log = search(some_take(1), lambda _: BEHIND, lambda _: best)
    assert len({genome for (genome, _), _ in log}) == len(log) > 3100
    assert proposer.untried().put_off == 0


def test_returns_are_rationed_and_go_first_to_best_cases_near_the_fastest():
    def best_case(genome):
        return (0.5, 1, 1) if Random(f"fast {genome}").random() < 0.5 else (0.5, 2, 1)

    work_s = some_take(1)
    proposer, log = search(work_s, lambda _: BEHIND, best_case)
    returned = [genome for (genome, _), is_scored in log if is_scored and work_s(genome) == 1]
    untried = proposer.untried()
    assert 5 < len(returned) < 30
    assert all(best_case(each)[1] == 1 for each in returned[1:])
    assert untried.put_off == sum(not is_scored for _, is_scored in log) - len(returned)
    assert {row.family for row in untried.unscored} <= set(untried.families)


def test_there_is_no_cap_on_a_wiring_that_could_extend_the_front():
    _, log = search(work_s := some_take(100), lambda _: BEHIND, lambda _: (0.5, 0.5, 1), 500)
    assert any(is_scored and work_s(genome) == 100 for (genome, _), is_scored in log)


def test_no_expensive_wiring_is_begun_near_the_end_of_the_budget():
    _, log = search(some_take(1), lambda _: BEHIND, lambda _: (0.5, 0.5, 1), 1000, extra=0)
    assert max(allowance_s for (_, allowance_s), _ in log) < 0.2


def test_the_base_rises_where_every_wiring_is_expensive():
    _, log = search(lambda _: 0.2, lambda _: BEHIND, lambda _: BEHIND, 1000)
    assert sum(is_scored for _, is_scored in log[-500:]) > 250


def test_a_niche_that_gains_gets_larger_allowances():
    costs = (0.9**n for n in range(10**6))

    def scores(genome):
        return (cost := next(costs), cost, 1 - cost) if genome.tiers[0].stride == 2 else BEHIND

    _, log = search(lambda _: 0, scores, None, 600)
    larger = {g.tiers[0].stride for (g, most_s), _ in log if most_s > 4 * TUNED.least_allowance_s}
    assert larger == {2}


def test_a_space_is_exhausted_only_after_every_return():
    tiny = small_campaign(gpus=8, server=2, ports=5, nic_ports=1, max_tiers=1)
    proposer, log = search(lambda _: 1e4, lambda _: BEHIND, lambda _: (0.5, 1, 1), 10**5, tiny)
    assert proposer.is_dry and proposer.exhausted
    assert set(Counter(genome for (genome, _), _ in log).values()) == {2}


@pytest.mark.parametrize(("best_cost", "is_settled"), [(0.5, False), (0.995, True), (2, True)])
def test_a_search_has_not_settled_while_a_promising_wiring_waits(best_cost, is_settled):
    explorer: Explorer = told(still_log("search"), 10**5)
    screen_until_settled(explorer)
    task = explorer.ask(fine=False)
    explorer.unbuildable(task, "effort", best_case=BestCase(best_cost, 1, 1, 1e3))
    trust = explorer.trust()
    assert (trust.verdict == "settled") == is_settled
    assert [row.design for row in trust.unscored] == [task.design] * (not is_settled)


def test_a_successor_keeps_the_promising_wirings_that_wait():
    explorer = told(log := still_log("search")[:100], 10**5)
    task = explorer.ask(fine=False)
    explorer.unbuildable(task, "effort", best_case=(best_case := BestCase(0.5, 1, 1, 1)))
    successor = Explorer(CAMPAIGN, 10**5)
    successor.start_early(unpacked(packed(explorer.hand_over())), len(log))
    for result in log:
        successor.tell(result)
    successor.caught_up()
    successor.inherit(task.design, best_case)
    assert successor.trust().too_slow == 1
    again = successor.ask(fine=False)
    assert again.design == task.design and again.allowance_s > 1


def test_forgetting_a_dominated_wiring_keeps_the_promising_ones_behind_it():
    proposer = Proposer(Space(CAMPAIGN), 1, budget=100)
    genomes = [proposer.propose().genome for _ in range(4)]
    proposer.tell(scored("leader", *LEADER))
    for genome, best in zip(genomes, [BEHIND, BEHIND, (0.5, 1, 1), (0.4, 1, 1)], strict=True):
        proposer.ended(genome, "effort", 0, BestCase(*best, work_s=1e3))
    proposer.propose()
    assert proposer.untried().put_off == 2
