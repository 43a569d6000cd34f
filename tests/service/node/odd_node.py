"""Run a node with the oddity that the variable ODDITY names."""

import dataclasses
import errno
import os
import shutil
import socket
import sys
from itertools import count
from pathlib import Path

from fabricsearch.service.node.catch_up.fetch import Fetcher
from fabricsearch.service.node.etcd_files import era_records
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.host import withdrawn_keys
from fabricsearch.service.node.host.etcd_command import TUNING
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers import remote, removal
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy import decide
from fabricsearch.service.node.policy.address import PEER, Address
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.scrub import audit, lone_keys
from fabricsearch.service.node.scrub.audit import Audit
from fabricsearch.service.node.storage.copy_gate import CopyGate
from fabricsearch.service.node.storage.disk import BALLAST_BYTES, SHORT_BYTES, Disk
from fabricsearch.service.node.supervise import member, supervisor
from fabricsearch.service.node.supervise.standing import Standing
from fabricsearch.service.node.supervise.upkeep import Upkeep
from fabricsearch.service.system import strain
from fabricsearch.service.system.files import write_private
from fabricsearch.store.base import Unavailable
from tests.service.node import bare_node

REFUSAL = "refuses its copy"


def none():
    pass


def of_a_later_release():
    remote.__version__ = supervisor.__version__ = remote.OWN_RELEASE[remote.RELEASE] = "9.0.0"


def with_a_long_log():
    """It takes Raft's snapshots as seldom as a real one."""
    bare_node.SNAPSHOT_COUNT = TUNING["snapshot-count"]


def quiet():
    """It has a long log, and leaves alarms to the test."""

    async def nothing(_):
        pass

    Upkeep._round = nothing
    with_a_long_log()


def snapshots_before_it_records_an_era():
    """Its member has taken a snapshot in the new era by then."""
    begin_era = Standing._begin_era

    async def begin_era_later(standing, own, proved):
        while not (taken := read_log(standing._disk.etcd).snapshot) or taken.end.term < own.term:
            await standing._remote.confirm(own.via)
        return await begin_era(standing, own, proved)

    Standing._begin_era = begin_era_later


def purges_before_it_records_an_era():
    """Its log then no longer reaches back to where the era began."""
    snapshots_before_it_records_an_era()
    era_records.last_before = lambda *_: None


def late_to_record_an_era():
    async def put_off(*_):
        raise Unavailable("it is late to record")

    Standing._begin_era = put_off


def late_to_vouch():
    """It raises its term, but stays held while the file `late` lies in its folder."""
    late, decided = Path(sys.argv[1]) / "late", decide.decide

    def decide_late(view):
        waits = isinstance(step := decided(view), decide.Vouch | decide.Fetch) and late.exists()
        return decide.Wait("it is late") if waits else step

    decide.decide = decide_late


def quiet_and_late():
    """It also takes no step while the file `late` lies in its folder, though it answers peers."""
    late, decided = Path(sys.argv[1]) / "late", decide.decide
    decide.decide = lambda view: decide.Wait("it is late") if late.exists() else decided(view)
    quiet()
    late_to_compare("late_to_compare")


def late_and_short_of_room():
    quiet_and_late()
    Disk.has_room_for_a_copy = lambda _: False


def late_and_short_of_room_beside_purged_logs():
    fetch = Remote.fetch

    async def fetch_no_old_entries(remote, address, path, *rest, **options):
        if path == "entries":
            raise Withheld("its log is purged")
        return await fetch(remote, address, path, *rest, **options)

    late_and_short_of_room()
    Remote.fetch = fetch_no_old_entries


def late_to_start():
    """It takes the newest log, but starts no member."""
    decided = decide.decide

    def decide_late(view):
        step = decided(view)
        return decide.Wait("it is late") if isinstance(step, decide.Start) else step

    decide.decide = decide_late
    quiet()


def late_and_short_of_log():
    usual = bare_node.SNAPSHOT_COUNT
    quiet_and_late()
    bare_node.SNAPSHOT_COUNT = usual


