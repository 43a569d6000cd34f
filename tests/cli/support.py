"""A small campaign, and the real service that the tests of the commands and the API share."""

import contextlib
import copy
import json
import logging
import os
import subprocess
import sys
from typing import NamedTuple
from unittest import mock

import pytest

from fabricsearch.cli.local.service import local_service
from fabricsearch.cli.main import main

SMALL = {
    "name": "small",
    "cluster": {"gpus": 64},
    "hardware": {
        "switches": [
            {"name": "3.2T", "price": 4000, "watts": 200, "ports": {"400": 8, "200": 16}},
            {"name": "6.4T", "price": 7000, "watts": 350, "ports": {"400": 16, "200": 32}},
        ],
        "nics": [
            {"name": "1x400G", "ports": 1, "gbps": 400, "price": 1700, "watts": 25},
            {"name": "2x200G", "ports": 2, "gbps": 200, "price": 1800, "watts": 25},
        ],
        "cables": [
            {"name": "dac-200", "gbps": 200, "max_m": 3, "price": 90},
            {"name": "dac-400", "gbps": 400, "max_m": 3, "price": 160},
            {"name": "optic-200", "gbps": 200, "max_m": 500, "price": 700, "price_per_m": 1},
            {"name": "optic-400", "gbps": 400, "max_m": 500, "price": 1300, "price_per_m": 1},
        ],
    },
    "workloads": [
        {
            "name": "dense",
            "model": {"layers": 8, "hidden": 4096, "seq_len": 2048},
            "parallel": {"tp": 4, "pp": 2},
            "global_batch": 32,
        }
    ],
    "routing": "spray",
    "search": {"evaluations": 120},
}


def small(evaluations=120, **sections):
    return copy.deepcopy(SMALL) | {"search": {"evaluations": evaluations}} | sections


def write_campaign(path, campaign):
    path.write_text(json.dumps(campaign, indent=1))
    return path


@contextlib.contextmanager
def service_in(folder, workers=2):
    """Evaluations get 503 until a worker is there, so this waits for one."""
    with local_service(folder / "store.sqlite", folder / "service.log", workers) as service:
        if workers:
            service.wait_for_worker()
        yield service


def admin_token(folder):
    """That of a cluster's folder."""
    show = '. "$0"; echo "$FABRICSEARCH_TOKEN"'
    return subprocess.check_output(["sh", "-c", show, folder / "client.env"], text=True).strip()


def spawn(*arguments):
    """The command as a process group of its own."""
    return subprocess.Popen(
        [sys.executable, "-m", "fabricsearch", *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        process_group=0,
        env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
    )


class Outcome(NamedTuple):
    status: int
    out: str
    err: str

    @property
    def json(self):
        assert self.status == 0, self.err
        return json.loads(self.out)


@pytest.fixture
def command(monkeypatch, capfd):
    """Runs the command line in this process, which saves importing everything each time."""

    def run(*arguments):
        monkeypatch.setattr(sys, "argv", ["fabricsearch", *map(str, arguments)])
        # A node's or a worker's handler would outlast the test, and write to its closed stream.
        own_handlers = mock.patch.object(logging.root, "handlers", logging.root.handlers[:])
        with own_handlers, pytest.raises(SystemExit) as stop:
            main()
        return Outcome(stop.value.code or 0, *capfd.readouterr())

    return run
