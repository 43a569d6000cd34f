"""Three rejected ways to make a replay cheaper, each against a replay of every flow.

Run `python -m experiments.replay_short_cuts.compare`.
"""

import argparse
from pathlib import Path

import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.simulate.fine import details
from fabricsearch.simulate.fine.timing import Trial
from validation.fine.at_scale import cut_down, every_flow_s
from validation.fine.cases import Case, textbook
from validation.fine.packets import Setting, build_case


def bunched_rings():
    """Run a ring's equal steps as a few longer ones, whatever starts or ends meanwhile."""
    campaign = load_campaign(Path("examples/16k.yaml"))
    case = Case(campaign, textbook("fat-tree:51.2T:1x400G:4:1", campaign).graph, shuffle=0)
    plan, exact_s = case.plan, every_flow_s(case, window=0.05)
    print(f"paced: {case.timing().paced_s / exact_s - 1:+.2%}")
    for most in (8, 16, 64):
        steps = np.minimum(plan.steps, most)
        case.plan = plan._replace(size=plan.size * plan.steps / steps, steps=steps)
        print(f"{most} steps: {every_flow_s(case, window=0.05) / exact_s - 1:+.2%}")


def never_followed():
    """Replay every scattered job over its loads alone, also where its flows could be followed."""
    sizes = {"gpus": 2048, "layers": 8, "micro_batches": 2, "ep": None, "nic_failover": "server"}
    campaign = cut_down(argparse.Namespace(campaign=Path("examples/16k.yaml"), workload=1, **sizes))
    case = Case(campaign, textbook("rail-only:25.6T:2x200G:2:1", campaign).graph, shuffle=0)
    exact_s, trial = every_flow_s(case), Trial(case.lengths, case.routed, case.seed)
    print(f"followed: {case.fine_s() / exact_s - 1:+.2%}")
    loads_s = trial.replayed_s([details.Choice(details.UNCOUPLED[0], 0)])
    print(f"loads alone: {loads_s / exact_s - 1:+.2%}")


def pooled_by_loads():
    """Pool equally loaded resources, wherever else their flows go."""
    case = build_case(Setting("fair", 1, 256, "MoE step", "dragonfly"), None)
    exact_s = every_flow_s(case)
    print(f"pooled by flows: {case.fine_s() / exact_s - 1:+.2%}")
    details.CLOSELY, details.FOLLOWED = (), details.FOLLOWED[1:]
    print(f"pooled by loads: {case.fine_s() / exact_s - 1:+.2%}")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    bunched_rings()
    never_followed()
    pooled_by_loads()
