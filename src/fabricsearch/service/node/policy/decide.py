"""When a node's etcd member may run. No I/O: a view goes in, and the next step comes out.

Raft assumes that a disk keeps what it confirmed. A member that has forgotten a write can elect a
leader that never had it. So a disk that is not proven current is *held*. Its member keeps its
identity and its place among the voters, and starts only on a log that reaches a *floor*, which
covers every commit that it can have had a part in:

- If the others have a majority, that is an entry which they committed after it stopped.
- If not, it is the newest log of enough stopped nodes, which `outage.py` finds.

Recovery never changes who votes. Only a node that the operator has added joins, as a learner.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from fabricsearch import __version__
from fabricsearch.service.node.policy.address import Address, Member
from fabricsearch.service.node.policy.eras import are_among, are_rivals, era_of, next_era_term
from fabricsearch.service.node.policy.outage import Sight
from fabricsearch.service.node.policy.report import LogEnd, Report, Roster
from fabricsearch.service.node.policy.versions import refusal_by_peers

PATIENCE_S = 10.0
"""How long to wait for a node that is not strictly needed."""
COPY_S = 2.0
"""The leader's file grows for as long as it sends a copy. One that is done by then is harmless."""
STEP_DOWN_S = 3.0
"""A leader goes by where it last saw a member's log, and would send its copy again and again.

Without a majority it steps down within two election timeouts, unless that member is back by then.
"""
CATCHING_UP_S = 60.0
"""Damaged data may never catch up, so after this long it is replaced."""
LEARNER_ABSENT_S = 4.0
LEARNER_TURN_S = 120.0
"""etcd has one learner at a time, so no added node may keep the next waiting for longer."""
MOST_VOTERS = 6
"""Five, and one that is being replaced. Seven would allow for all disks of an earlier three."""
HOW_TO_UPGRADE = "A cluster runs one release: stop every node, install it, and start them"
_FOUNDING_TERM = 1


@dataclass(frozen=True, kw_only=True)
class View:
    """All that a node knows when it is not a working member."""

    me: Report
    peers: Sequence[Report] = ()
    """From those that answered."""
    other_releases: Mapping[Address, str] = field(default_factory=dict)
    """Of the nodes that run another. They are not among `peers`."""
    untimely: str = ""
    """Why this machine's clock made it refuse a node's certificate, if it has."""
    agreed: Roster | None = None
    """The cluster, if a majority has just confirmed it by committing a new entry."""
    agreed_term: int = 0
    """That entry's."""
    planned: Sequence[str] = ()
    """The nodes in the folders that this node can read."""
    may_have_grown: bool = False
    """Its folder may be a copy from before an older release added nodes."""
    at_home: bool = True
    """This very process answers at the node's address."""
    caught_up: bool = False
    """Its member has applied all that was committed before it started."""
    seeded: bool = False
    """It is one of a new cluster's first nodes, and has never started."""
    unchecked_keys: str | None = None
    """Why a lone node could not show that the keys in its store are as they were written."""
    fetched: bool = False
    """The draft of its store has just been made equal to a peer's."""
    outrun: bool = False
    """Its member was stopped because the leader, whose log begins too late, sent it a copy."""
    short_logs: Collection[Address] = ()
    """The peers whose logs on disk have since been found to begin too late as well."""
    refetching: "Refetch | None" = None
    """The step that has stopped its member, until that starts again."""
    is_cramped: bool = False
    """It has no room to keep its own store while it fetches into a copy, but has room for one."""
    copying_s: float = 0.0
    """For how long the leader has been sending its member a copy of the store."""
    may_refuse_copy: bool = True
    is_leader_crowded: bool = False
    """Its file, which frees nothing during that copy, has little room left for results."""
    has_refetched: bool = False
    """Its member kept ending, and has been given a new log and what its store lacked."""
    is_garbled: bool = False
    """It went on ending after that, and reading its store shows damage."""
    was_killed: bool = False
    """Its member was last ended from outside, which says nothing about its store."""
    waited_s: float = 0.0
    """Since it last served, took a step other than a wait, or heard from other nodes than now."""
    learner_s: float = 0.0
    """For how long the learner among the agreed members has been there."""
    learner_absent_s: float = 0.0
    """For how long that learner has not been seen at work."""

    @property
    def shows_a_majority(self) -> bool:
        """Whether one is at work, however slowly it answers."""
        return bool(self.agreed) or any(x.serving or x.led for x in (self.me, *self.peers))


