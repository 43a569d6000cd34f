"""A node with a simpler rule for unproven disks, named by the variable RULE."""

import os

from fabricsearch.service.node.policy import decide
from tests.service.node import bare_node


def start_at_once(view, sight):
    """What plain etcd does."""
    return decide.Start()


def start_together(view, sight):
    """Wait for everyone, but do not compare logs."""
    everyone = len(view.peers) + 1 == len(sight.voters)
    return decide.Start() if everyone else decide.Wait("the others")


if __name__ == "__main__":
    rules = {"at-once": start_at_once, "together": start_together}
    ours = decide._without_majority

    def without_majority(view, sight):
        rule = rules.get(os.environ["RULE"])
        if rule is None or view.seeded:
            return ours(view, sight)
        if view.me.held:
            return rule(view, sight)
        return decide.Start() if view.me.paused else decide.Wait("a leader")

    decide._without_majority = without_majority
    bare_node.main()
