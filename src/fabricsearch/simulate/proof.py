"""Score a few small known wirings. This loads every kernel, and checks every bit of the scores."""

import hashlib
import json
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

import msgspec

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.digest import PROOF
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.stage import Recheck
from fabricsearch.simulate.pieces import Outcome, Spread, in_turn
from fabricsearch.simulate.result import STAGES, Stage

Aside = Callable[[Callable[[], bytes]], Callable[[], bytes]]
"""May begin some work elsewhere. Returns what gives its outcome."""

_CAMPAIGN = {
    "name": "proof",
    "cluster": {"gpus": 48, "gpus_per_server": 4},
    "hardware": {
        "switches": [{"name": "switch", "price": 9000, "watts": 400, "ports": {"200": 24}}],
        "nics": [{"name": "nic", "ports": 2, "gbps": 200, "price": 1500}],
        "cables": [{"name": "optic", "gbps": 200, "max_m": 100, "price": 600, "price_per_m": 1}],
    },
    "workloads": [
        {
            "name": "experts",
            "model": {"layers": 4, "hidden": 2048, "seq_len": 2048, "experts": 12, "top_k": 2},
            "parallel": {"pp": 2, "ep": 12},
            "global_batch": 48,
        }
    ],
}
_LAYERS = {"layers": 7, "hidden": 1024, "seq_len": 2048}
_UNEVEN = {
    "cluster": {"gpus": 24, "gpus_per_server": 6, "nic_failover": "server", "scattered_share": 0},
    "workloads": [
        {"name": "straddling", "model": _LAYERS, "parallel": {"pp": 3}, "global_batch": 24},
        {
            "name": "side-by-side",
            "model": _LAYERS | {"experts": 4, "top_k": 2, "moe_layers": 2},
            "parallel": {"pp": 3, "ep": 4, "virtual_stages": 2, "order": ["tp", "pp", "dp"]},
            "global_batch": 24,
        },
    ],
}
"""Stages that share servers. A dead leaf leaves half of a server's GPUs with no port."""
_SIX_LAYERS = _LAYERS | {"layers": 6}
_CROWDED = {
    "cluster": {"gpus": 72, "gpus_per_server": 4, "gpu_tflops": 20_000},
    "workloads": [
        {
            "name": "floored",
            "model": _SIX_LAYERS,
            "parallel": {"pp": 3, "order": ["tp", "pp", "dp"]},
            "global_batch": 72,
        },
        {
            "name": "coarse",
            "weight": 0.01,
            "model": _SIX_LAYERS | {"experts": 36, "top_k": 2},
            "parallel": {"pp": 2, "ep": 36},
            "global_batch": 288,
        },
    ],
}
"""One step is that of its busiest link. The other weighs so little that its replay is coarse."""
_THIN_AND_LARGE = (
    Attached(gbps=200, group=5, copies=2),
    Upper(parent=0, gbps=200, uplinks=1, switches=1, planes=2),
    Upper(parent=0, gbps=200, uplinks=18, switches=18, pod_size=1),
)
"""Its idle switches are so many that those to fail are chosen as on a large fabric."""
_SPINES = Upper(parent=0, gbps=200, uplinks=2, switches=2)
_RING_AND_TREE = (
    Attached(gbps=200, group=4, stride=2, dimensions=(Dimension("ring", 200, 12),)),
    Attached(gbps=200, group=10),
    Upper(parent=1, gbps=200, uplinks=3, switches=4),
)
_DENSE = {
    "cluster": {"gpus": 24, "gpus_per_server": 4, "gpu_tflops": 100, "scattered_share": 0.5},
    "workloads": [{"name": "dense", "model": _LAYERS, "parallel": {"pp": 2}, "global_batch": 24}],
}
"""Its final stage has hashed flows, and is quick all the same."""
_TWO_PLANES = Genome((Attached(gbps=200, group=6, copies=2, stride=2), _SPINES))
_KNOWN: tuple[tuple[str, Mapping[str, object], Genome, tuple[Stage, ...]], ...] = (
    ("ecmp", {}, _TWO_PLANES, STAGES),
    ("ecmp", _DENSE, _TWO_PLANES, ("final",)),
    ("spray", {}, Genome(_RING_AND_TREE), STAGES),
    ("spray", _UNEVEN, Genome((Attached(gbps=200, group=3), _SPINES)), STAGES),
    ("spray", _CROWDED, Genome(_THIN_AND_LARGE), (*STAGES, "final")),
)


def small_evaluator(routing: str, spread: Spread = in_turn, /, **sections: object) -> Evaluator:
    """The self-test's evaluator, perhaps with other sections in its campaign."""
    campaign = _CAMPAIGN | sections | {"routing": routing}
    return Evaluator(parse_campaign(json.dumps(campaign).encode()), spread)


def proof_digest(aside: Aside = lambda work: work) -> str:
    """A digest of the keys, costs and scores of the known wirings, in all stages and routings.

    Final scores take half of the time and load no further kernel, so they are handed to `aside`.
    """
    finals = [
        aside(partial(_record, *known[:3], ["final"])) if "final" in known[3] else bytes
        for known in _KNOWN
    ]
    earlier = [_record(*known[:3], [s for s in known[3] if s != "final"]) for known in _KNOWN]
    records = (own + final() for own, final in zip(earlier, finals, strict=True))
    return hashlib.sha256(b"".join(records)).hexdigest()[:32]


def _record(
    routing: str, sections: Mapping[str, object], genome: Genome, stages: list[Stage]
) -> bytes:
    """It also has a later stage's runs, since the choice of failures seldom moves a score."""
    noted = []

    def noting_runs(
        work: Callable[..., Outcome], parts: Sequence[Any], each_s: float = 0, /, *given: Any
    ) -> Iterator[Outcome]:
        batches = parts if getattr(work, "__func__", None) is Recheck.runs else ()
        runs = [(int(part.node), part.job, part.draw) for batch in batches for part in batch]
        noted.append(msgspec.json.encode(sorted(runs)) if runs else b"")
        return in_turn(work, parts, each_s, *given)

    evaluator = small_evaluator(routing, noting_runs, **sections)
    for stage in stages:
        result = evaluator.score(evaluator.prepare(genome), stage)
        step = result.step_time_s, result.step_time_error_s
        scores = (
            *step,
            result.resilience,
            result.failure_error,
            result.link_slowdowns,
            result.workloads,
        )
        noted.append(msgspec.json.encode([result.key, result.cost, *scores]))
    return b"".join(noted)


def prove(aside: Aside = lambda work: work) -> None:
    """Load every kernel, and raise unless the known wirings get their known results."""
    if (digest := proof_digest(aside)) != PROOF:
        raise RuntimeError(f"the known wirings' results have the digest {digest}, not {PROOF}")