def counting_rounds():
    """It adds a byte to the file `rounds` after each of upkeep, and rests no longer if starved."""
    go_round = Upkeep._round

    async def go_round_and_tell(upkeep):
        await go_round(upkeep)
        with (Path(sys.argv[1]) / "rounds").open("a") as file:
            file.write(".")

    (Path(sys.argv[1]) / "rounds").touch()
    Upkeep._round, strain.MOST_STRETCH = go_round_and_tell, 1


def scrubbing_at_half_speed():
    """At a tenth, a pass takes ten times as long as a busy machine does to read all pages."""
    audit.SHARE = 0.5


def outrun():
    """The leader's log never reaches back to what it has fetched."""
    agreement = Remote.agreement

    def is_refusing():
        return Path(f"{sys.argv[1]}.log").read_text().count(REFUSAL) < member.COPIES_TO_REFUSE

    async def later(remote, addresses):
        return None if is_refusing() else await agreement(remote, addresses)

    CopyGate.is_receiving, Remote.agreement = lambda _: is_refusing(), later


def out_of_tries():
    """It has given up as many of the leader's copies as it may."""
    member.COPIES_TO_REFUSE = 0


def impatient():
    """While the file `late` lies in its folder, every wait has lasted long, and fetches fail.

    On a busy machine its peers may be silent or leaderless for a moment, and it would rightly start
    on its own store. So it waits that out, unless the file `outage` says that one is gone.
    """
    late, decided, go_round = Path(sys.argv[1]) / "late", decide.decide, Fetcher.go_round

    async def go_round_unless_late(*arguments, **options):
        if late.exists():
            raise Unavailable("the fetch takes long")
        await go_round(*arguments, **options)

    def decide_late(view):
        sees_majority = view.agreed or any(each.serving or each.led for each in view.peers)
        if view.refetching and not (sees_majority or late.with_name("outage").exists()):
            return decide.Wait("its peers are silent by chance")
        return decided(dataclasses.replace(view, waited_s=3600) if late.exists() else view)

    decide.decide, Fetcher.go_round = decide_late, go_round_unless_late


def slow_to_obey():
    """It acts on no trust while the file `late` lies in the cluster's folder."""
    late, decided = Path(sys.argv[1]).with_name("late"), decide.decide

    def decide_late(view):
        waits = late.exists() and any(each.trusted for each in (view.me, *view.peers))
        return decide.Wait("it is slow") if waits else decided(view)

    decide.decide = decide_late


def late_to_compare(file="late"):
    """It does not compare a marked store while that file lies in its folder."""
    check = Audit._check_copy

    async def check_unless_late(*arguments):
        if (Path(sys.argv[1]) / file).exists():
            raise Unavailable("its turn has not come")
        await check(*arguments)

    Audit._check_copy = check_unless_late


def watchful():
    """If it is alone, it goes over its keys all the time."""
    lone_keys.CHECK_S, lone_keys.CHECK_SHARE = 0, 1


def late_to_note():
    """Its periodic note of keys never comes, nor the one at a stop for defragmenting."""

    async def nothing(*_):
        pass

    lone_keys.NOTE_S, Upkeep._defragment = 3600, nothing


def late_to_see_growth():
    """It also never gets to record that it has a second voter."""
    remember = Standing._remember

    async def remember_if_lone(standing, roster):
        if len(roster.voters) == 1:
            await remember(standing, roster)

    late_to_note()
    Standing._remember = remember_if_lone


def telling():
    """It makes the file `looked` in its folder, once it has looked for a node that it replaces."""
    look = removal._remove_predecessors

    async def look_and_tell(*arguments):
        await look(*arguments)
        (Path(sys.argv[1]) / "looked").touch()

    removal._remove_predecessors = look_and_tell


def late_to_succeed():
    """It never removes the node that it replaces."""

    async def nothing(*_):
        pass

    removal._remove_predecessors = nothing


def without_the_operator_s_folder():
    """It runs as on a machine of its own, as the first node of an older release's cluster may."""
    Site._operator_s_plan = lambda _: None


