"""Hold the exports of saved results against those of the release that priced them.

python -m validation.quotes.old_orders OLD/bin/python --quotes 500

That Python has 0.6.0, and runs this file too. So imports that it lacks stand in functions.
"""

import argparse
import json
import subprocess
import sys
from collections.abc import Iterator
from hashlib import sha256
from random import Random

import msgspec

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.kernels.loops import compile_loops
from fabricsearch.report.as_saved import as_saved
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.simulate.result import SIMULATOR, Result


def digests(campaign: Campaign, design) -> dict[str, str]:
    """Of each file of the order, whole and by phase."""
    built, found = assemble(design, campaign), {}
    for kind in "bom", "cables", "racks", "moves":
        phases = None, *range(1, 1 + len(campaign.cluster.phases))
        files = (export(campaign, built, kind, ExportOptions(phase=n)).packed()[1] for n in phases)
        found[kind] = sha256(b"".join(files)).hexdigest()[:12]
    return found


def differences(record: dict) -> list[str]:
    """The files that this release exports otherwise than the one that wrote the record."""
    result = msgspec.convert(record["result"], Result)
    own = digests(*as_saved(Campaign.model_validate(record["campaign"]), result))
    return [kind for kind, digest in record["files"].items() if own[kind] != digest]


def _records(seed: int, values: dict, genome: dict) -> Iterator[dict]:
    """With no limits, and under one on power that needs cooler parts."""
    design = msgspec.convert(genome, Genome)
    for _ in range(1 + (seed % 3 == 0)):
        try:
            campaign = parse_campaign(json.dumps(values).encode())
            _, wiring, bill, *_ = assemble(design, campaign)
        except Unbuildable:
            return
        result = {"key": wiring.key, "stage": "screen", "simulator": SIMULATOR["screen"]}
        result |= {"design": genome, "cost": bill.cost, "watts": bill.watts}
        stored, files = json.loads(campaign.model_dump_json()), digests(campaign, design)
        yield {"seed": seed, "campaign": stored, "result": result, "files": files}
        values |= {"limits": {"max_watts": int(bill.watts * Random(seed).uniform(0.95, 1))}}


def main() -> int:
    from fabricsearch.campaign.errors import InputError
    from validation.quotes.cases import case

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("python")
    parser.add_argument("--quotes", type=int, default=500)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--keep", type=argparse.FileType("w"), help="a file for the old records")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.quotes)
    cases = msgspec.json.encode([(seed, *case(seed)) for seed in seeds])
    records = json.loads(subprocess.check_output([arguments.python, "-I", __file__], input=cases))
    if arguments.keep:
        json.dump(records, arguments.keep)
    same = 0
    for record in records:
        try:
            found = differences(record)
        except InputError as refusal:
            found = [str(refusal)]
        same += not found
        if found:
            print(f"  seed {record['seed']}:", *found, flush=True)
    print(f"The same files: {same:,} of {len(records):,}")
    return same < len(records)


if __name__ == "__main__":
    compile_loops()
    if __package__:
        raise SystemExit(main())
    json.dump([record for each in json.load(sys.stdin) for record in _records(*each)], sys.stdout)
