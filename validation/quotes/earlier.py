"""Run by an earlier release's Python. Each line in is a campaign and a genome, and out its bill."""

import json
import sys

import msgspec
import numba  # noqa: F401  # With this loaded, a release compiles its loops.

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.installation import install

if __name__ == "__main__":
    for line in sys.stdin:
        values, genome = json.loads(line)
        try:
            campaign = Campaign.model_validate(values)
            built = assemble(msgspec.convert(genome, Genome), campaign)
        except InputError:
            print("null", flush=True)
            continue
        shuffles = {each.name for each in campaign.hardware.fibres if min(each.ends) > 1}
        has_shuffles = any(each.name in shuffles for each in install(built, campaign).lines)
        print(json.dumps([built.bill.cost, has_shuffles]), flush=True)
