"""What each step of a collective waits for, whatever the wiring. Every stage reads this."""

from fabricsearch.fabric.floor import Floor
from fabricsearch.fabric.propagation import Delays, delays_of, no_delays
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import Waits


def round_delays(floor: Floor | None, job: Job, index: int, place: int) -> Delays:
    """One round's, with a set for each stage. The library's overhead is part of `direct_s`."""
    collective, stages = job.collectives[index], job.workload.parallel.pp
    if not collective.rounds:
        return no_delays(stages)
    overhead_s, rings = collective.waits[place] if collective.waits else Waits()
    rows, size = collective.rounds[place].traffic[:3], job.cluster.gpus_per_server
    found = delays_of(floor, *rows, stages, rings, size) if floor else no_delays(stages)
    return found._replace(direct_s=found.direct_s + overhead_s)
