"""Seeded campaigns and cable lists of 64 GPUs that mix the features that failures meet."""

import random

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.report.trials import Trials
from tests.simulate.test_tenants import DENSE, MOE, mix, read

HARDWARE = {
    "switches": [{"name": "wide", "price": 9000, "ports": {"100": 256}}],
    "nics": [{"name": f"{n}x100G", "ports": n, "gbps": 100, "price": 900 * n} for n in (1, 2, 4)],
    "cables": [{"name": "optic", "gbps": 100, "max_m": 500, "price": 90}],
}
PACKED = {"gpus": 64, "scattered_share": 0, "hosts_out": 0}


def plain(name, compute_s, senders, receivers, size, **more):
    sent = {"from": senders, "to": receivers, "bytes": size} | more
    return {"name": name, "compute_s": compute_s, "traffic": sent}


def listed(rows):
    return CableList("a,b,gbps,quantity\n" + "".join(f"{a},{b},100,{n}\n" for a, b, n in rows))


def trials_of(rows, *jobs, **sections):
    campaign = read(*jobs, **{"hardware": HARDWARE, "cluster": PACKED} | sections)
    return Trials(campaign, listed(rows))


def random_rows(dice):
    """Each port has leaves of racks, of rails or of a ring, in its own plane or a shared one."""
    ports, is_shared, rows = dice.choice([1, 2, 2, 2, 4]), dice.random() < 0.6, []
    if ports == 2 and is_shared and dice.random() < 0.4:
        size = dice.choice([8, 13, 22])
        leaves = [[f"leaf{(g // size + p) % -(-64 // size)}" for g in range(64)] for p in (0, 1)]
    else:
        kinds = [lambda g: g // 16, lambda g: g // 32, lambda g: g // 8 % 2, lambda g: g % 4]
        leaves = [[*map(dice.choice(kinds), range(64))] for _ in range(ports)]
        leaves = [[f"leaf{p}-{n}" for n in own] for p, own in enumerate(leaves)]
    spines, links = dice.choice([2, 2, 3]), dice.choice([1, 2, 4])
    planes = {leaf: 0 if is_shared else p for p, own in enumerate(leaves) for leaf in own}
    rows += [(f"gpu{g}", leaf, 1) for own in leaves for g, leaf in enumerate(own)]
    return rows + [
        (leaf, f"spine{p}-{n}", links) for leaf, p in planes.items() for n in range(spines)
    ]


def random_job(dice, name, gpus):
    half, kind = gpus // 2, dice.choice(["plain", "plain", "moe", "dense"])
    if kind == "plain":
        ends = f"0-{half - 1}", f"{half}-{gpus - 1}"
        how = dice.choice([{}, {"pattern": "random-gpus"}])
        return plain(name, dice.choice([0.02, 0.1, 0.4]), *ends, dice.choice([2e8, 1e9]), **how)
    stages = dice.choice([1, 2])
    if kind == "dense":
        return DENSE | {"name": name, "gpus": gpus, "parallel": {"tp": 4, "pp": stages}}
    own = {
        "parallel": {"ep": min(32, gpus // stages), "pp": stages},
        "ep_overlap": dice.randint(0, 1),
    }
    return (
        MOE | {"name": name, "gpus": gpus, "dispatcher": dice.choice(["deepep", "alltoall"])} | own
    )


def random_trials(seed, is_mixed=None, **cluster):
    """The first case of a seed that can be built. It has a mix if the seed is odd."""
    for attempt in range(100):
        dice = random.Random(f"{seed} {attempt}")
        own = {"gpus": 64, "nic_failover": dice.choice(["port", "port", "server"])}
        own["port_pairing"] = dice.choice(["position", "position", "best"])
        sizes = dice.choice([(32, 32), (16, 32), (16, 16, 32)])
        if seed % 2 if is_mixed is None else is_mixed:
            jobs = [random_job(dice, name, gpus) for name, gpus in zip("abc", sizes, strict=False)]
            jobs.append(mix(*(job["name"] for job in jobs)))
        else:
            jobs = [random_job(dice, "a", 64)]
        sections = {"cluster": own | cluster, "routing": dice.choice(["spray", "ecmp"])}
        sections["failures"] = {"port_failover": dice.random() < 0.5}
        try:
            trials = trials_of(random_rows(dice), *jobs, **sections)
            trials.evaluator.check_routes(trials.candidate)
        except Unbuildable:
            continue
        return trials
    raise AssertionError("no case can be built")
