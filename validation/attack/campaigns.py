"""The teams' campaigns, resized, and with no textbook design to start from."""

import json
from pathlib import Path

from fabricsearch.campaign.load import load_campaign

TEAMS = Path(__file__).parents[2] / "benchmarks" / "teams"


def write_unseeded(team: Path, gpus: int, evaluations: int, out: Path) -> None:
    """Write a team's campaign for so many GPUs. Each GPU keeps its share of the batch."""
    values = load_campaign(team).model_dump(mode="json", exclude_none=True)
    before = values["cluster"]["gpus"]
    values["cluster"]["gpus"] = gpus
    for workload in values["workloads"]:
        del workload["gpus"], workload["parallel"]["dp"]
        workload["global_batch"] = workload["global_batch"] * gpus // before
    values["search"] |= {"evaluations": evaluations, "start_from_known": False}
    out.write_text(json.dumps(values, indent=1))