@dataclass(frozen=True)
class Start:
    """Start the member on the disk as it is."""

    takes_copy: bool = False


@dataclass(frozen=True)
class Found:
    """Start the member as one of a new cluster."""


@dataclass(frozen=True)
class Pause:
    """Stop the member, and keep the proof of its disk."""


@dataclass(frozen=True)
class Hold:
    """Stop the member, and forget the proof of its disk."""

    damaged: bool = False


@dataclass(frozen=True)
class Refetch:
    """Stop the member, to fetch new data. Its own may be sound, and stays proven until then."""

    everything: bool


@dataclass(frozen=True)
class Fence:
    """Raise the stopped member's term, so that it follows no leader of an earlier era."""

    term: int


@dataclass(frozen=True)
class Vouch:
    """Take the disk as current, since its log reaches the floor."""

    member: Member


@dataclass(frozen=True)
class Fetch:
    """Bring a draft of the store up to date.

    From a majority it is made of the node's own file, since they hold all that this does. From one
    `donor`, or while the disk is proven, it is made of a copy.
    """

    donor: Address | None = None
    everything: bool = False
    """The draft begins empty."""


@dataclass(frozen=True)
class Extend:
    """Add the committed entries on a peer's disk to the stopped member's own log."""

    donor: Address


@dataclass(frozen=True)
class Inherit:
    """Add a peer's log to the draft. If that reaches the floor, they become the node's data."""

    member: Member
    floor: LogEnd


@dataclass(frozen=True)
class Join:
    """Have the majority add this node, which the operator has added, as a learner."""


@dataclass(frozen=True)
class Promote:
    """Have the majority give this node's learner a vote."""

    member: Member


@dataclass(frozen=True)
class Dismiss:
    """Have the majority remove a learner."""

    member: Member


@dataclass(frozen=True)
class Leave:
    """Stop the node for good."""

    reason: str


@dataclass(frozen=True)
class Wait:
    """Do nothing, and tell the operator why."""

    reason: str


Step = (
    Start | Found | Pause | Hold | Refetch | Fence | Vouch | Fetch | Extend | Inherit
    | Join | Promote | Dismiss | Leave | Wait
)  # fmt: skip

_FULL = Wait("this node's disk is full: free some space, and it will rejoin")
_FORKED = Wait(
    "this node holds saved data that the other nodes lack, so it keeps that and stays out. Save it "
    "with `fabricsearch cluster backup --from-disk`. Then restore that backup, or else empty this "
    "node's data folder to go on with the others"
)
_IN_DOUBT = Wait(
    "this node has writes that the other nodes may lack, so it keeps them and stays out. None "
    "that they lack was confirmed, unless an old disk was trusted. Save them with "
    "`fabricsearch cluster backup --from-disk`, and empty this node's data folder to go on with "
    "the others. Restoring that backup would lose all that they have saved since"
)
_UNFOUNDED = Wait(
    "this restored cluster starts from its backup on `fabricsearch cluster found`. If it has run "
    "before, put its disks back or restore a later backup instead"
)
_RESTORE = "If a majority has lost its data, use `fabricsearch cluster restore`"


def decide(view: View) -> Step:
    """The next step toward being a working member."""
    if view.other_releases:
        return _beside_another_release(view)
    step = _by_disks(view)
    if isinstance(step, Wait) and view.untimely:
        return Wait(f"by this machine's clock, {view.untimely}: set the clock")
    if isinstance(step, Start | Found | Vouch | Fetch | Extend | Inherit | Join):
        unseen = Sight([*view.peers, view.me]).unseen
        if refusal := refusal_by_peers(view.me, view.peers, unseen):
            return Wait(refusal)
    if isinstance(step, Start) and view.unchecked_keys and not view.me.trusted:
        return Wait(
            f"{view.unchecked_keys}. To go on with them as they are, run `fabricsearch cluster "
            f"trust {view.me.name}`. Otherwise restore a backup"
        )
    return _staying_out(view) if step == _FORKED else step


