"""The pool, with evaluator processes that really crash, hang and run out of memory."""

import asyncio
import itertools
import os
import resource
import signal
import subprocess
import sys

import psutil
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.service.common.shares import Account, Shares
from fabricsearch.service.pool.events import Crashed, Interrupted, Keyed, Paused, Refused, Scored
from fabricsearch.service.pool.pool import EvaluatorPool
from fabricsearch.service.pool.process import ProofFailed
from fabricsearch.service.worker.pieces.holding import Subject
from fabricsearch.service.worker.pieces.machine import Pieces
from fabricsearch.service.worker.pieces.notes import Post
from fabricsearch.simulate.result import NO_FRONT, Rivals
from tests.waiting import ended, eventually, pause, traced

ENGINE = "tests.service.pool.faulty_engine:FaultyEngine"
MEMORY_LIMIT_BYTES = 400 * 2**20


class Driver:
    """An agent with no servers. `events` has each task's own, with the time of its pieces."""

    def __init__(self, processes):
        self.events, self.designs, account = asyncio.Queue(), {}, Account("")
        self.pool = EvaluatorPool(
            processes,
            self._take,
            engine=ENGINE,
            memory_limit_bytes=MEMORY_LIMIT_BYTES,
            check_interval_s=0.04,
        )
        numbers, post = itertools.count(10**6), Post(print, set(), 0)
        self.pieces = Pieces(self.pool, numbers, Shares(processes), lambda *_: account, post)

    def _take(self, event):
        if self.pieces.takes(event, 0):
            pass
        elif isinstance(event, Paused):
            self.pieces.hold(Subject("", "", b"{}", self.designs[event.task]), event)
        else:
            self.events.put_nowait(replace(event, cpu_s=event.cpu_s + self.pieces.end(event.task)))
        self.pieces.advance(list, 0)

    async def begin(self, action, task=1, stage="screen", overruns=0):
        self.designs[task] = CableList(csv=action)
        self.pool.key(task, b"{}", self.designs[task], overruns=overruns)
        keyed = await self.events.get()
        assert (type(keyed), keyed.task, keyed.key) == (Keyed, task, f"key-{task}")
        self.pool.score(task, stage)

    async def outcome(self, action, task=1):
        await self.begin(action, task)
        return await self.events.get()

    async def hold(self, folder, task=1, away=False):
        """Returns the process that is held: with `away`, one that helps the task's own."""
        await self.begin(f"fine\naway hold {folder}\nfine" if away else f"hold {folder}", task)
        await eventually((folder / "pid").exists)
        return psutil.Process(int((folder / "pid").read_text()))


@pytest.fixture
async def start():
    drivers = []

    async def started(processes=1):
        drivers.append(Driver(processes))
        await drivers[-1].pool.start()
        return drivers[-1]

    yield started
    for driver in drivers:
        await driver.pool.close()


async def test_a_task_that_breaks_its_evaluator_is_blamed_and_the_pool_goes_on(start):
    driver = await start()
    for action, reason in [
        ("raise", "ZeroDivisionError"),
        ("segfault", "SIGSEGV"),
        ("abort", "SIGABRT"),
        ("exit", "status 3"),
        ("spin", "used up its processor time"),
        ("deadlock", "waited for something"),
        (f"allocate {MEMORY_LIMIT_BYTES}", "out of memory"),
        (f"grow {MEMORY_LIMIT_BYTES // 2}", "out of memory"),
        (f"thread {MEMORY_LIMIT_BYTES}", "out of memory"),
    ]:
        event = await driver.outcome(action)
        assert isinstance(event, Crashed), action
        assert reason in event.reason
        assert isinstance(await driver.outcome("fine"), Scored)


async def test_one_step_that_takes_longer_than_the_limit_gets_its_score_at_a_later_try(start):
    driver = await start()
    for overruns, outcome in [(0, Crashed), (2, Scored)]:
        await driver.begin("steady 0.6", overruns=overruns)
        assert isinstance(await driver.events.get(), outcome)


