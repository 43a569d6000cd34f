"""A worker that is taken away as it starts."""

import socket
from pathlib import Path

from tests.cli.support import command as command
from tests.cli.support import spawn
from tests.waiting import until


def test_sigterm_during_its_imports_ends_a_worker_with_0(tmp_path, command):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        address = "{}:{}".format(*silent.getsockname())
        assert command("cluster", "init", "--data", tmp_path, address, "--servers", 1).status == 0
        with spawn("worker", tmp_path / "worker", "--workers", 1) as worker:
            until(lambda: "uvloop" in Path(f"/proc/{worker.pid}/maps").read_text())
            worker.terminate()
            worker.communicate()
    assert worker.returncode == 0
