"""Real clusters under load and faults. Only correctness is asserted, and never a time."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from faults.checker import violations
from faults.history import History
from faults.needs import lacking
from faults.network import can_isolate, isolated
from faults.record import FinalLog, Listing, Stall, Status, read_record
from faults.rig import HARNESS
from faults.scenarios import SCENARIOS, lossy_network, slow_disks
from tests.store.postgres_cluster import programs

HERE = Path(__file__).parent
MOST_RUNS = 5
pytestmark = [
    pytest.mark.skipif(not can_isolate(), reason="needs ip, and user and network namespaces"),
    pytest.mark.timeout(1500),
]


def run(arguments, folder, prefix=(), **environment):
    if need := lacking(step for word in arguments.split() for step in SCENARIOS.get(word, ())):
        pytest.skip(need)
    return subprocess.run(
        [*prefix, *HARNESS, "run", *arguments.split(), f"--out={folder}"],
        cwd=HERE.parents[1],
        env=os.environ | environment,
        capture_output=True,
        text=True,
    )


RUNS = {
    "real agents": "processes --real-agents --budget=40 --seed=1",
    "three nodes": "nodes --seed=2",
    "three networks": "network --seed=3",
    "three disks": "disks --seed=4",
    "five nodes": "kill_minority pause_minority split deafen kill_majority --nodes=5 --seed=5",
    "five disks": "empty_disk forgetful_majority reboot_all_with_old_disk --nodes=5 --seed=6",
    "five members": "members --nodes=5 --seed=9",
    "three members": "change_under_faults --seed=10",
    "clocks": "clocks --seed=7",
    "power": "power_and_disk power_while_rejoining power_on_slow_disks lossy_network --seed=8",
    "lossy leader": "lossy_leader --seed=12",
    "narrow leader": "narrow_leader --seed=12",
}


@pytest.mark.parametrize("arguments", RUNS.values(), ids=RUNS.keys())
def test_promises_are_kept(arguments, tmp_path):
    assert_kept(run(arguments, tmp_path), tmp_path)


def test_promises_are_kept_on_one_core(tmp_path):
    """The nodes, the workers and the clients share it, and want several."""
    pinned = "taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))
    assert_kept(run("kill_minority split --endless=10 --seed=11", tmp_path, pinned), tmp_path)


@pytest.mark.parametrize(
    ("bug", "promise"),
    [
        ("early_acknowledgement", "durable"),
        ("missing_fence", "durable"),
        ("dropped_retry", "durable"),
        ("two_revisions", "exact_fronts"),
    ],
)
def test_a_planted_bug_is_caught(bug, promise, tmp_path):
    """On starved machines, the cut may come while no deposed owner has a commit under way.

    The bug then does nothing. The first run in which it does take effect must catch it.
    """
    path = os.pathsep.join(filter(None, [str(HERE / "planted"), os.environ.get("PYTHONPATH")]))
    for number in range(MOST_RUNS):
        folder, notes = tmp_path / f"run{number}", tmp_path / f"notes{number}"
        notes.mkdir()
        planting = {"PLANTED_BUG": bug, "PLANTED_NOTES": str(notes), "PYTHONPATH": path}
        outcome = run("split --endless=10", folder, **planting)
        if outcome.returncode or (notes / "struck").exists():
            break
        assert any(notes.iterdir()), "the bug was not planted in any commit of results"
    assert_broken(promise, outcome, folder)


def test_a_store_that_syncs_only_as_it_starts_is_caught(tmp_path):
    """So a cut of the power does lose what was not synced. With no sync at all, etcd is ruined."""
    folder, careless = tmp_path / "run", tmp_path / "etcd"
    etcd = f'{shutil.which("etcd")} "$@" --unsafe-no-fsync'
    careless.write_text(f"#!/bin/sh\nsync --file-system {folder}/cluster/n?\nexec {etcd}\n")
    careless.chmod(0o755)
    path = f"{tmp_path}{os.pathsep}{os.environ['PATH']}"
    outcome = run("kill_all power_all --endless=10", folder, PATH=path)
    assert outcome.returncode == 1, outcome.stdout + outcome.stderr
    # A campaign that such a store has lost is never seen to end, so only the others are evidence.
    events = list(read_record(folder / "record"))
    whole = History(events)
    states = {x.campaign: x.state for x in sorted(whole.all(Status), key=lambda x: x.sent)}
    endless = {campaign for campaign, state in states.items() if state in ("queued", "running")}
    lost = endless - set(whole.all(Listing)[0].names)
    history = History(each for each in events if getattr(each, "campaign", None) not in lost)
    assert_shown("durable", history, outcome)


def test_histories_with_real_agents_keep_the_promises_and_each_planted_lie_is_caught(tmp_path):
    options = "--faults=none --lies --seconds=15 --servers=1 --evaluators 2 1 --seed=1"
    command = [sys.executable, "-m", "validation.history", tmp_path / "run", *options.split()]
    outcome = subprocess.run(command, cwd=HERE.parents[1], capture_output=True, text=True)
    assert_kept(outcome, tmp_path)
    assert "lies were caught" in outcome.stdout


def test_promises_are_kept_on_postgres_with_real_agents(tmp_path):
    programs()
    if need := lacking([slow_disks, lossy_network]):
        pytest.skip(need)
    command = [*isolated(), sys.executable, "-m", "tests.faults.postgres_hosts", tmp_path]
    outcome = subprocess.run(command, cwd=HERE.parents[1], capture_output=True, text=True)
    assert_kept(outcome, tmp_path)


def assert_kept(outcome, folder):
    """The run's last words are its broken promises, so they end the message."""
    if outcome.returncode:
        raise AssertionError(f"see {folder}\n{outcome.stderr}{outcome.stdout}")


def assert_broken(promise, outcome, folder):
    assert outcome.returncode == 1, outcome.stdout + outcome.stderr
    assert_shown(promise, History(read_record(folder / "record")), outcome)


def assert_shown(promise, history, outcome):
    broken = violations(history)
    assert promise in broken, outcome.stdout + outcome.stderr
    # The bug may also stall the service, but the evidence must rest on complete, final logs.
    assert broken.get("resumes", []) == list(map(str, history.all(Stall)))
    assert {final.campaign for final in history.all(FinalLog)} == set(history.all(Listing)[0].names)
