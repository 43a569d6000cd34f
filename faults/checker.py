"""Holds a record against each promise of docs/guarantees.md. Each check yields its violations."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from itertools import pairwise
from urllib.parse import urlsplit

from faults.fronts import (
    is_beaten,
    is_optimistic,
    near_the_best,
    non_dominated,
    overrules,
    payable,
    uncovered,
)
from faults.history import BUDGETED, History, Log
from faults.record import (
    Acknowledged,
    Attempt,
    Backup,
    Created,
    Evaluation,
    Exchange,
    Extended,
    Fault,
    FinalLog,
    Front,
    Granted,
    Input,
    Listing,
    Lookup,
    Marked,
    Named,
    Offered,
    Outsider,
    Page,
    PutOff,
    Refusal,
    Resumed,
    Row,
    Scores,
    Settled,
    Stall,
    Status,
    Stream,
    Submitted,
    Unscored,
)

SCORED = ("screen", "fine", "final")
STAGES = (*SCORED, "bound", "order")
UNASKED = ("screen", "fine")
"""Those that a stream gives, and that `saved` and `failed` count in a status."""
PAGE_LAG_S = 1.5


def durable(history: History) -> Iterator[str]:
    """Whatever was acknowledged or shown is in the final log, unchanged, at the same position."""
    for ack in history.all(Acknowledged):
        row = history.logs[ack.campaign].by_key.get((ack.stage, ack.key))
        if row is None or (row.position, row.scores) != (ack.position, ack.scores):
            yield f"{ack}, but the log has {row}"
    for event, shown in history.shown():
        saved = history.logs[event.campaign].by_key
        row, order = (saved.get((stage, shown.key)) for stage in (shown.stage, "order"))
        if row and order and isinstance(event, Front) and order.position <= event.upto:
            row = row.priced_by(order)
        if row != shown:
            yield f"{_name(event)} showed {shown}, but the log has {row}"


def saved_once(history: History) -> Iterator[str]:
    """A key has one result, and one attempt is told that it supplied it."""
    for final in history.all(FinalLog):
        counts = Counter((row.stage, row.key) for row in final.rows)
        yield from (f"{final.campaign} has {key} {n} times" for key, n in counts.items() if n > 1)
    suppliers: dict[tuple[str, str, str], int] = {}
    for ack in history.all(Acknowledged):
        if ack.yours and suppliers.setdefault(_subject(ack), ack.attempt) != ack.attempt:
            yield f"{ack}, after attempt {suppliers[_subject(ack)]} was told the same"


def genuine(history: History) -> Iterator[str]:
    """Saved scores are a worker's, for that campaign and key. Only real disagreements alarm."""
    offers: dict[tuple[str, str, str], dict[int, Scores]] = defaultdict(dict)
    for offer in history.all(Submitted):
        offers[_subject(offer)][offer.attempt] = offer.scores
    for created in history.all(Created):
        for row in history.logs[created.earlier].rows if created.earlier else ():
            offers[created.campaign, row.stage, row.key][-1] = row.scores
    for campaign, log in history.logs.items():
        for row in log.rows:
            if row.scores not in offers[campaign, row.stage, row.key].values():
                yield f"{campaign} has {row}, which no worker submitted"
    for ack in history.all(Acknowledged):
        if ack.yours and offers[_subject(ack)].get(ack.attempt, ()) != ack.scores:
            yield f"{ack}, but that attempt submitted something else"
    disputed = {subject[0] for subject, made in offers.items() if len(set(made.values())) > 1}
    for status in _last_statuses(history):
        if status.disagreements and status.campaign not in disputed:
            yield f"{status}, but all workers agreed"


def stored_score(history: History) -> Iterator[str]:
    """A design always gets its own result, and a lookup finds whatever was known before it."""
    answers: dict[tuple[str, str, str], Row] = {}
    for asked in history.all(Evaluation):
        first = answers.setdefault((asked.campaign, asked.row.stage, asked.design), asked.row)
        if first != asked.row:
            yield f"{asked}, but earlier {first}"
        if (asked.row.stage, asked.row.key) != (asked.stage, asked.key):
            yield f"{asked} got another stage's or wiring's result"
    for lookup in history.all(Lookup):
        if not lookup.row and lookup.answered > history.removed_at(lookup.campaign, deleting=True):
            continue
        row = history.logs[lookup.campaign].by_key.get((lookup.stage, lookup.key))
        known = history.told_before(lookup.campaign, lookup.stage, lookup.sent)
        if row != lookup.row and (lookup.row or (row and row.position <= known)):
            yield f"{lookup}, but the log has {row}, and {known} was known"


