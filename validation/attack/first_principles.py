"""Checks from first principles, which share no code with the floor plan or the simulators."""

import math
from collections import Counter

import numpy as np


def check_installation(installation, campaign):
    """Switches fit their racks, ports their switches, and each cable spans its two racks."""
    cluster, hardware = campaign.cluster, campaign.hardware
    devices, cables = installation.devices, {cable.name: cable for cable in hardware.cables}
    for rack, switches in Counter(device.rack for device in devices[cluster.gpus :]).items():
        space_u = cluster.switch_space_u if "rack" in rack else cluster.network_rack_u
        assert switches * cluster.switch_height_u <= space_u, rack

    last_column = max(int(gpu.rack.split("rack")[1]) for gpu in devices[: cluster.gpus])
    metres = [_position_m(device.rack, last_column, cluster) for device in devices]
    speeds, ports = [Counter() for _ in devices], set()
    for link in installation.cables:
        (y_a, x_a), (y_b, x_b), cable = metres[link.a], metres[link.b], cables[link.cable]
        run_m = abs(y_a - y_b) + abs(x_a - x_b) + cluster.cable_slack_m
        assert run_m - 1e-9 <= link.length_m <= cable.max_m and link.gbps == cable.gbps, link
        ports |= {(link.a, link.a_port), (link.b, link.b_port)}
        speeds[link.a][link.gbps] += 1
        speeds[link.b][link.gbps] += 1
    assert len(ports) == 2 * len(installation.cables)

    assert not overfull_share(installation, campaign)
    models = {part.name: part for part in (*hardware.switches, *hardware.nics)}
    for device, used in zip(devices, speeds, strict=True):
        parts = [models[name] for name in device.parts]
        if device.tier:
            assert sum(count / parts[0].ports[gbps] for gbps, count in used.items()) < 1 + 1e-9
        else:
            assert len(parts) <= campaign.limits.max_nics_per_gpu
            assert used <= Counter(nic.gbps for nic in parts for _ in range(nic.ports))


def overfull_share(installation, campaign):
    """The share of switches that lack cages if one cage holds one kind of cable.

    A switch is taken to have as many cages as its fastest ports.
    """
    ports = {switch.name: switch.ports for switch in campaign.hardware.switches}
    ends = Counter(
        (node, link.gbps, link.cable) for link in installation.cables for node in (link.a, link.b)
    )
    overfull = Counter()
    for (node, gbps, _), count in ends.items():
        if (device := installation.devices[node]).tier:
            counts = ports[device.parts[0]]
            overfull.setdefault(node, -counts[max(counts)])
            overfull[node] += math.ceil(count * counts[max(counts)] / counts[gbps])
    return np.mean([extra > 0 for extra in overfull.values()])


def _position_m(rack, last_column, cluster):
    row, place = rack.split("-")
    number = int(place[4:])
    column = {"rack": number, "west": 1 - number, "east": last_column + number}[place[:4]]
    return int(row[3:]) * cluster.row_pitch_m, column * cluster.rack_pitch_m


def least_step_s(workload, cluster, graph):
    """A floor under a packed step: the computation and, if dense, the bubble and the gradients.

    What does not overlap of the first stage's all-reduce adds to its computation. A server that
    holds one stage's replicas, in a ring of n, sends 2 (n - 1) / n of them through its ports.
    """
    model, parallel, size = workload.model, workload.parallel, cluster.gpus_per_server
    block = (3 if model.gated else 2) * model.hidden
    width = model.attention_hidden
    attention = model.attention_weights or (2 + 2 * model.kv_ratio) * model.hidden * width
    dense = model.layers * attention + (model.layers - model.moe_layers) * block * model.ffn_hidden
    routed = model.top_k * (model.moe_latent or model.hidden) / model.hidden
    visited = (
        dense + model.moe_layers * (routed + model.shared_experts) * block * model.expert_hidden
    )
    flops_per_s = (workload.gpu_tflops or cluster.gpu_tflops) * 1e12
    token_flops = 6 * visited + (6 if model.causal else 12) * model.layers * model.seq_len * width
    tokens = workload.copies * workload.global_batch * model.seq_len
    compute_s = tokens * token_flops / (workload.gpus * flops_per_s)

    if model.experts:
        return compute_s
    chunks, virtual = parallel.pp * parallel.virtual_stages, parallel.virtual_stages
    least_chunk = model.layers // chunks / model.layers
    passes = workload.micro_batches * virtual + parallel.pp - 1
    chunk_flops = workload.micro_batch * model.seq_len * token_flops * least_chunk / parallel.tp
    compute_s = passes * chunk_flops / flops_per_s

    servers = parallel.tp * parallel.dp // size
    if servers < 2:
        return compute_s
    gathered = workload.weight_bytes if workload.distributed_optimizer else workload.gradient_bytes
    exposed_bytes = (1 - workload.dp_overlap) * (workload.gradient_bytes + gathered) / 2
    gradient_bits = 8 * exposed_bytes * dense * least_chunk * virtual
    gpu_gbps = np.bincount(graph.a, graph.gbps * graph.links)[: cluster.gpus].max()
    server_gbps = size * min(gpu_gbps, cluster.host_gbps)
    return compute_s + 2 * (servers - 1) / servers * gradient_bits / (server_gbps * 1e9)