async def test_a_design_that_cannot_be_sent_is_refused_and_puts_nothing_out_of_step(start):
    driver = await start()
    for task, design in enumerate([Genome((Attached(gbps=2**64, group=8),)), CableList("\ud800")]):
        driver.pool.key(task, b"{}", design)
        event = await driver.events.get()
        assert (type(event), event.task, event.limit) == (Refused, task, "input")
        assert isinstance(await driver.outcome("fine", task=9), Scored)


async def test_an_evaluator_that_a_debugger_holds_is_replaced_and_nothing_blamed(start, tmp_path):
    driver = await start()
    with traced((await driver.hold(tmp_path)).pid):
        assert isinstance(await driver.events.get(), Interrupted)
        assert isinstance(await driver.outcome("fine"), Scored)


@pytest.mark.parametrize(("fault", "why"), [("segfault", "SIGSEGV"), ("work 0.3", "too slow")])
async def test_a_machine_that_has_gone_bad_blames_no_task(start, tmp_path, monkeypatch, fault, why):
    monkeypatch.setenv("FAULTY_LATER", str(tmp_path / "fault"))
    driver = await start()
    (tmp_path / "fault").write_text(fault)
    await driver.begin("segfault")
    with pytest.raises(ProofFailed, match=why):
        await driver.pool.failure()
    assert driver.events.empty()


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
async def test_a_task_whose_evaluator_was_pre_empted_is_not_blamed(start, tmp_path, number):
    driver = await start()
    (await driver.hold(tmp_path)).send_signal(number)
    assert isinstance(await driver.events.get(), Interrupted)
    assert isinstance(await driver.outcome("fine"), Scored)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGSEGV])
async def test_an_idle_evaluator_that_is_killed_or_stopped_is_counted(start, number):
    driver = await start()
    assert isinstance(await driver.outcome("fine"), Scored) and not driver.pool.kills
    next(iter(driver.pool._evaluators.values()))._child.process.send_signal(number)
    async with asyncio.timeout(60):
        while not driver.pool.kills:
            await asyncio.sleep(0.02)
    assert isinstance(await driver.outcome("fine"), Scored) and driver.pool.kills == 1


async def test_a_low_soft_limit_on_open_files_does_not_stop_a_large_pool(start):
    before = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (psutil.Process().num_fds() + 12, before[1]))
    try:
        assert isinstance(await (await start(8)).outcome("fine"), Scored)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, before)


async def test_a_slow_task_is_left_alone_and_its_processor_time_is_counted(start):
    event = await (await start()).outcome("work 1")  # Twenty-five checks of the watchdog.
    assert isinstance(event, Scored)
    assert event.cpu_s >= 1


async def test_the_time_between_steps_is_counted_too(start):
    driver = await start()
    counted_s = 0
    for task in range(1500):
        driver.pool.key(task, b"{}", CableList(csv="fine"))
        counted_s += (await driver.events.get()).cpu_s
        driver.pool.score(task, "screen")
        counted_s += (event := await driver.events.get()).cpu_s
    evaluator = psutil.Process(int(event.result.reason.split()[0]))
    assert counted_s > 0.95 * sum(evaluator.cpu_times()[:2])


@pytest.mark.parametrize(("stage", "processes"), [("screen", 1), ("fine", 2)])
async def test_a_short_recheck_is_divided_while_no_screen_wants_a_core(start, stage, processes):
    driver = await start(2)
    await driver.begin("fine\nfine", stage=stage)
    assert len(set((await driver.events.get()).result.reason.split())) == processes


async def test_a_task_that_keeps_ending_parts_may_outlast_the_limit(start):
    event = await (await start()).outcome("steady\n" * 6)
    assert isinstance(event, Scored)
    assert len(set(event.result.reason.split())) == 1


async def test_pieces_go_to_every_core_and_their_time_is_counted(start):
    driver = await start(3)
    for task in range(2):
        event = await driver.outcome("\n".join(["work 0.05\n" * 8] * 2), task)
        holder, *helpers = event.result.reason.split()
        assert len(helpers) == 16 and holder in helpers and 3 <= len(set(helpers)) <= 4
        assert event.cpu_s >= 0.8


async def test_a_round_that_is_left_early_is_cancelled(start):
    driver = await start(3)
    event = await driver.outcome("enough\n" + "away deadlock\n" * 30 + "\n" + "fine\n" * 5)
    assert len(event.result.reason.split()) == 1 + 1 + 5