def sources_of(step: Step, view: View) -> list[Address]:
    """The nodes whose history a stopped member would take by this step.

    Their commits must be compared with its own beforehand.
    """
    if view.agreed and isinstance(step, Start | Fetch | Inherit):
        return [each.address for each in view.agreed.voters if each.name != view.me.name]
    if isinstance(step, Fetch) and step.donor:
        return [step.donor]
    if step == Start(takes_copy=True):
        return [each.address for each in view.peers if not each.stopped]
    return []


def on_a_fork(view: View) -> Step:
    """The step instead, if they lack a commit of its own. With its proof it would start later."""
    return Hold() if view.me.paused and view.agreed else _FORKED


def _staying_out(view: View) -> Wait:
    """Tell writes that are known to have been saved from those that only may have been."""
    me, agreed = view.me, view.agreed
    rosters = [each for each in (agreed, me.roster, *(x.roster for x in view.peers)) if each]
    later = [x for each in rosters for x in each.eras if x.number > (me.era or 0) and x.kept]
    term = me.saved_term if me.committed == me.saved else 0
    is_sure = (
        any(me.committed > era.kept or term > era.term > 0 for era in later)
        or any(are_rivals([era for era in me.eras if era.to], each.eras) for each in rosters)
        or (agreed and _has_commits_beyond(me, agreed))
    )
    return _FORKED if is_sure else _IN_DOUBT


def _beside_another_release(view: View) -> Step:
    """The release that a majority of the voters run stays. Until there is one, none starts."""
    me, others = view.me, view.other_releases
    address, release = min(others.items(), key=str)
    reason = (
        f"the node at {address} runs fabricsearch {release}, and this one {__version__}. "
        + HOW_TO_UPGRADE
    )
    if sum(others.get(each.address) == release for each in me.roster.voters) >= me.roster.majority:
        return Leave(reason)
    return Wait(reason) if me.stopped else Pause()


def _by_disks(view: View) -> Step:
    me = view.me
    if me.held and not view.at_home:
        return Wait(
            f"this process does not answer at {me.address}, so another may be {me.name}: check "
            "that this is the right folder for this machine"
        )
    if not me.held and _sees_own_fork(view):
        # With its proof it would start once no peer shows the era, and count toward a majority.
        return Hold() if me.paused else Pause()
    if view.agreed:
        return _with_majority(view, view.agreed)
    if view.shows_a_majority:
        slow = Wait("the other nodes have a majority, but are slow to answer")
        return Start() if me.paused and not (view.outrun or view.refetching) else slow
    return _without_majority(view, Sight([*view.peers, me]))


def refusal_of_trust(view: View) -> str | None:
    """Why going on without the nodes out of sight would certainly lose data, or cannot work."""
    me, sight = view.me, Sight([*view.peers, view.me])
    if _sees_own_fork(view):
        return _staying_out(view).reason
    if view.agreed:
        return _staying_out(view).reason if me.stopped and _by_disks(view) == _FORKED else None
    if me.stopped and (me.log is None or not me.whole):
        return f"{me.name} has no whole data to trust: name another node, if one has its data"
    if me.stopped and sight.has_forked(me):
        return _staying_out(view).reason
    if me.stopped and me.is_old:
        return _lacking(sight, [me.name])
    if sight.surely_ahead:
        return _lacking(sight, sight.surely_ahead)
    if not sight.has_majority:
        return f"fewer than a majority of the nodes answer: start {', '.join(sight.unseen)} first"
    if sight.surely_unmatched:
        return _at_risk(sight)
    return None


def is_offshoot(agreed: Roster, peer: Report) -> bool:
    """Whether the working nodes are a minority of the voters by the log of one that they deny."""
    if not peer.rosters or agreed.find(peer.name) or peer.name in agreed.retired:
        return False
    theirs = peer.rosters[0]
    shared = sum(theirs.find(voter.name) in theirs.voters for voter in agreed.voters)
    return theirs.find(peer.name) in theirs.voters and shared < theirs.majority


