"""Run the node in the folder given, with its servers."""

import sys
from pathlib import Path

from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.supervise.supervisor import run_node

if __name__ == "__main__":
    run_node(Site.load(Path(sys.argv[1])))