def exact_fronts(history: History) -> Iterator[str]:
    """A front is the non-dominated set of the prefix that it names, ties included.

    Each wiring counts at the cost of its order in that prefix, and not at all if that has failed.
    """
    reached: dict[tuple[str, str], tuple[int, int, list[Row]]] = defaultdict(lambda: (0, 0, []))
    for front in sorted(history.all(Front), key=lambda front: front.upto):
        log = history.logs[front.campaign]
        after, failed, members = reached[front.campaign, front.stage]
        failed += sum(
            row.stage == front.stage and not row.scores for row in log.between(after, front.upto)
        )
        members = _front_after(log, front.stage, members, after, front.upto)
        reached[front.campaign, front.stage] = front.upto, failed, members
        counts = log.count(front.stage, front.upto), failed
        if (front.saved, front.failed) != counts:
            yield f"{_name(front)} counts {front.saved, front.failed} to {front.upto}, not {counts}"
        if Counter(front.members) != Counter(members):
            yield f"{_name(front)} to {front.upto} errs on {set(front.members) ^ set(members)}"
        if front.asked_upto and log.count(front.stage, front.asked_upto) != counts[0]:
            yield f"{_name(front)} is up to {front.upto}, not {front.asked_upto} as asked"


def fresh_reads(history: History) -> Iterator[str]:
    """A front, status or list of marked results includes all that was known before the request."""
    for front in history.all(Front):
        known = history.told_before(front.campaign, front.stage, front.sent)
        if front.asked_upto is None and front.upto < known:
            yield f"{_name(front)} ends at {front.upto}, but {known} was known"
    for status in history.all(Status):
        log = history.logs[status.campaign]
        for stage in STAGES:
            least = log.count(stage, history.told_before(status.campaign, stage, status.sent))
            if not least <= status.counts[stage] <= log.count(stage, 2**63):
                yield f"{status}, but {least} at stage {stage} were known"
    for marked in history.all(Marked):
        known = history.told_before(marked.campaign, marked.stage, marked.sent)
        shown = set(marked.rows)
        for row in history.logs[marked.campaign].between(0, known):
            if (
                row.stage == marked.stage
                and row.source in ("textbook", "user")
                and not row.challenger
                and row not in shown
            ):
                yield f"{_name(marked)} lacks {row}, and {known} was known"


def true_pages(history: History) -> Iterator[str]:
    """A polled page shows the front of a prefix that has all that was known shortly before."""

    @cache
    def ends(campaign: str, stage: str) -> dict[frozenset[str], float]:
        """Each front that the log has had, and the position that last ended it."""
        members: list[Row] = []
        found: dict[frozenset[str], float] = {}
        log = history.logs[campaign]
        changes = {row.position for row in log.rows if row.stage == stage or overrules(row)}
        for after, position in pairwise([0, *sorted(changes)]):
            found[frozenset(row.key for row in members)] = position
            members = _front_after(log, stage, members, after, position)
        return found | {frozenset(row.key for row in members): math.inf}

    for page in history.all(Page):
        known = history.told_before(page.campaign, page.stage, page.sent - PAGE_LAG_S)
        end = ends(page.campaign, page.stage).get(frozenset(page.keys))
        if end is None:
            yield f"{_name(page)} shows a front of {len(page.keys)} that no prefix has"
        elif end <= known:
            yield f"{_name(page)} shows a front that {end} ended, but {known} was known"