def _sees_own_fork(view: View) -> bool:
    me = view.me
    rosters = view.agreed, me.roster, *(each.roster for each in view.peers)
    # A first node that starts alone on an early disk begins an era that is not the cluster's.
    ours = [roster for roster in rosters if roster and roster.find(me.name) in roster.voters]
    rivals = [roster for roster in ours if are_rivals(me.eras, roster.eras)]
    if view.agreed in rivals or len(rivals) >= me.roster.majority:
        return True
    eras = [era for roster in ours if roster not in rivals for era in roster.eras]
    return me.has_forked(eras)


def _with_majority(view: View, agreed: Roster) -> Step:
    me, member = view.me, agreed.find(view.me.name)
    if me.name in agreed.retired and (member is None or member.learner):
        return Dismiss(member) if member else Leave(f"node {me.name} was removed from the cluster")
    if member and member.address != me.address:
        return Leave(f"the cluster's node {me.name} is at {member.address}, not at {me.address}")
    if not me.stopped:
        return _while_running(view, agreed, member)
    if _has_commits_beyond(me, agreed) or me.has_forked(agreed.eras):
        return _FORKED
    era, is_of_theirs = era_of(view.agreed_term), are_among(me.eras, agreed.eras)
    is_recorded = not era or any(each.number >= era for each in agreed.eras)
    if me.era is not None and (me.era < era or not is_of_theirs) and not is_recorded:
        return Wait("the other nodes have yet to record from where they went on")
    if not is_of_theirs:
        return _FORKED
    if me.paused:
        is_member = member is not None and member.peer_url == me.peer_url
        if me.failing or not is_member:
            may_be_its_store = view.is_garbled or not view.was_killed
            return Hold(damaged=is_member and view.has_refetched and may_be_its_store)
        if not (view.refetching or (view.outrun and view.may_refuse_copy)):
            return Start(takes_copy=view.outrun)
    is_suspect = bool(view.refetching and view.refetching.everything)
    if view.is_cramped:
        return Hold(damaged=is_suspect)
    if me.short_of_disk:
        return _FULL
    if not view.fetched:
        return Fetch(everything=is_suspect)
    if member:
        return Inherit(member, LogEnd(view.agreed_term, agreed.position))
    return _join(view, agreed)


def _has_commits_beyond(me: Report, agreed: Roster) -> bool:
    """Whether this log has commits that the working nodes lack. One is a vote that they deny."""
    return (
        me.committed > agreed.position
        or any(era.to and era not in agreed.eras for era in me.eras)
        or any(_is_denied(me, own, agreed) for own in me.rosters[:1])
    )


def _is_denied(me: Report, own: Roster, agreed: Roster) -> bool:
    if own.find(me.name) not in own.voters or agreed.find(me.name):
        return False
    known = [each for each in own.voters if agreed.find(each.name) or each.name in agreed.retired]
    return not me.may_have_left or len(known) < own.majority


def _while_running(view: View, agreed: Roster, member: Member | None) -> Step:
    me = view.me
    if member is None or member.peer_url != me.peer_url or me.has_forked(agreed.eras):
        return Pause()
    if member.learner and view.caught_up:
        return _promote(view, agreed, member)
    voters = {each.name for each in agreed.voters}
    others = [peer for peer in view.peers if peer.name in voters and not peer.stopped]
    if member.learner or sum(peer.serving for peer in others) >= agreed.majority:
        if view.is_leader_crowded and view.copying_s >= COPY_S:
            return Hold()
        if view.waited_s >= CATCHING_UP_S and not view.copying_s:
            # Beside an unchecked copy, its own store may be the only whole one.
            is_suspect = not any(x.copied or me.is_much_slower_than(x) for x in view.peers)
            return Hold(damaged=is_suspect) if member.learner else Refetch(everything=is_suspect)
    return Wait("catching up with the other nodes")


def unaware_voters(agreed: Roster, reports: Iterable[Report]) -> set[str]:
    """Those that hold back a learner's vote, since they may not know the present voters.

    Five voters allow for two old disks. With a third that missed the growth, those would be all of
    an earlier cluster, and go on as that.
    """
    voters = {each.name for each in agreed.voters}
    aware = {x.name for x in reports if voters <= {each.name for each in x.roster.voters}}
    return voters - aware if len(voters) > 2 and len(voters) % 2 == 0 else set()


