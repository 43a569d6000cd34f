"""`run`, on real processes."""

import json
import os
import signal

import psutil
import pytest

from fabricsearch.client import Saved
from tests.cli.support import small, spawn, write_campaign
from tests.waiting import ended, until

FILES = [
    "status.json",
    "front.json",
    "front-screen.json",
    "front.csv",
    "results.jsonl",
    "report.html",
]


def screened(folder):
    status = folder / "status.json"
    return json.loads(status.read_text())["wirings"] if status.exists() else 0


def finish(*arguments):
    with spawn("run", *arguments, "--workers", 1) as process:
        out, err = process.communicate()
    assert process.returncode == 0, err
    return out, err


def test_a_run_writes_its_files_extends_and_takes_a_new_quote(tmp_path, command, monkeypatch):
    monkeypatch.setattr("fabricsearch.service.system.resources.usable_cores", lambda: 1)
    file, out = write_campaign(tmp_path / "c.yaml", small(evaluations=999)), tmp_path / "out"
    printed, progress = finish(file, "--out", out, "--evaluations", 60)
    assert all((out / name).stat().st_size for name in FILES)
    assert str(out / "report.html") in printed
    assert "60 of 60 screened" in progress
    assert "\x1b" not in printed + progress
    first = list(Saved(out).results())
    assert sum(result.spends for result in Saved(out).results("all")) == 60
    best = Saved(out).front().members[0]
    assert best.key[:8] in printed
    assert printed.startswith("Recommended: ") and "How firm is it?" in printed

    status = json.loads(finish(file, "--out", out, "--evaluations", 100, "--json")[0])
    assert (status["state"], status["wirings"]) == ("done", 100)
    assert list(Saved(out).results())[: len(first)] == first
    assert command("audit", out, "--json").json["ok"]
    assert (
        command("export", out, best.key[:8], "--format", "bom", "--out", tmp_path / "b").status == 0
    )
    finalists = command("shortlist", out, "--json").json
    for role in ("cheapest", "knee", "recommended"):
        [key] = (finalist["result"]["key"] for finalist in finalists if role in finalist["roles"])
        assert Saved(out).design(role) == Saved(out).design(key)
    assert command("explain", out, "recommended").status == 0
    assert len(Saved(out).frame("screen")) == status["saved"]["screen"]

    own = command("score", out, "fat-tree:3.2T:2x200G", "--stage", "fine", "--json").json
    assert own["key"] in {result.key for result in Saved(out).marked("fine")}
    cheap = command("front", out, "--max-cost", f"{best.cost / 1000}k", "--json").json["members"]
    assert all(member["cost"] <= best.cost for member in cheap) and cheap
    assert command("front", out, "--max-cost", "1,5").status == 2

    dearer = small(evaluations=100)
    dearer["hardware"]["switches"][1]["price"] += 1000
    write_campaign(file, dearer)
    before = {name: (out / name).read_bytes() for name in FILES}
    refusal = command("run", file, "--out", out)
    assert refusal.status == 2
    assert "hardware.switches[1].price changed" in refusal.err
    assert before == {name: (out / name).read_bytes() for name in FILES}

    (out / "campaign.json").write_text(file.read_text())  # The store still knows better.
    assert "price changed" in command("run", file, "--out", out, "--workers", 1).err

    finish(file, "--out", tmp_path / "new", "--from", out)
    reused = {r.key for r in Saved(tmp_path / "new").results("screen") if r.source != "search"}
    assert reused >= {result.key for result in Saved(out).results("screen")}


def test_an_interrupted_run_leaves_nothing_running_and_resumes(tmp_path, command):
    file, out = write_campaign(tmp_path / "c.yaml", small(evaluations=100_000)), tmp_path / "out"
    counts = [0]
    for number, status in [(signal.SIGINT, 130), (signal.SIGKILL, -signal.SIGKILL)]:
        with spawn("run", file, "--out", out, "--workers", 2) as process:
            until(lambda: process.poll() is not None or screened(out) > counts[-1])
            assert command("run", file, "--out", out).err.startswith("Another run is using")
            children = psutil.Process(process.pid).children(recursive=True)
            (os.killpg if number == signal.SIGINT else os.kill)(process.pid, number)
            _, err = process.communicate()
        assert process.returncode == status, err
        assert "Traceback" not in err + (out / "service.log").read_text()
        assert len(children) >= 5
        until(lambda: all(map(ended, children)), 30)  # noqa: B023
        counts.append(screened(out))
    assert counts == sorted(set(counts))


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--evaluations", 0], "--evaluations: "),
        (["--seed", -1], "--seed: "),
        (["--from", "nowhere"], "not the folder of a run"),
    ],
)
def test_a_bad_option_is_refused(tmp_path, command, arguments, message):
    file = write_campaign(tmp_path / "c.yaml", small())
    outcome = command("run", file, "--out", tmp_path / "out", *arguments)
    assert (outcome.status, outcome.out) == (2, "")
    assert message in outcome.err


def test_someone_else_s_files_are_not_overwritten(tmp_path, command):
    file = write_campaign(tmp_path / "c.yaml", small())
    (tmp_path / "report.html").write_text("mine")
    assert command("run", file, "--out", tmp_path).status == 2
    assert (tmp_path / "report.html").read_text() == "mine"
