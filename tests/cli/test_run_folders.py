"""A run's folder is whole, or says that it is not."""

import json
import resource
import shutil
import subprocess
from functools import partial
from itertools import pairwise
from pathlib import Path

import pytest

from fabricsearch.cli.arguments import open_source
from fabricsearch.cli.errors import Failure
from fabricsearch.cli.local import run
from fabricsearch.cli.local.folder import claim, locked
from fabricsearch.cli.local.service import local_service
from fabricsearch.client import InputError, Saved
from fabricsearch.service.system.files import pretty_json
from fabricsearch.service.system.lifetime import module_command
from tests.cli.support import spawn
from tests.cli.test_client_commands import vendor_cable_list
from tests.cli.test_destinations import first_run as first_run
from tests.cli.test_destinations import here as here
from tests.cli.test_run import screened
from tests.waiting import until

STORE = "store.sqlite", "store.sqlite-mark"
READERS = "results", "front", "audit", "shortlist"


def check_unfinished(command):
    assert command("status", "out", "--json").json["state"] == "running"
    for reader in READERS:
        outcome = command(reader, "out")
        assert (outcome.status, outcome.out) == (2, "") and "unfinished" in outcome.err


def test_a_killed_extension_says_so_and_its_old_store_is_refused(here, command):
    shutil.copytree("out", "before")
    with spawn("run", "c.yaml", "--out", "out", "--workers", 1, "--evaluations", 99_999) as process:
        until(lambda: screened(here / "out") > 70)
        process.kill()
    check_unfinished(command)
    for name in STORE:
        shutil.copy(Path("before", name), "out")
    Path("out/store.sqlite-wal").unlink(missing_ok=True)
    for arguments in (("--out", "out"), ("--out", "new", "--from", "out")):
        outcome = command("run", "c.yaml", *arguments)
        assert outcome.status == 2 and "lacks results" in outcome.err


@pytest.mark.parametrize("is_a_key", [False, True])
def test_an_interrupted_score_says_so_and_can_be_repeated(here, command, monkeypatch, is_a_key):
    cables, create = vendor_cable_list(here / "vendor.csv"), run.atomic_path
    line = (
        "score",
        "out",
        Saved("out").front().members[0].key if is_a_key else cables,
        "--name=ours",
    )

    def fail_at_the_results(path):
        if path.name == "results.jsonl":
            raise Failure("interrupted")  # A full disk is in test_destinations.py.
        return create(path)

    with monkeypatch.context() as patch:
        patch.setattr(run, "atomic_path", fail_at_the_results)
        assert command(*line).status == 1
    assert json.loads(Path("out/status.json").read_text())["state"] == "running"
    shutil.copytree("out", "only-read")
    assert command(*line).status == 0
    for folder in ("out", "only-read"):
        assert [proposal.name for proposal in Saved(folder).proposals()] == ["ours"]
        assert command("audit", folder, "--json").json["ok"]


def test_a_new_quote_that_had_yet_to_begin_asks_for_its_from_again(here, command, monkeypatch):
    def interrupt(*_):
        raise OSError("interrupted")

    again = "run", "c.yaml", "--out", "new", "--workers", 1, "--seed", 77
    with monkeypatch.context() as patched:
        patched.setattr(run, "local_service", interrupt)
        assert command(*again, "--from", "out").status
    outcome = command(*again)
    assert outcome.status == 2 and "the same --from again" in outcome.err
    assert command(*again, "--from", "out").status == 0


def test_a_command_never_mixes_the_files_of_two_moments(here, command):
    saved = open_source("out")
    before = saved.front()
    assert command("score", "out", vendor_cable_list(here / "vendor.csv")).status == 0
    with pytest.raises(InputError, match="written again"):
        list(saved.results())
    assert saved.front().saved == before.saved + 1