def _promote(view: View, agreed: Roster, member: Member) -> Step:
    if len(agreed.voters) >= MOST_VOTERS:
        return Wait("this node votes once a replaced node has gone: start its successor")
    if unaware := sorted(unaware_voters(agreed, view.peers) - {*agreed.retired}):
        return Wait(
            f"this node votes once every voter knows the present members: start "
            f"{', '.join(unaware)}, or remove or replace it"
        )
    return Promote(member)


def _join(view: View, agreed: Roster) -> Step:
    for member in agreed.members:
        if member.learner:
            joiners = [each for each in view.peers if each.name == member.name]
            is_slow = any(each.is_much_slower_than(view.me) for each in joiners)
            is_over = view.learner_absent_s >= LEARNER_ABSENT_S or view.learner_s >= LEARNER_TURN_S
            if is_slow or is_over:
                return Dismiss(member)
            return Wait(f"nodes join one at a time, and {member.name} is first")
    return Join()


def _without_majority(view: View, sight: Sight) -> Step:
    me = view.me
    if view.seeded and all(map(_is_new, sight.nodes.values())):
        missing = ", ".join(name for name in view.planned if name not in sight.nodes)
        if missing:
            return Wait(f"a new cluster needs all of its nodes: start {missing}")
        if me.bad_seed:
            return Wait("this node's seed is not whole: copy it from the operator's folder again")
        return _UNFOUNDED if me.needs_founding else Found()
    if me.stopped and sight.has_forked(me):
        return _FORKED
    if me.paused and me.failing and _is_to_be_mended(view, sight):
        return Hold(damaged=view.has_refetched)
    if sight.needs_gathering:
        return _gather(view, sight) if me.stopped else Pause()
    if me.paused:
        return _when_outrun(view, sight) if view.outrun else Start()
    return Wait(_why_held(me, sight) if me.held else _why_leaderless(sight))


def _is_to_be_mended(view: View, sight: Sight) -> bool:
    """Whether a failing member must fetch for a majority to form, and others have its whole log."""
    if sight.can_elect or not sight.is_conclusive or view.me.short_of_disk:
        return False
    if sight.needs_gathering and not any(map(sight.awaits_two_stores, view.peers)):
        return False
    if view.has_refetched and not view.is_garbled:
        return False  # Its store may be sound, and is the only one to check the newest by.
    has_sound_peer = any(each.log and not (each.held or each.failing) for each in view.peers)
    return has_sound_peer and sight.newest not in (None, view.me)


def _when_outrun(view: View, sight: Sight) -> Step:
    """The others need it for a majority. On a copy, it would confirm any damage of the leader's."""
    me = view.me
    peers = [each for each in view.peers if not sight.has_forked(each)]
    # It has heard the leader's term. A log of an earlier era may have forked, unknown to all.
    recent = [each for each in peers if each.log and era_of(each.log.term) >= era_of(me.term)]
    ahead = [each for each in recent if me.log and each.committed > me.log.position]
    for each in sorted(ahead, key=lambda each: -each.committed):
        if each.address not in view.short_logs:
            return Extend(each.address)
    if not ahead:
        is_early = sight.running and view.waited_s < STEP_DOWN_S
        return Wait("waiting a little for the leader to step down") if is_early else Start()
    if sight.is_trusted:
        return Start(takes_copy=True)
    if sight.is_conclusive:  # Enough nodes are in sight to stop, and compare their stores.
        return Hold() if view.waited_s >= PATIENCE_S else Wait(_why_leaderless(sight))
    return Wait(
        "this node is too far behind for the others' logs, and waits for "
        f"{', '.join(sight.unseen or sight.lost)} to check a copy of the store against. If that "
        f"cannot be, run `fabricsearch cluster trust {me.name}` to take the copy unchecked"
    )


def _is_new(node: Report) -> bool:
    return not node.roster.position and (node.log is None or node.log.term <= _FOUNDING_TERM)