def exact_counts(history: History) -> Iterator[str]:
    """A status's counts are those of one prefix of the log."""
    distinct = {(s.campaign, s.spent, str(s.counts), s.failed): s for s in history.all(Status)}
    for status in distinct.values():
        log = history.logs[status.campaign]
        upto = max(log.position_of(stage, status.counts[stage]) for stage in STAGES)
        saved = {stage: log.count(stage, upto) for stage in STAGES}
        counts = saved, log.failed(upto, UNASKED), log.spent(upto)
        if (status.counts, status.failed, status.spent) != counts or (*status.saved,) != UNASKED:
            yield f"{status}, but the log up to {upto} has {counts}"


def whole_streams(history: History) -> Iterator[str]:
    """Results come in order with no gap, up to a whole and fresh position, or visibly break."""
    streams: list[FinalLog | Stream] = [*history.all(FinalLog), *history.all(Stream)]
    for event in streams:
        positions = [row.position for row in event.rows]
        if positions != sorted(positions):
            yield f"{_name(event)} is out of order"
    for stream in history.all(Stream):
        end = stream.rows[-1].position if stream.rows else stream.after
        stages = STAGES if stream.every_stage else UNASKED
        if stream.whole:
            end = max(end, *(history.told_before(stream.campaign, s, stream.sent) for s in stages))
        else:
            end -= 1
        log = history.logs[stream.campaign]
        expected = [row for row in log.between(stream.after, end) if row.stage in stages]
        rows = [row for row in stream.rows if row.position <= end]
        if Counter(rows) != Counter(expected):
            yield f"{_name(stream)} has {len(rows)} of {len(expected)} in ({stream.after}, {end}]"


def true_cursors(history: History) -> Iterator[str]:
    """A cursor names one prefix, and is accepted exactly where the log begins with that."""
    ends: dict[tuple[str, str], int] = {}
    for named in history.all(Named):
        if ends.setdefault((named.campaign, named.cursor), named.upto) != named.upto:
            yield f"{named}, but earlier for {ends[named.campaign, named.cursor]}"
    for status in history.all(Status):
        upto, log = ends.get((status.campaign, status.cursor or "")), history.logs[status.campaign]
        if upto is not None and any(status.counts[s] != log.count(s, upto) for s in STAGES):
            yield f"{status}, but its cursor ends at {upto}"
    restored_logs = {each.campaign: Log(each.rows) for each in history.all(Resumed)}
    for offer in history.all(Offered):
        upto, log = ends.get((offer.campaign, offer.cursor)), history.logs[offer.campaign]
        is_same = upto is not None and not any(map(overrules, log.between(upto, offer.front_upto)))
        if upto is not None and offer.to_restored:
            restored_log = restored_logs[offer.campaign]
            is_same = restored_log.between(0, upto) == log.between(0, upto)
            if offer.accepted and offer.rest != restored_log.between(upto, 2**63):
                yield f"{_name(offer)} did not give the restored log after {offer.cursor}"
        is_gone = offer.answered > history.removed_at(offer.campaign, deleting=False)
        if offer.accepted != is_same and (offer.accepted or offer.to_restored or not is_gone):
            yield f"{offer}, but its prefix is {'the same' if is_same else 'another'}"


def one_campaign(history: History) -> Iterator[str]:
    """An idempotency key makes one campaign, which lasts until it is deleted, and none after."""
    made = {(created.campaign, created.name) for created in history.all(Created)}
    made.update(*(listing.names.items() for listing in history.all(Listing)))
    counts = Counter(name for _, name in made)
    yield from (f"{name} made {n} campaigns" for name, n in counts.items() if n > 1)
    for listing in history.all(Listing):
        for created in history.all(Created):
            kept = history.removed_at(created.campaign, deleting=True) == math.inf
            if kept and listing.names.get(created.campaign) != created.name:
                yield f"{created}, but it is not listed"


def same_input(history: History) -> Iterator[str]:
    """A campaign's input is the one that was submitted, and never changes."""
    submitted = {created.campaign: created for created in history.all(Created)}
    digests: dict[str, str] = {}
    for read in history.all(Input):
        made = submitted.get(read.campaign, read)
        if (read.name, read.start_from_known) != (made.name, made.start_from_known):
            yield f"{read}, but it was {made}"
        if digests.setdefault(read.campaign, read.digest) != read.digest:
            yield f"{read}, but earlier {digests[read.campaign]}"