def test_a_program_may_keep_its_reader_while_the_run_gains_results(here, command):
    reads = [
        lambda saved: saved.front().saved,
        lambda saved: saved.status().saved["fine"],
        lambda saved: len(list(saved.results("fine"))),
    ]
    kept = [Saved("out") for _ in reads]
    [before] = {read(saved) for read in reads for saved in kept}
    assert command("score", "out", vendor_cable_list(here / "vendor.csv")).status == 0
    assert [read(saved) for read, saved in zip(reads, kept, strict=True)] == [before + 1] * 3


@pytest.mark.parametrize("kept", [0, -1])
def test_a_copy_whose_results_were_cut_short_says_so(here, command, kept):
    path, last = Path("out/results.jsonl"), Saved("out").front().cursor
    path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:kept]))
    for reader in (("results", "out"), ("front", "out", "--upto", last)):
        outcome = command(*reader)
        assert outcome.status == 2 and "results.jsonl is damaged" in outcome.err


def test_only_a_cursor_resumes_a_read(here, command):
    front = json.loads(Path("out/front.json").read_text())
    assert command("results", "out", "--after", front["cursor"])[:2] == (0, "")
    assert command("results", "out", "--after", "1" + front["cursor"]).status == 2
    for reader in ("results", "out", "--after"), ("front", "out", "--upto"):
        refused = command(*reader, front["upto"])
        assert refused.status == 2 and "bare position" in refused.err


def test_an_export_does_not_replace_the_mapping_that_it_reads(here, command):
    cables, mapping = vendor_cable_list(here / "vendor.csv"), here / "vendor.mapping.yaml"
    mapping.write_text("ignore: []\n")
    outcome = command("export", "c.yaml", cables, "--format", "bom", "--out", mapping)
    assert outcome.status == 2 and "this command's input" in outcome.err
    assert mapping.read_text() == "ignore: []\n"


def test_a_new_quote_that_cannot_copy_the_store_says_so_and_can_be_repeated(here, command):
    line = "run", "c.yaml", "--out", "new", "--from", "out"
    short_of_room = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (2**14, 2**14))
    program = module_command("fabricsearch", *line)
    ended = subprocess.run(program, preexec_fn=short_of_room, capture_output=True, text=True)
    assert ended.returncode == 1 and "Traceback" not in ended.stderr
    assert "could not be copied to" in ended.stderr
    assert command(*line, "--workers", 1, "--json").json["reuse"].startswith("All ")


def test_a_new_quote_writes_nothing_in_the_earlier_folder(here, command):
    """The times show it where modes are not enforced, as for root."""
    paths = [Path("out"), *Path("out").iterdir()]
    for path in paths:
        path.chmod(0o555)
    before = [path.stat().st_mtime_ns for path in paths]
    try:
        done = command("run", "c.yaml", "--out", "new", "--from", "out", "--workers", 1, "--json")
    finally:
        Path("out").chmod(0o755)
    assert done.json["reuse"].startswith("All ")
    assert [path.stat().st_mtime_ns for path in paths] == before


def test_a_new_quote_is_refused_while_a_run_has_the_earlier_folder(here, command):
    with locked(Path("out")):
        outcome = command("run", "c.yaml", "--out", "new", "--from", "out")
    assert outcome.status == 2 and "Another run is using out" in outcome.err


def test_a_new_quote_that_stops_while_reusing_keeps_the_earlier_results(here):
    def start(folder, earlier):
        claim(folder, campaign, earlier)
        with local_service(folder / "store.sqlite", folder / "service.log", 0) as service:
            running = run._start(service, campaign, folder, earlier)
            (folder / "status.json").write_bytes(pretty_json(stopped := running.cancel()))
            run._finish_reusing(running, service, None)
            assert stopped.reusing == old.all_saved.total() - old.all_saved["order"]
            assert old.id in [status.id for status in service.client.campaigns()]

    campaign, old = Saved("out").input(), Saved("out").status()
    for earlier, folder in pairwise(map(Path, ["out", "new", "newer"])):
        folder.mkdir()
        start(folder, earlier)
