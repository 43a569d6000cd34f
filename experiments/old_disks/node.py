"""A node with a simpler rule for unproven disks, named by the variable RULE."""

import os

from fabricsearch.service.node import decide
from tests.service.node import bare_node


def start_at_once(view, roster):
    """What plain etcd does."""
    return decide.Start()


def start_together(view, roster):
    """Wait for everyone, but do not compare logs."""
    everyone = len(view.peers) + 1 == len(roster.voters)
    return decide.Start() if everyone else decide.Wait("the others")


if __name__ == "__main__":
    rules = {"at-once": start_at_once, "together": start_together}
    decide._without_majority = rules.get(os.environ["RULE"], decide._without_majority)
    bare_node.main()
