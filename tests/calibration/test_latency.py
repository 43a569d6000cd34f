"""A ring test's latency is not taken for slow links."""

import pytest

from fabricsearch.campaign.errors import InputError
from tests.calibration.test_fit import fitted, stated

MIB = 2**20
POLARIS = {"gpu": "a100", "gpus_per_server": 4, "gpus": 2160}


def log(hosts, each, times_us):
    """`times_us` is by the size in MiB."""
    ranks = hosts * each
    lines = [
        f"# Rank {n} Pid 7 on h{n // each} device {n % each} [0x{n % each}]" for n in range(ranks)
    ]
    for mib, time_us in times_us.items():
        algbw = mib * MIB / time_us / 1e3
        timing = f" {time_us:.1f} {algbw:.2f} {algbw * 2 * (ranks - 1) / ranks:.2f} 0"
        lines.append(f"{mib * MIB} {mib * MIB // 4} float sum -1{2 * timing}")
    return "\n".join([*lines, "# Avg bus bandwidth : 1"])


def ring(hosts, latency_us, sizes, efficiency=0.92):
    bytes_per_us = 8 * 50e3 * efficiency / (2 - 2 / (8 * hosts))
    return log(hosts, 8, {mib: latency_us + mib * MIB / bytes_per_us for mib in sizes})


def cluster_after(test, **cluster):
    measured = {"design": "rail-optimized", "nccl_tests": test}
    return fitted(stated(measured, cluster={"scale_up_gbps": 9000, **cluster}, gpus=32)).cluster


@pytest.mark.parametrize("times", [0.7, 1, 3])
def test_several_sizes_tell_the_latency_from_the_bandwidth(times):
    """NCCL's own latency for a ring of 512 GPUs is 4,810 µs."""
    cluster = cluster_after(ring(64, 4810 * times, (128, 256, 512, 1024)))
    assert cluster.link_efficiency == pytest.approx(0.92, abs=0.005)
    assert cluster.nccl_latency == pytest.approx(times - 0.1, abs=0.03)  # The hops have the rest.


def test_one_size_is_enough_only_if_it_is_large():
    with pytest.raises(InputError, match=r"latency from bandwidth.*-e 16G.* up to 256 GPUs"):
        cluster_after(ring(64, 5300, [1024]))
    cluster = cluster_after(ring(64, 5300, [32 * 1024]))
    assert (cluster.link_efficiency, cluster.nccl_latency) == (pytest.approx(0.92, abs=0.005), 1)


def test_a_machine_with_far_more_latency_than_nccls_is_not_fitted_from_two_sizes():
    with pytest.raises(InputError, match="too small to tell"):
        cluster_after(ring(4, 20_000, (4096, 8192)))


def test_a_time_that_hardly_grows_with_the_size_fits_nothing():
    with pytest.raises(InputError, match="too small to tell"):
        cluster_after(log(64, 8, {256: 45143, 512: 44203, 1024: 45853}))


def polaris(hosts, times_us):
    """Each host's four GPUs share two 200G NICs."""
    rows = [f"gpu{n},leaf,200" if n % 2 == 0 else f"gpu{n},none" for n in range(4 * hosts)]
    measured = {"design": "\n".join(["a,b,gbps", *rows]), "nccl_tests": log(hosts, 4, times_us)}
    return fitted(stated(measured, cluster=POLARIS, gpus=32)).cluster.link_efficiency


def test_argonnes_runs_give_one_efficiency():
    """They are from argonne-lcf/alcf-nccl-tests, under NCCL 2.21. The large one ran a tree."""
    assert polaris(8, {256: 14375, 512: 28691, 1024: 57191}) == pytest.approx(0.73, abs=0.01)
    with pytest.raises(InputError, match="NCCL_ALGO=Ring and larger messages"):
        polaris(540, {256: 20295, 512: 38131, 1024: 73737})
