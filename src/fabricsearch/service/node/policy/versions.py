"""Which versions of etcd may run together. No I/O.

- etcd ends at its start if its series is below the cluster's, which rises once every member has
  run a later one.
- 3.6 announces itself by an entry at which 3.4 panics, at every start from then on. It also takes
  the members from a table that only 3.5.26 and later keep right.
"""

from collections.abc import Sequence

from fabricsearch.service.node.policy.report import Report, Version

READS_MEMBERS_FROM_STORE = (3, 6)
_LAST_BEFORE_3_6 = (3, 5, 26)


def refusal_by_own_disk(installed: Version, ran: Version) -> str | None:
    """Why this etcd cannot follow the one that last ran on a disk."""
    if ran and ran < _LAST_BEFORE_3_6 and installed >= READS_MEMBERS_FROM_STORE:
        return f"this node last ran etcd {_shown(ran)}: run it on 3.5, from 3.5.26, before 3.6"
    if installed[:2] < ran[:2]:
        return (
            f"this node last ran etcd {_shown(ran)}, and cannot go back to {_shown(installed)}: "
            f"install {_shown(ran[:2])} again"
        )
    return None


def refusal_by_peers(me: Report, peers: Sequence[Report], unseen: Sequence[str]) -> str | None:
    """Why its member may not start beside these nodes, and the voters that do not answer."""
    if not me.etcd:
        return None
    ran = [peer.etcd_ran for peer in peers if peer.etcd_ran]
    has_3_6 = any(each >= READS_MEMBERS_FROM_STORE for each in (me.etcd_ran, *ran))
    # No cluster's series is above what any member has run. Only a proven disk speaks for itself.
    needed = min(ran)[:2] if ran and me.held else ()
    if me.etcd < (needed := max(needed, _LAST_BEFORE_3_6 if has_3_6 else ())):
        return (
            f"etcd {_shown(me.etcd)} cannot follow the other nodes: install {_shown(needed)} "
            "or later, and start this node again"
        )
    if me.etcd < READS_MEMBERS_FROM_STORE or has_3_6:
        return None
    if early := [x.name for x in peers if (x.etcd_ran or x.etcd) < _LAST_BEFORE_3_6]:
        return (
            f"etcd {_shown(me.etcd)} would stop {', '.join(sorted(early))}: install the others' "
            "version here, and start this node again. All must run 3.5.26 or later before 3.6"
        )
    if unseen:
        return f"the first node with etcd 3.6 checks every other's: start {', '.join(unseen)}"
    return None


def _shown(version: Version) -> str:
    return ".".join(map(str, version))
