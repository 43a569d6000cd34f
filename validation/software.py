"""Training software other than the default."""

UNTUNED = {
    "recompute": "selective",
    "gradient_bytes": 2,
    "distributed_optimizer": False,
    "dispatcher": "alltoall",
    "dp_overlap": 0,
    "ep_overlap": 0,
    "tp_overlap": 0,
    "pp_overlap": True,
    "flows_per_pair": 1,
}
"""A plain all-reduce after the step, a plain all-to-all, and only the pipeline's sends hidden."""
