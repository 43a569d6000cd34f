"""What is known to be wrong with the scores of earlier simulators."""

from fabricsearch.campaign.model import Campaign
from fabricsearch.simulate.result import SIMULATOR
from fabricsearch.simulate.scores import placement_shares

_FAULTS = {
    2: "Some of its step times are far off, such as an all-reduce on racks that is 25 times too "
    "slow, its bills ignore a cable list's quantities, and it called searches settled too soon.",
    3: "Some of its step times are off by several percent, its errors are too small, and it "
    "miscounts the GPUs that a failure cuts off.",
}
"""By the last version that had them."""
_BEFORE_FINALS = 4
"""`final-1` came out with `fine-5`."""


def version_of(simulator: str) -> int | None:
    """The number in a name such as `fine-3`, on one scale for all stages."""
    stage, _, number = simulator.rpartition("-")
    return int(number) + _BEFORE_FINALS * (stage == "final") if number.isdecimal() else None


def outdated_notes(simulator: str) -> list[str]:
    """A warning to go with that simulator's scores, if a later one has replaced it."""
    current = {name.rpartition("-")[0]: version_of(name) for name in SIMULATOR.values()}
    version, ours = version_of(simulator), current.get(simulator.rpartition("-")[0])
    if version is None or ours is None or version >= ours:
        return []
    faults = next((f" {words}" for last, words in _FAULTS.items() if version <= last), "")
    return [
        f"These scores are by {simulator}, an old simulator with known mistakes.{faults}"
        " Before you order, start a new campaign --from this one's ID or folder, or afresh if you"
        " have only its archive."
    ]


def lenient_notes(campaign: Campaign) -> list[str]:
    """A warning if it is kinder to wirings than the defaults, as those of old releases are."""
    cluster, assumed = campaign.cluster, []
    if "drained" not in placement_shares(cluster) and cluster.scattered_share < 1:
        assumed.append("no host is ever out of use (see cluster.drained_share)")
    nics = (nic for each in campaign.by_offer().values() for nic in each.hardware.nics)
    if cluster.port_pairing == "best" and any(nic.ports > 1 for nic in nics):
        assumed.append("ports pair freely, unlike in stock NCCL (see cluster.port_pairing)")
    return [
        f"The campaign assumes that {', and that '.join(assumed)}. A pick can rest on that, and be"
        " much slower once built. Campaigns that 0.5.0 or earlier stored are read so, but the"
        " files that you wrote for them are not."
    ] * bool(assumed)