def _gather(view: View, sight: Sight) -> Step:
    """Members stay stopped until a majority may start, so no log changes while it is taken."""
    me, newest = view.me, sight.newest
    if sight.running:
        return Wait(f"the logs are compared once {', '.join(sight.running)} has stopped")
    if newest is None or sight.ahead:
        return Wait(_lacking(sight, sight.ahead))
    if sight.unmatched:
        return Wait(_at_risk(sight))
    if strangers := _strangers(view, sight):
        return Wait(_why_unproven(me, sight, strangers))
    if view.may_have_grown and len(sight.voters) == 1 and not sight.is_trusted:
        return Wait(_why_unproven(me, sight, ["any node that an older release has added"]))
    if sight.is_newest_misplaced:  # A copy of it would skip the same entries.
        reason = f"the store of {newest.name} is damaged: it claims an entry that no log has"
        return Hold(damaged=True) if me == newest else Wait(reason)
    if sight.needs_era:
        term = next_era_term(sight.floor.term)
        logs = [each for each in sight.nodes.values() if each.log and each.whole]
        unfenced = [each for each in logs if each.term < term and not sight.has_forked(each)]
        is_early = sight.unseen and not sight.is_trusted and view.waited_s < PATIENCE_S
        if is_early and len(unfenced) == len(logs):
            return Wait(f"waiting a little for {', '.join(sight.unseen)}, to compare all logs")
        if unfenced:
            names = ", ".join(each.name for each in unfenced)
            return Fence(term) if me in unfenced else Wait(f"{names} has yet to raise its term")
    member = sight.member(me.name)
    if me.paused or member is None:
        return Wait(f"the other nodes are fetching the newest log, from {newest.name}")
    if me.whole and me.log == sight.floor and me.peer_url == member.peer_url:
        return Vouch(member)
    if me.short_of_disk:
        return _FULL
    if sight.awaits_two_stores(me):
        return Wait(
            "this node fetches once two stores are at work, to check one by the other. If they "
            f"cannot be, run `fabricsearch cluster trust {newest.name}` to copy that one unchecked"
        )
    return Inherit(member, sight.floor) if view.fetched else Fetch(newest.address)


def _strangers(view: View, sight: Sight) -> list[str]:
    """A lone node's disk may be from before it grew. Then only its folder names the others."""
    if all(len(each.voters) > 1 for each in sight.rosters) or sight.is_trusted:
        return []
    known = {*sight.nodes, *view.me.roster.retired}
    return [name for name in view.planned if name not in known]


def _why_held(me: Report, sight: Sight) -> str:
    if me.is_old and len(sight.voters) == 1:
        return _lacking(sight, [me.name])
    if me.log and me.whole and sight.is_unproven_pair:
        return _why_unproven(me, sight, ["any node that was added since"])
    if me.log is None or not me.whole or not sight.unseen:
        return (
            "this node has no data that it may vote with, and will fetch it from the others "
            f"({_why_leaderless(sight)}). {_RESTORE}"
        )
    return _why_unproven(me, sight, sight.unseen)


def _why_unproven(me: Report, sight: Sight, silent: Sequence[str]) -> str:
    return (
        f"this node cannot prove that its disk is current, and waits to compare logs with "
        f"{', '.join(silent)}. If that cannot be, and no disk in sight "
        f"({', '.join(sorted(sight.nodes))}) was replaced or rolled back, run "
        f"`fabricsearch cluster trust {me.name}`"
    )


def _why_leaderless(sight: Sight) -> str:
    return (
        "no majority of the nodes is working"
        + (f"; no answer from {', '.join(sight.unseen)}" if sight.unseen else "")
        + (f"; no current data on {', '.join(sight.lost)}" if sight.lost else "")
    )


def _at_risk(sight: Sight) -> str:
    return (
        f"the disk of {', '.join(sight.unmatched)} may hold saved data that no whole one in sight "
        "has. Start the other nodes. If that cannot be, save it with `fabricsearch cluster backup "
        "--from-disk`, and restore that. To go on without it, empty its data folder and run "
        "`fabricsearch cluster trust`"
    )


def _lacking(sight: Sight, names: Sequence[str]) -> str:
    return (
        f"the disk of {', '.join(names or sight.lost)} is old or damaged: it lacks data that it "
        "had saved. Put the current disk back, or start the other nodes. If that cannot be, use "
        "`fabricsearch cluster restore`, on a backup or on `cluster backup --from-disk`"
    )
