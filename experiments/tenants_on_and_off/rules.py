"""Hold rules for neighbours that are on or off against final scores of scattered tenants.

python -m experiments.tenants_on_and_off.rules 0 60
"""

import math
import sys
from collections import defaultdict
from functools import cache, partial
from itertools import product

import numpy as np

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.screen.sums import Sum
from validation.screen.tenants import random_mix


def averaged(rounds):
    total = math.fsum(one.thin_duty for one, _ in rounds)
    return tuple((one, one.thin_duty / total) for one, _ in rounds)


def states(choices):
    """Each neighbour is idle or makes one of its choices. These are the chances and the traffic."""
    with_idle = ([((), 1 - sum(duty for _, duty in own)), *own] for own in choices)
    for state in product(*with_idle):
        yield math.prod(duty for _, duty in state), sum((sent for sent, _ in state), ())


def by_round(neighbours):
    return states([[(((one, 1.0),), duty) for one, duty in own] for own in neighbours])


def by_neighbour(neighbours):
    return states([[(averaged(own), sum(duty for _, duty in own))] for own in neighbours])


def mixed(states_of, of_rates, added, pace, neighbours):
    each = [(chance, added(sent)) for chance, sent in states_of(neighbours)]
    if not of_rates:
        return sum(chance * more for chance, more in each)
    return 1 / sum(chance / np.maximum(pace + more, 1e-30) for chance, more in each) - pace


def all_at_once(added, _, neighbours):
    duties = [sum(duty for _, duty in own) for own in neighbours]
    return added(sum(map(averaged, neighbours), ())) * sum(duties) / len(duties)


def one_by_one(added, _, neighbours):
    every, alone = (
        added(sum(map(averaged, neighbours), ())),
        [added(averaged(n)) for n in neighbours],
    )
    choices = [[((n,), sum(duty for _, duty in own))] for n, own in enumerate(neighbours)]
    each = ((chance, [alone[n] for n in on]) for chance, on in states(choices) if on)
    whole = np.maximum(sum(alone), 1e-30)
    return sum(chance * np.maximum(every * sum(on) / whole, np.max(on, 0)) for chance, on in each)


RULES = {
    "every state of rounds": partial(mixed, by_round, False),
    "the same, by rates": partial(mixed, by_round, True),
    "every state of neighbours": partial(mixed, by_neighbour, False),
    "all at once": all_at_once,
    "one by one": one_by_one,
}


def steps_s(screen, crowd, rule):
    members, detours = crowd.members, screen.fabric.detours

    @cache
    def beside(load, peers, sent):
        return Sum(
            [(load, 1.0)], load.flows, [(r.load, size * peers / r.peers) for r, size in sent]
        )

    def added(load, peers, sent):
        more = screen.pace(beside(load, peers, sent)) - screen.pace(load)
        return np.append(np.maximum(more, 0)[:-1], 0)

    def duties(member, more, step_s):
        paces = ((screen.pace(r.load) + more.get(r.load, 0))[:-1].max() for r in member.rounds)
        own = [r.gigabits * pace / step_s for r, pace in zip(member.rounds, paces, strict=True)]
        return [(r, duty / max(1, sum(own))) for r, duty in zip(member.rounds, own, strict=True)]

    more = [{} for _ in members]
    found_s = [crowd._slowed(n, screen.pace, detours, {})[0] for n in range(len(members))]
    for _ in range(3):
        sending = [*map(duties, members, more, found_s)]
        for place, member in enumerate(members):
            others = sending[:place] + sending[place + 1 :]
            own = more[place] = {
                load: rule(partial(added, load, peers), screen.pace(load), others)
                for load, peers in member.peers.items()
            }
            for load in crowd._own_sums(place):
                if parts := [p for p in load.parts if not p.background and p.load in own]:
                    own[load] = np.sum([part.size * own[part.load] for part in parts], 0)
            found_s[place] = crowd._slowed(place, screen.pace, detours, own)[0]
    return found_s


def main():
    errors = defaultdict(list)
    for seed in range(*map(int, sys.argv[1:])):
        campaign, name = random_mix(seed)
        evaluator = Evaluator(campaign)
        candidate = evaluator.prepare(named_baseline(name, campaign).candidate.design)
        final = evaluator.score(candidate, "final").workloads
        wanted = [final[f"mix: {job}"].scattered_s / final[job].scattered_s for job in "abcd"]
        reach = connectivity(candidate.wiring.compact, campaign)
        screen, jobs = evaluator._screen(candidate, reach, in_turn), evaluator.placed.scattered
        alone_s, built_s = np.reshape([job.on(screen.pace).healthy_s for job in jobs], (2, -1))
        found = {rule: steps_s(screen, jobs[-1]._crowd, own) for rule, own in RULES.items()}
        for rule, own_s in ({"as built": built_s} | found).items():
            errors[campaign.routing, rule] += [*100 * np.log(own_s / alone_s / wanted)]
    for name, own in errors.items():
        root = math.sqrt(np.mean(np.square(own)))
        print(*name, f"{np.mean(own):+.1f}, {root:.1f}, from {min(own):.0f} to {max(own):.0f}")


if __name__ == "__main__":
    main()
