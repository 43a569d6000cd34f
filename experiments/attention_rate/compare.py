"""Predict published runs under several rules for the rate of attention's scores.

    python -m experiments.attention_rate.compare

The matrices' rate is fitted to each series' first run, on an infinitely fast fabric.
Each line has the other runs' errors, in percent.
"""

from fabricsearch.calibration.curves import root
from fabricsearch.campaign.presets import GPUS
from fabricsearch.simulate.workload.job import place_job
from validation.fine import training_runs as published

NAMES = "long llama", "nemo 70b", "nemo 8b", "torchtitan 405b", "selene", "gb200", "gb300"
RULES = {
    "the same": lambda rate, preset: rate,
    "six sevenths": lambda rate, preset: rate * 6 / 7,
    "two thirds": lambda rate, preset: rate * 2 / 3,
    "at most 75% of the preset": lambda rate, preset: min(rate, 0.75 * preset),
    "at most 55% of the preset": lambda rate, preset: min(rate, 0.55 * preset),
}


def miss(group, run, rate, of_scores):
    run = run._replace(workload=run.workload | {"attention_tflops": of_scores})
    campaign = published._campaign(group, run, rate)
    return place_job(campaign.workloads[0], campaign.cluster).program.least_s / run.measured_s - 1


def misses(group, rule):
    preset = GPUS[dict(group.cluster).get("gpu", "h100")]["gpu_tflops"]
    first, *rest = group.runs
    rate = 1 / root(lambda s: miss(group, first, 1 / s, rule(1 / s, preset)), 1 / 9000, 1 / 50)
    return rate, [miss(group, run, rate, rule(rate, preset)) for run in rest]


def two_lengths(group):
    """The rule that also makes the last run exact."""
    slower = root(lambda k: misses(group, lambda rate, _: rate / k)[1][-1], 1, 30)
    return lambda rate, _: rate / slower


def main():
    for name in (*NAMES, "gb200 in fp8", "gb300 in fp8", "long nemo", "long torchtitan 8b"):
        group = published.GROUPS[name]
        if group.fitted == 2:
            first, last, *others = group.runs
            group = group._replace(runs=[first, *others, last])
        rules = dict(RULES)
        if len(group.runs) > 2 and name != "selene":
            rules["two lengths"] = two_lengths(group)
        print(name)
        for label, rule in rules.items():
            rate, errors = misses(group, rule)
            own = f" and {rule(rate, 0):.0f}" * (label not in RULES)
            print(f"  {label}, {rate:.0f}{own} TFLOP/s:", *(f"{100 * e:+.0f}" for e in errors))


if __name__ == "__main__":
    main()