async def test_a_score_that_cannot_be_divided_pauses_every_second(start):
    driver = await start()
    await driver.begin("work 0.3\n\n" * 10)
    await eventually(lambda: driver.pieces.held)
    assert driver.pool.room == 2
    assert (await driver.outcome("fine", task=2)).task == 2
    event = await driver.events.get()
    assert (type(event), event.task) == (Scored, 1)


async def test_a_piece_that_breaks_its_helper_is_blamed_only_if_it_breaks_its_holder(start):
    driver = await start(2)
    for action, reason in [
        ("raise", "ZeroDivisionError"),
        ("segfault", "SIGSEGV"),
        ("spin", "used up its processor time"),
        ("deadlock", "waited for something"),
    ]:
        event = await driver.outcome(f"fine\n{action}\nfine")
        assert isinstance(event, Crashed), action
        assert reason in event.reason
        holder, _, done_by, _ = (
            await driver.outcome(f"fine\naway {action}\nfine")
        ).result.reason.split()
        assert done_by == holder


@pytest.mark.parametrize("lose", [lambda pid: os.kill(pid, signal.SIGKILL), pause])
async def test_a_lost_helper_costs_only_its_piece(start, tmp_path, lose):
    driver = await start(2)
    helper = await driver.hold(tmp_path, away=True)
    lose(helper.pid)
    (tmp_path / "go").touch()
    _, _, done_by, _ = (await driver.events.get()).result.reason.split()
    assert done_by != str(helper.pid)


@pytest.mark.parametrize("fault", ["kill", "drop"])
async def test_the_pieces_of_a_holder_that_is_lost_or_dropped_end(start, tmp_path, fault):
    driver = await start(2)
    helper = await driver.hold(tmp_path, away=True)
    [holder] = [e._child.process for seat, e in driver.pool._evaluators.items() if seat.holds]
    if fault == "kill":
        holder.kill()
        assert isinstance(await driver.events.get(), Interrupted)
    else:
        driver.pieces.end(1), driver.pool.drop(1)
    await eventually(lambda: ended(helper) and ended(holder))
    event = await driver.outcome("fine\nfine\nfine", task=2)
    assert (type(event), event.task) == (Scored, 2)


@pytest.mark.parametrize(("action", "ending"), [("segfault", Crashed), ("fine\n" * 3, Scored)])
async def test_steps_that_were_queued_behind_a_crash_or_a_pause_are_done_once(
    start, action, ending
):
    driver = await start()
    for task in range(100, 140):  # Now the pool expects steps to be quick, and sends them ahead.
        await driver.outcome("fine", task)
    for task in range(6):
        driver.designs[task] = CableList(csv=action if task == 1 else "fine")
        driver.pool.key(task, b"{}", driver.designs[task])
    assert [type(await driver.events.get()) for _ in range(6)] == [Keyed] * 6
    for task in range(6):
        driver.pool.score(task, "screen")
    endings = {event.task: type(event) for event in [await driver.events.get() for _ in range(6)]}
    assert endings == dict.fromkeys(range(6), Scored) | {1: ending}


async def test_a_design_that_cannot_be_built_is_refused(start):
    driver = await start()
    driver.pool.key(7, b"{}", CableList(csv="unbuildable"))
    event = await driver.events.get()
    assert (type(event), event.limit, event.problem) == (Refused, "max_cost", "too dear")


@pytest.mark.parametrize("rivals", [NO_FRONT, Rivals.of(((5e6, 1.25, 0.5),))])
async def test_rivals_reach_the_evaluator_which_may_refuse_to_score(start, rivals):
    driver = await start()
    driver.pool.key(7, b"{}", CableList(csv="fine"))
    await driver.events.get()
    driver.pool.score(7, "screen", rivals)
    event = await driver.events.get()
    assert (type(event), event.limit, event.problem) == (Refused, "beaten", repr(rivals))


async def test_every_task_ends_once_and_a_dropped_one_is_never_heard_of(start):
    driver = await start(3)
    for task in range(300):
        driver.pool.key(task, b"{}", CableList(csv="fine"))
    for task in range(0, 300, 3):
        driver.pool.drop(task)
    scored = []
    while len(scored) < 200:
        event = await driver.events.get()
        if isinstance(event, Keyed):
            driver.pool.score(event.task, "fine")
        else:
            assert event.result.key == f"key-{event.task}"
            scored.append(event.task)
    assert sorted(scored) == [task for task in range(300) if task % 3]


