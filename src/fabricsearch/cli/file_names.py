"""The names of the files in a run's folder and in an archive."""

import re
from pathlib import Path

from fabricsearch.simulate.result import ALL_STAGES, EXTRA_STAGES, STAGES, Stage

FORMAT = "format.json"
INPUT = "campaign.json"
STATUS = "status.json"
MARKED = "marked.json"
PROPOSALS = "proposals.json"
WHAT_IF = "whatif.json"
FRONTS: dict[Stage, str] = {stage: f"front-{stage}.json" for stage in ALL_STAGES}
FRONTS["fine"] = "front.json"
RESULTS = "results.jsonl"
EXTRA_RESULTS = "results-{}.jsonl"
LOGS: dict[str, tuple[Stage, ...]] = {RESULTS: STAGES}
LOGS |= {EXTRA_RESULTS.format(stage): (stage,) for stage in EXTRA_STAGES}
"""The stages in each file of results. Scripts that read the first meet none that is new."""
REPORT = "report.html"
FRONT_CSV = "front.csv"
WRITTEN = (FORMAT, INPUT, STATUS, *LOGS, MARKED, PROPOSALS, REPORT, FRONT_CSV, *FRONTS.values())
WRITTEN += (WHAT_IF,)
"""All that a run writes from its store."""
CAPPED = "max-order-{:.15g}.zip"
"""The archive of a capped copy, which is written for a question with that filter on the order."""
FUTURE = "{}.zip"
"""The archive of a future or of any other capped copy, by its ID."""
COPY_OF = "copy-of.txt"
"""In a capped copy's archive, the digest of what it was made from."""
STORE = "store.sqlite"
LOG = "service.log"
LOCK = ".lock"
_NAMED_BY_CONTENT = r"cables-[0-9a-f]{64}\.csv|max-order-[\d.e-]+\.zip"
OF_A_FUTURE = re.compile(r"(max-order-[\d.e-]+|[0-9a-f]{12}(-[0-9a-f]{12})+)\.zip")


def is_run_file(name: str) -> bool:
    """Whether a run writes a file of this name, or its store does."""
    name = name.casefold()  # As some file systems do.
    stored = name.startswith(STORE) or re.fullmatch(_NAMED_BY_CONTENT, name)
    return name in (*WRITTEN, LOG, LOCK) or bool(stored)


def belongs_to_run(path: Path) -> bool:
    """Whether a path leads to one of a run's own files, written yet or not."""
    path = path.resolve()
    folder = path.parent
    is_run = (folder / STORE).exists() or all((folder / n).exists() for n in (INPUT, RESULTS))
    return is_run and is_run_file(path.name)
