"""The recipe for workers, on a Slurm of one machine that the test starts."""

import contextlib
import getpass
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from fabricsearch.client import Client
from fabricsearch.service.node.deploy import local
from fabricsearch.service.system.lifetime import end_within
from tests.cli.support import small
from tests.cli.test_cluster import folder as folder
from tests.waiting import until

RECIPE = Path(__file__).parents[2] / "deploy/worker.sbatch"
_CONFIG = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={ports[0]}
SlurmdPort={ports[1]}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={home}/munge.socket
StateSaveLocation={home}/state
SlurmdSpoolDir={home}/spool
SlurmctldPidFile={home}/slurmctld.pid
SlurmdPidFile={home}/slurmd.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SlurmdParameters=config_overrides
MailProg=/bin/true
NodeName={host} NodeAddr=127.0.0.1 CPUs=2 RealMemory=4096
PartitionName=pool Nodes={host} Default=YES State=UP
"""


@pytest.fixture
def slurm():
    """Runs one of Slurm's commands, and returns what it printed."""
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"], "/usr/sbin"])
    if os.getuid() or not all(
        shutil.which(x, path=path) for x in ("slurmctld", "slurmd", "munged")
    ):
        pytest.skip("needs Slurm, munge and root")
    with tempfile.TemporaryDirectory() as home, contextlib.ExitStack() as stack:
        environment = os.environ | {"SLURM_CONF": f"{home}/slurm.conf", "PATH": path}
        port, host = local.free_addresses(1, 1)[0].port, socket.gethostname().partition(".")[0]
        config = _CONFIG.format(
            host=host, ports=(port, port + 1), user=getpass.getuser(), home=home
        )
        Path(home, "slurm.conf").write_text(config)
        Path(home, "munge.key").touch(0o600)
        Path(home, "munge.key").write_bytes(secrets.token_bytes(128))

        def start(*command):
            daemon = subprocess.Popen(command, env=environment, cwd=home)
            stack.callback(end_within, daemon, 10)
            stack.callback(daemon.terminate)

        def run(*command):
            return subprocess.check_output(
                [*map(str, command)], env=environment, cwd=home, text=True
            )

        files = [f"--{kind}-file={home}/munge.{kind}" for kind in ("key", "pid", "seed")]
        start("munged", "--foreground", "--force", f"--socket={home}/munge.socket", *files)
        until(Path(home, "munge.socket").exists)
        start("slurmctld", "-D")
        start("slurmd", "-D")
        until(lambda: run("sh", "-c", "sinfo --noheader --format=%t || true").strip() == "idle")
        stack.callback(run, "scancel", "--partition=pool")
        yield run


def test_jobs_finish_a_campaign_though_one_is_cancelled_and_then_leave(command, folder, slurm):
    options = "--nodes", 1, "--workers", 0, "--servers", 1, "--timeout", 300, "--json"
    cluster = command("cluster", "up", "--data", folder, *options).json

    def submit_job():
        return slurm(
            "sbatch", "--parsable", "--cpus-per-task=1", RECIPE, folder / "worker", 15
        ).strip()

    with Client(cluster["servers"], cluster["token"]) as client:
        campaign = client.submit(small(1500))
        until(lambda: client.metrics()["fabricsearch_backlog_core_seconds"] > 0)
        first = submit_job()
        until(lambda: campaign.status().spent)
        slurm("scancel", first)
        until(lambda: not slurm("squeue", "--noheader"))
        assert campaign.status().active
        second = submit_job()
        assert campaign.wait().state == "done"
    until(lambda: not slurm("squeue", "--noheader"))
    assert "JobState=COMPLETED" in slurm("scontrol", "show", "job", second)