async def test_a_wiring_is_scored_where_it_was_built(start):
    driver = await start(3)
    for task in range(6):
        built_by, scored_by = (await driver.outcome("fine", task)).result.reason.split()
        assert built_by == scored_by


async def test_a_task_does_not_wait_behind_a_long_one_while_an_evaluator_is_free(start, tmp_path):
    driver = await start(2)
    for task in (10, 11):  # One of these is built by the evaluator that is then held.
        driver.pool.key(task, b"{}", CableList(csv="fine"))
    await driver.events.get(), await driver.events.get()
    await driver.hold(tmp_path)
    for task in (10, 11):
        driver.pool.score(task, "screen")
    assert {(await driver.events.get()).task for _ in range(2)} == {10, 11}


async def test_only_an_urgent_task_gets_past_a_pool_of_long_ones(start, tmp_path):
    driver = await start()
    await driver.hold(tmp_path)
    driver.pool.key(2, b"{}", CableList(csv="fine"))
    driver.pool.key(3, b"{}", CableList(csv="fine"), urgent=True)
    assert (await driver.events.get()).task == 3
    driver.pool.score(3, "screen")
    assert (await driver.events.get()).task == 3
    (tmp_path / "go").touch()
    assert [(await driver.events.get()).task for _ in range(2)] == [1, 2]


async def test_closing_leaves_not_even_a_zombie(start, tmp_path, monkeypatch):
    monkeypatch.setattr("fabricsearch.service.pool.pool._EXIT_S", 60)
    driver = await start(2)
    template = (await driver.hold(tmp_path)).parent()
    processes = [template, *template.children()]
    await driver.pool.close()
    assert not any(process.is_running() for process in processes)


@pytest.mark.parametrize("idle_ones_end_late", [False, True])
async def test_the_pool_outlives_its_template(start, tmp_path, idle_ones_end_late):
    driver = await start(2)
    template = (await driver.hold(tmp_path)).parent()
    for seat, evaluator in driver.pool._evaluators.items():
        if idle_ones_end_late and not seat.sent:
            evaluator._transport.pause_reading()
    template.kill()
    assert isinstance(await driver.events.get(), Interrupted)
    driver.pool.key(2, b"{}", CableList(csv="fine"))
    assert isinstance(await driver.events.get(), Keyed)


@pytest.mark.parametrize(("proof", "why"), [("wrong", "digest differs"), ("crash", "died")])
async def test_a_machine_that_fails_the_proof_takes_no_work(start, monkeypatch, proof, why):
    monkeypatch.setenv("FAULTY_PROOF", proof)
    with pytest.raises(ProofFailed, match=why):
        await start()


AGENT = """
import asyncio, pathlib, sys
from tests.service.pool.test_pool import Driver

async def main():
    driver = Driver(2)
    await driver.pool.start()
    await driver.hold(pathlib.Path(sys.argv[1]))
    print("held", flush=True)
    print(type(await driver.events.get()).__name__, flush=True)
    await driver.pool.close()

asyncio.run(main())
"""


@pytest.fixture
def agent(tmp_path):
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", AGENT, tmp_path]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, env=environment, text=True, process_group=0
    ) as process:
        assert process.stdout.readline() == "held\n"
        yield process
        process.kill()


async def test_no_process_outlives_an_agent_that_is_killed(agent):
    children = psutil.Process(agent.pid).children(recursive=True)
    assert len(children) == 4
    assert {os.getpgid(child.pid) for child in children} == {agent.pid}
    agent.kill()
    await eventually(lambda: all(map(ended, children)))


async def test_pausing_a_whole_agent_costs_its_task_nothing(agent, tmp_path):
    os.killpg(agent.pid, signal.SIGSTOP)
    await asyncio.sleep(1.5)  # The pause itself: over twice what the watchdog allows.
    os.killpg(agent.pid, signal.SIGCONT)
    (tmp_path / "go").touch()
    assert agent.stdout.readline() == "Scored\n"
