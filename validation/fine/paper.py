"""Set the fine stage beside the findings of the ATOP and ZCube paper (Yan et al., SIGCOMM 2025)."""

import argparse
from statistics import fmean

from validation.fine.cases import Case, finalist, network_and_ports, small_campaign, textbook
from validation.software import UNTUNED

LEAF_SLOWDOWNS = {
    "rail-optimized": 0.469,
    "rail-only": 0.462,
    "bcube": 0.150,
    "hpn": 0.090,
    "zcube": 0.028,
}
ALL_TO_ALL_MS = {
    "zcube": 2.05,
    "hpn": 2.61,
    "bcube": 3.98,
    "rail-optimized": 4.51,
    "dragonfly": 5.2,
}
GPT3 = {"layers": 96, "hidden": 12288, "seq_len": 2048}
PAIRED_FREELY = {"port_pairing": "best"}
"""The paper's routing chooses both ends' ports, as stock NCCL does not."""


def collective_s(family, collective, gpus, radix, routing, gpus_per_server, seeds=1):
    """64 MB from each GPU in an all-to-all, or GPT-3's first layer in an all-reduce."""
    workload = {"model": {**GPT3, "layers": 1}, "global_batch": gpus, **UNTUNED}
    cluster = PAIRED_FREELY | {"gpus_per_server": gpus_per_server}
    if collective == "all-to-all":
        model = {"layers": 1, "hidden": 8000, "seq_len": 4000, "experts": gpus, "top_k": 1}
        workload |= {"model": model, "parallel": {"ep": gpus}}
    else:
        workload["collective"] = collective
        cluster["scale_up_gbps"] = 1_000_000  # Its part within servers would hide the fabric's.
    campaign = small_campaign(gpus, workload, radix, routing, **cluster)
    case = Case(campaign, textbook(family, campaign).graph)
    if collective == "all-to-all":
        case.only("all_to_all")
    return fmean(case.fine_s(seed) - case.least_s for seed in range(seeds))


def gpt3_campaign(collective, routing):
    """The paper's job on 4,096 GPUs and 25.6T switches. Its single-homed GPUs outlive a leaf."""
    parallel = {"tp": 8, "pp": 8, "virtual_stages": 3}
    workload = {"parallel": parallel, "global_batch": 1536, "collective": collective}
    workload |= UNTUNED | {"model": GPT3 | {"causal": False}}
    return small_campaign(
        4096,
        workload,
        64,
        routing,
        scattered_share=0,
        drained_share=0,
        nic_failover="server",
        **PAIRED_FREELY,
    )


def leaf_slowdown(family, collective, routing):
    """With each of the first GPU's leaves down."""
    campaign = gpt3_campaign(collective, routing)
    graph = textbook(family, campaign).graph
    leaves = network_and_ports(graph, campaign)[1].leaf[0]
    slowdowns = (finalist(campaign, graph, [leaf]).slowdowns()[0][leaf] for leaf in leaves)
    return " / ".join(f"{slowdown - 1:.1%}" for slowdown in slowdowns)


def main():
    print("ZCube's time over rail-optimized's, sprayed. The paper's testbed found them equal.")
    collectives = "ring", "halving-doubling", "all-to-all"
    print("GPUs | GPUs a server", *collectives, sep=" | ")
    for gpus, size, radix in ((16, 1, 8), (16, 4, 8), (64, 8, 16), (1024, 8, 32)):
        ratios = (
            collective_s("zcube", collective, gpus, radix, "spray", size)
            / collective_s("rail-optimized", collective, gpus, radix, "spray", size)
            for collective in collectives
        )
        print(gpus, size, *(f"{ratio:.3f}" for ratio in ratios), sep=" | ")

    print("\nA 64 MB all-to-all on 64 GPUs under ECMP, ms")
    print("Wiring | Paper | 8 GPUs a server | No scale-up links")
    for family, paper_ms in ALL_TO_ALL_MS.items():
        ours_s = (collective_s(family, "all-to-all", 64, 8, "ecmp", size, 20) for size in (8, 1))
        print(family, paper_ms, *(f"{time_s * 1e3:.2f}" for time_s in ours_s), sep=" | ")

    print("\nSlowdown of GPT-3 at 4,096 GPUs with one leaf down, for each leaf of a GPU")
    settings = [(c, r) for c in collectives[:2] for r in ("spray", "ecmp")]
    print("Wiring | Paper", *map(", ".join, settings), sep=" | ")
    for family, paper in LEAF_SLOWDOWNS.items():
        ours = (leaf_slowdown(family, *setting) for setting in settings)
        print(family, f"{paper:.1%}", *ours, sep=" | ", flush=True)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