def reuses(history: History) -> Iterator[str]:
    """A campaign made from a finished one at the same prices has all that its search scored.

    Those come before any result of its own search. It may lack some only if it was cancelled first.
    Orders are solved again, and each has the earlier one's cost unless workers differed on that.
    """
    cancelled = {each.campaign for each in _last_statuses(history) if each.state == "cancelled"}
    offered = defaultdict(set)
    for offer in (each for each in history.all(Submitted) if each.stage == "order"):
        offered[offer.key].add(offer.scores)
    for created in {each.campaign: each for each in history.all(Created) if each.earlier}.values():
        log = history.logs[created.campaign]
        own = (row.position for row in log.firsts.values() if row.source in BUDGETED)
        searched_at = min(own, default=math.inf)
        cut_short = created.campaign in cancelled and searched_at == math.inf
        for old in history.logs[created.earlier].rows:
            new = log.by_key.get((old.stage, old.key))
            if old.stage == "bound" and not new:  # A user may have had it screened first.
                new = log.by_key.get(("screen", old.key))
            is_undisputed = old.stage == "order" and len(offered[old.key]) == 1
            if is_undisputed and new and new.scores != old.scores:
                yield f"{created} has {new} for {old}"
            is_owed = old.scores and old.source != "user" and old.stage != "order"
            if not is_owed or (cut_short and not new):
                continue
            carried = new and (
                new.source == "user" or (new.source, new.scores) == ("reused", old.scores)
            )
            if not (new and carried and new.position <= searched_at):
                yield f"{created} has {new} for {old}, and searched from {searched_at}"


def stays_removed(history: History) -> Iterator[str]:
    """No server brings back a deleted campaign, or an archived one's results."""
    for event in history.all(Exchange):
        if isinstance(event, Attempt | Refusal) or (isinstance(event, Lookup) and not event.row):
            continue
        if isinstance(event, Offered) and event.to_restored:
            continue
        if event.sent > history.removed_at(event.campaign, deleting=True, confirmed=True):
            yield f"{_name(event)} came after its deletion"
        unarchived = isinstance(event, Stream) or (isinstance(event, Status) and not event.archived)
        archived_at = history.removed_at(event.campaign, deleting=False, confirmed=True)
        if unarchived and event.sent > archived_at:
            yield f"{_name(event)} came after its archiving"
    for listing in history.all(Listing):
        for campaign in listing.names:
            if listing.sent > history.removed_at(campaign, deleting=True, confirmed=True):
                yield f"{campaign} was deleted, but is listed"


def backed_up(history: History) -> Iterator[str]:
    """A backup holds a prefix of each campaign's log, with all that was known before it began."""
    for backup in history.all(Backup):
        existing = {each.campaign for each in history.all(Created) if each.answered < backup.sent}
        for campaign in existing | backup.logs.keys():
            rows = backup.logs.get(campaign)
            if rows is None:
                deleted = campaign not in backup.logs
                if history.removed_at(campaign, deleting=deleted) > backup.answered:
                    yield f"the backup lacks {campaign}, or its results"
                continue
            known = (history.told_before(campaign, stage, backup.sent) for stage in STAGES)
            end = max(*known, *(row.position for row in rows))
            expected = history.logs[campaign].between(0, end)
            if Counter(rows) != Counter(expected):
                yield f"the backup has {len(rows)} of {len(expected)} of {campaign} up to {end}"


def restored(history: History) -> Iterator[str]:
    """A restored cluster keeps the backup's results, and no position is reused or skipped."""
    shown = max((log.rows[-1].position for log in history.logs.values() if log.rows), default=0)
    for backup in history.all(Backup):
        for resumed in history.all(Resumed):
            kept = backup.logs.get(resumed.campaign) or []
            new = resumed.rows[len(kept) :]
            if resumed.rows[: len(kept)] != kept:
                yield f"{resumed.campaign} changed the backup's results"
            if len({(row.stage, row.key) for row in resumed.rows}) < len(resumed.rows):
                yield f"{resumed.campaign} has a key twice"
            if early := [row for row in new if row.position <= max(shown, resumed.after)]:
                yield f"{resumed.campaign} has {early[0]}, but the first cluster was past that"
            if resumed.rest != (None if resumed.after else resumed.rows):
                yield f"{resumed.campaign} did not rightly answer or refuse after={resumed.after}"


