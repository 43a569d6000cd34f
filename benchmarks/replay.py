"""Time the screen on frozen proposals, so that two commits meet the same wirings.

Each team's are drawn evenly from the start of a real search, dropped ones included. With --record
the search runs again and they are replaced.
"""

import argparse
import gzip
import resource
import time
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.evaluator import searched
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.design import Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.proof import proof_digest
from fabricsearch.simulate.result import NO_FRONT, Rivals, Scores

HERE = Path(__file__).parent
KEPT, WARM_UP = 400, 10


class Proposal(msgspec.Struct):
    """It has no rivals if it was never screened: it is unbuildable, or its key is not new."""

    design: Design
    rivals: tuple[Scores, ...] | None = None


class Recorder(Evaluator):
    def __init__(self, campaign):
        super().__init__(campaign)
        self.proposals = []

    def prepare(self, design):
        self.proposals.append(Proposal(design))
        return super().prepare(design)

    def score(self, candidate, stage, rivals=None):
        self.proposals[-1].rivals = rivals.scores if rivals else ()
        return super().score(candidate, stage, rivals)


def file_of(team):
    return HERE / "proposals" / f"{team.stem}.jsonl.gz"


def proposals_of(team):
    return msgspec.json.Decoder(Proposal).decode_lines(gzip.decompress(file_of(team).read_bytes()))


def record(team, evaluations):
    recorder = Recorder(load_campaign(team))
    for _ in searched(recorder, evaluations):
        pass
    places = np.linspace(0, len(recorder.proposals) - 1, KEPT).astype(int)
    lines = msgspec.json.Encoder().encode_lines([recorder.proposals[place] for place in places])
    file_of(team).write_bytes(gzip.compress(lines, mtime=0))


def outcome_of(evaluator, proposal):
    try:
        candidate = evaluator.prepare(proposal.design)
        if proposal.rivals is None:
            return "refused"
        evaluator.score(candidate, "screen", Rivals.of(proposal.rivals) or NO_FRONT)
    except Unbuildable as error:
        return error.limit if error.limit in ("beaten", "effort") else "refused"
    return "scored"


def replay(team):
    """A line of the table, and the team's CPU time."""
    evaluator, proposals = Evaluator(load_campaign(team)), proposals_of(team)
    for proposal in proposals[-WARM_UP:]:
        outcome_of(evaluator, proposal)
    counts, times_ms = Counter(), []
    for proposal in proposals:
        start_s = time.process_time()
        counts[outcome_of(evaluator, proposal)] += 1
        times_ms.append(1000 * (time.process_time() - start_s))
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    line = (
        f"{team.stem}: {sum(times_ms) / counts['scored']:.1f} ms a result, 99th percentile "
        f"{np.percentile(times_ms, 99):.0f}, {peak_mb:.0f} MB; "
        + ", ".join(f"{counts[name]} {name}" for name in ("scored", "beaten", "effort"))
    )
    return line, sum(times_ms) / 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("teams", type=Path, nargs="*", default=sorted(HERE.glob("teams/*.yaml")))
    parser.add_argument("--record", type=int, metavar="EVALUATIONS")
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    proof_digest()
    with Pool(options.processes, maxtasksperchild=1) as pool:
        if options.record:
            pool.starmap(record, [(team, options.record) for team in options.teams], 1)
            return
        lines, times_s = zip(*pool.map(replay, options.teams, 1), strict=True)
    print(*lines, f"in all: {sum(times_s):.1f} s", sep="\n")


if __name__ == "__main__":
    main()