def telling_its_numbering():
    """It adds each to the file `numberings`, and compares no stores.

    The file `late` in its folder makes one wait to catch up last long.
    """
    follow, decided, late = Standing.follow, decide.decide, Path(sys.argv[1]) / "late"

    async def follow_and_tell(*arguments):
        numbering = await follow(*arguments)
        with late.with_name("numberings").open("a") as file:
            file.write(f"{numbering}\n")
        return numbering

    def decide_late(view):
        step = decided(dataclasses.replace(view, waited_s=3600))
        if not (late.exists() and step == decide.Refetch(everything=True)):
            return decided(view)
        late.unlink()
        return step

    async def nothing(_):
        pass

    Standing.follow, decide.decide, Audit.run = follow_and_tell, decide_late, nothing


def asking_n1():
    """It has the members confirmed, and so its data listed, by n1 and never by n2."""
    confirm, n2 = Remote.confirm, Site.load(Path(sys.argv[1])).plan.nodes["n2"]

    async def confirm_elsewhere(remote, via):
        if via == n2:
            raise Unavailable("n2 is the slower")
        return await confirm(remote, via)

    Remote.confirm = confirm_elsewhere


def cut_off_from_n2():
    """Its supervisor's calls to n2 are refused."""
    url, n2, closed = Address.url, Site.load(Path(sys.argv[1])).plan.nodes["n2"], socket.socket()
    closed.bind(("127.0.0.1", 0))

    def url_unless_cut(address, *arguments):
        if address == n2:
            return f"http://127.0.0.1:{closed.getsockname()[1]}"
        return url(address, *arguments)

    Address.url = url_unless_cut


def without_raft_s_link_to_n2():
    """Only its supervisor's calls to n2's peer port are refused."""
    url = Address.url
    cut_off_from_n2()
    cut = Address.url
    Address.url = lambda at, offset, tls: (cut if offset == PEER else url)(at, offset, tls)


def with_a_full_folder():
    """It can write no list of withdrawn keys while the file `full` lies in its folder."""

    def write(path, data):
        if path.with_name("full").exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_private(path, data)

    withdrawn_keys.write_private = write


def full_on_demand():
    """Its disk is full while the file `full` lies in its folder. It retries its member soon."""
    Disk.is_short, member.FAILING_S = lambda _: (Path(sys.argv[1]) / "full").exists(), 3


def cramped():
    """Its disk is not full, but has no room for a copy of its store."""
    usage = shutil.disk_usage(sys.argv[1])._replace(free=SHORT_BYTES + BALLAST_BYTES)

    def copy(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    shutil.disk_usage, shutil.copyfile = lambda _: usage, copy


def cramped_later():
    """Its disk has room for a copy of its store, and is nearly full once that is there."""
    data, usage = Path(sys.argv[1]) / "data", shutil.disk_usage(sys.argv[1])

    def disk_usage(_):
        if not all(store_file(data / name).exists() for name in ("etcd", "etcd.next")):
            return usage
        freed_bytes = 0 if (data / "ballast").exists() else BALLAST_BYTES
        return usage._replace(free=SHORT_BYTES - 1 + freed_bytes)

    shutil.disk_usage = disk_usage


def unreadable():
    _fail("pread", errno.EIO, lambda _: True)


def losing_a_sync():
    """Linux reports that once, and the next sync succeeds."""
    _fail("fdatasync", errno.ENOSPC, lambda call: call == 0)


def full_at_times():
    _fail("pwrite", errno.ENOSPC, lambda call: call in (0, 3, 8, 15))


def _fail(name, number, fails):
    """Calls on the store's file that is there at the start."""
    real, calls = getattr(os, name), count()
    first = os.open(Path(sys.argv[1]) / "data/etcd/member/snap/db", os.O_RDONLY)

    def call(file, *arguments):
        if os.path.sameopenfile(file, first) and fails(next(calls)):
            raise OSError(number, os.strerror(number))
        return real(file, *arguments)

    setattr(os, name, call)


if __name__ == "__main__":
    globals()[os.environ["ODDITY"]]()
    bare_node.main()
