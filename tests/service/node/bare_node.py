"""Run the node in the folder given, without its servers."""

import sys
from pathlib import Path

from fabricsearch.service.node.host.etcd_command import TUNING
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.supervise.supervisor import run_node
from fabricsearch.service.system.json_logs import configure_logging

SNAPSHOT_COUNT = 40
"""Short tests then meet snapshots, as long-lived nodes do."""


class Serverless(Site):
    servers = 0


def main():
    configure_logging("node")
    TUNING["snapshot-count"] = SNAPSHOT_COUNT
    run_node(Serverless.load(Path(sys.argv[1]), listen="".join(sys.argv[2:])))


if __name__ == "__main__":
    main()