def complete(history: History) -> Iterator[str]:
    """`done` means that the budget is saved and the screen's front covered. An end is final.

    A member is covered if it was re-checked, or its screen scores are matched by one that was.
    No re-checked wiring, and no member, is left with only a floor for its cost.
    All campaigns search one space. So it is not `exhausted` if another found more there, and has
    not `stalled` if another found twice as much.
    """
    most_spent = max((log.spent(2**63) for log in history.logs.values()), default=0)
    last = {status.campaign: status for status in _last_statuses(history)}
    for extended in history.all(Extended):
        if last[extended.campaign].budget < extended.budget:
            yield f"{extended}, but it ended as {last[extended.campaign]}"
    for status in {(s.campaign, s.final_position): s for s in history.all(Status)}.values():
        if status.state == "failed":
            yield str(status)
        if status.state not in ("done", "cancelled"):
            continue
        log = history.logs[status.campaign]
        rows = log.between(0, status.final_position or 0)
        late = [row for row in log.rows[len(rows) :] if row.source != "user"]
        if late and status.budget == last[status.campaign].budget:
            yield f"{status}, but then came {late[0]}"
        if status.state == "cancelled":
            continue
        spent = log.spent(status.final_position or 0)
        screens = log.wirings(status.final_position or 0)
        is_dry = {"exhausted": screens >= most_spent, "stalled": 2 * screens > most_spent}.get(
            status.stopped_because or ""
        )
        if spent < status.budget and not is_dry:
            yield f"{status}, with only {spent} saved"
        for member in uncovered(rows := payable(rows)):
            yield f"{status}, but neither {member} nor a match for it was re-checked"
        front = non_dominated(row for row in rows if row.stage == "screen")
        for row in front + [row for row in rows if row.stage == "fine"]:
            if row.may_cost_more and row.source != "user":
                yield f"{status}, but {row} was not ordered"


def bounds_beaten(history: History) -> Iterator[str]:
    """A bound never follows its screen. At `done`, each is screened, or a screen dominates it.

    That screen counts at the cost of its order, and not at all while it has only a floor.
    """
    for campaign, log in history.logs.items():
        for bound in log.by_stage["bound"]:
            screen = log.by_key.get(("screen", bound.key))
            if not bound.scores or (screen and screen.position <= bound.position):
                yield f"{campaign} has {bound}, and {screen}"
    ends = {(s.campaign, s.final_position): s for s in history.all(Status) if s.state == "done"}
    for (campaign, end), status in ends.items():
        screens, rows = _final_screens(history, status), history.logs[campaign].between(0, end or 0)
        firm = (row for row in payable(rows) if row.stage == "screen" and not row.may_cost_more)
        front = {row.key: row for row in non_dominated(firm)}
        for row in payable(rows):
            is_open = row.stage == "bound" and row.key not in screens
            if is_open and row.scores and not is_beaten(row.scores, front):
                yield f"{status}, but no screen dominates {row}"


def nothing_left_out(history: History) -> Iterator[str]:
    """At `done`, each wiring that a worker handed back or gave up is screened, or beaten.

    The status counts the proposals that were put off before the search's last task began.
    """
    done = {each.campaign: each for each in _last_statuses(history) if each.state == "done"}
    screens = {campaign: _final_screens(history, status) for campaign, status in done.items()}
    for wiring in history.all(Unscored):
        saved = screens.get(wiring.campaign)
        if saved is not None and wiring.key not in saved and not is_beaten(wiring.scores, saved):
            yield f"{wiring.campaign} is done, but never screened or beat {wiring}"
    last_began: dict[str, float] = defaultdict(float)
    for told in history.all(Acknowledged):
        status = done.get(told.campaign)
        if status and told.yours and told.position <= (status.final_position or 0):
            last_began[told.campaign] = max(last_began[told.campaign], told.sent)
    put_off = defaultdict(set)
    for each in history.all(PutOff):
        if each.answered < last_began[each.campaign]:
            put_off[each.campaign].add(each.key)
    for campaign, keys in put_off.items():
        keys -= {key for _, key in history.logs[campaign].by_key}
        search = done[campaign].search
        if keys and (not search or search.too_slow < len(keys) or search.verdict == "settled"):
            yield f"{done[campaign]}, but {len(keys)} promising wirings are still put off"


