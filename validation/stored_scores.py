"""A request that got a stored score is repeated with no worker, and then in a full store.

python -m validation.stored_scores FOLDER

It is for a cable list whose wiring was first saved with the rows in another order. The list that
was saved is the control. Exits with 1 if a repeat does not get the score.
"""

import argparse
import json
import random
import sys
from pathlib import Path
from urllib.error import HTTPError

from validation.history.load.inputs import make_spec
from validation.history.rig.cluster import Cluster
from validation.history.rig.programs import until


def rows_of(site):
    rows = [f"gpu{gpu},{site}leaf{gpu % 8},400," for gpu in range(64)]
    return rows + [f"{site}leaf{a},{site}spine{b},400," for a in range(8) for b in range(4)]


def bulky(dice):
    """The same wiring, with 100 kB of notes that do not compress."""
    return [f"{row}{dice.randbytes(1000).hex()}" for row in rows_of("")]


def main(options):
    options.folder.mkdir(parents=True)
    with Cluster(options.folder.resolve(), options, private=False) as cluster:
        campaign = json.loads(cluster.call("/v1/campaigns", make_spec("one", 1_000_000)))
        path = f"/v1/campaigns/{campaign['id']}"

        def score(rows):
            design = {"kind": "cables", "csv": "\n".join(["a,b,gbps,note", *rows, ""])}
            try:
                return json.loads(cluster.call(f"{path}/evaluations", {"design": design}))["key"]
            except HTTPError as error:
                return f"{error.code} {error.read().decode()}"

        def is_full():
            return "store is full" in (json.loads(cluster.call(path))["message"] or "")

        lists = {"saved": rows_of(""), "reordered": rows_of("")[::-1]}
        lists["renamed and long"] = rows_of("hall-two-" * 14)
        answers = {"first": {name: score(rows) for name, rows in lists.items()}}
        cluster.workers[0].kill()
        answers["no worker"] = {name: score(rows) for name, rows in lists.items()}
        cluster.workers[0].start()
        dice = random.Random(1)
        until("a full store", lambda: score(bulky(dice)) and is_full(), 200)
        answers["full store"] = {name: score(rows) for name, rows in lists.items()}
    print(json.dumps(answers, indent=2))
    return int(any(each != answers["first"] for each in answers.values()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--port", type=int, default=15000)
    parser.set_defaults(
        nodes=3, servers=1, partitions=3, evaluators=[2], quota_mib=8, upgrade_from=None
    )
    sys.exit(main(parser.parse_args()))