def baselines(history: History) -> Iterator[str]:
    """At `done`, on any budget, each textbook build is saved, or beaten and named as that.

    Users' designs and each textbook family's own front are re-checked, so a build stays a bound
    only if a screen of its family beats that. The builds are those that any campaign saved, since
    all are of the same hardware.
    """
    builds = {
        row.key: row
        for log in history.logs.values()
        for row in (*log.by_stage["bound"], *log.by_stage["screen"])
        if row.source == "textbook"
    }
    asked = {created.campaign for created in history.all(Created) if created.start_from_known}
    for status in _last_statuses(history):
        if status.state != "done":
            continue
        rows = history.logs[status.campaign].between(0, status.final_position or 0)
        saved = {(row.stage, row.key) for row in rows}
        families = defaultdict(list)
        for row in payable(rows):
            stands = row.stage == ("screen" if ("screen", row.key) in saved else "bound")
            if stands and (row.known_as or row.source == "textbook"):
                families[row.known_as].append(row)
        leading: list[Row] = []
        for family in families.values():
            front = {row.key: row for row in non_dominated(family)}
            leading += (row for row in family if row.scores and not is_beaten(row.scores, front))
        for row in leading + [
            row for row in rows if row.source == "user" and row.stage == "screen"
        ]:
            if row.scores and ("fine", row.key) not in saved:
                yield f"{status.campaign} is done, but {row} was not re-checked"
        if status.campaign not in asked:
            continue
        screens = _final_screens(history, status)
        missing = [b for key, b in builds.items() if not saved & {("screen", key), ("bound", key)}]
        named = [each["known_as"] for each in status.search.beaten] if status.search else []
        unnamed = Counter(build.known_as for build in missing) - Counter(named)
        for build in missing:
            if unnamed[build.known_as] or not (build.scores and is_beaten(build.scores, screens)):
                yield f"{status.campaign} is done, but never screened {build}"


def settled(history: History) -> Iterator[str]:
    """A pick that is called settled has been re-checked and given final scores, and is fresh.

    Those of a prefix that pass its budget, and that train for little more than the least,
    include one with scores of the next stage. A campaign that is `done` has finalists.
    """
    for answer in history.all(Settled):
        rows = payable(history.logs[answer.campaign].between(0, answer.upto))
        for row in (row for row in rows if row.stage == "fine" and row.may_cost_more):
            yield f"{answer}, but {row} was not ordered"
        for stage, later in pairwise(SCORED):
            near = near_the_best(rows, stage, answer.gpus_cost, answer.max_cost)
            if near and not any(row.stage == later and row.key in near for row in rows):
                yield f"{answer}, but none of its best at {stage} has {later} scores"
        known = max(history.told_before(answer.campaign, stage, answer.sent) for stage in STAGES)
        if answer.upto < known:
            yield f"{answer}, but {known} was known"
    for status in _last_statuses(history):
        rows = history.logs[status.campaign].between(0, status.final_position or 0)
        scored = {row.stage for row in rows if row.scores}
        if status.state == "done" and "fine" in scored and all(r.stage != "final" for r in rows):
            yield f"{status}, with no finalist"


def private(history: History) -> Iterator[str]:
    """Another team's token finds no campaign, and a revoked one is refused at once."""
    for read in history.all(Outsider):
        if read.status not in (401 if read.revoked else 404, 503):
            yield str(read)


def refuses(history: History) -> Iterator[str]:
    """Without a majority nothing succeeds. Only what is being removed gets an error but 503."""
    for refusal in history.all(Refusal):
        removed_at = history.removed_at(refusal.campaign, deleting=refusal.status == 404)
        gone = refusal.status in (404, 409) and refusal.answered > removed_at
        if not (refusal.reason and (refusal.status == 503 or gone)):
            yield str(refusal)
    successes = [
        event
        for event in history.all(Exchange)
        if not isinstance(event, Attempt | Refusal) or getattr(event, "yours", False)
    ]
    for fault in history.all(Fault):
        start, end = fault.sent + history.skew_s, fault.answered - history.skew_s
        for event in successes:
            inside = start < event.sent and event.answered < end
            if inside and urlsplit(event.server).hostname in fault.without_majority:
                yield f"{_name(event)} succeeded during {fault}"


def resumes(history: History) -> Iterator[str]:
    """Saving came back after each fault, and every campaign came to its end."""
    yield from map(str, history.all(Stall))
    if not {Acknowledged, Front, Listing} <= set(map(type, history.events)):
        yield "the record lacks acknowledgements, fronts or the final listing"
    for status in _last_statuses(history):
        if status.state in ("queued", "running"):
            yield f"{status} at the end"


def no_waste(history: History) -> Iterator[str]:
    """With no faults, each key is computed once and a campaign saves exactly its budget.

    If its textbook builds are more than that, it saves exactly those.
    """
    grants = Counter(_subject(grant) for grant in history.all(Granted))
    yield from (f"{subject} was granted {n} times" for subject, n in grants.items() if n > 1)
    for status in _last_statuses(history):
        log = history.logs[status.campaign]
        spent, builds = (
            log.spent(2**63),
            sum(r.source == "textbook" for r in log.firsts.values()),
        )
        due = max(status.budget, builds)
        if status.repeated or (status.stopped_because == "budget" and spent != due):
            yield f"{status}, with {spent} saved"


def same_scores(history: History) -> Iterator[str]:
    """Real agents give a key the same bits, however often and wherever they score it.

    Its orders have one cost. Its bounds may differ, but none is worse than its screen.
    """
    first: dict[tuple[str, str], Submitted] = {}
    for offer in history.all(Submitted):
        earlier = first.setdefault((offer.stage, offer.key), offer)
        if offer.scores != earlier.scores and offer.stage != "bound":
            yield f"{offer}, but {earlier}"
    for offer in history.all(Submitted):
        screen = first.get(("screen", offer.key))
        if offer.stage == "bound" and screen and not is_optimistic(offer.scores, screen.scores):
            yield f"{offer}, but {screen}"


Check = Callable[[History], Iterator[str]]
PROMISES: tuple[Check, ...] = (
    durable, saved_once, genuine, stored_score, exact_fronts, fresh_reads, true_pages,
    exact_counts, whole_streams, true_cursors, one_campaign, same_input, reuses, stays_removed,
    backed_up, restored, complete, bounds_beaten, nothing_left_out, baselines, settled, private,
    refuses, resumes,
)  # fmt: skip


def violations(history: History, promises: Iterable[Check] = PROMISES) -> dict[str, list[str]]:
    """The evidence against each promise that was broken."""
    found = {promise.__name__: list(promise(history)) for promise in promises}
    return {name: evidence for name, evidence in found.items() if evidence}


def _front_after(log: Log, stage: str, front: list[Row], after: int, upto: int) -> list[Row]:
    """The front up to one position, given that up to an earlier one."""
    added = log.between(after, upto)
    if any(map(overrules, added)):
        added, front = log.between(0, upto), []
    own = [row for row in added if row.stage == stage]
    orders = (log.by_key.get(("order", row.key)) for row in own)
    known = [order for order in orders if order and order.position <= upto]
    cheapest_first = sorted(payable(own + known), key=lambda row: (row.scores or (0, 0, 0))[2])
    return non_dominated(cheapest_first, front)


def _final_screens(history: History, status: Status) -> dict[str, Row]:
    rows = history.logs[status.campaign].between(0, status.final_position or 0)
    return {row.key: row for row in rows if row.stage == "screen"}


def _last_statuses(history: History) -> Iterable[Status]:
    by_request = sorted(history.all(Status), key=lambda status: status.sent)
    return {status.campaign: status for status in by_request}.values()


def _subject(step: Attempt) -> tuple[str, str, str]:
    return step.campaign, step.stage, step.key


def _name(event: Exchange) -> str:
    return f"{type(event).__name__} of {event.campaign} from {event.server} at {event.sent:.3f}"
