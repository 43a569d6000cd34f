"""Machines of a shared pool: cgroups, proxies, no locks, no home, and being process 1."""

import errno
import fcntl
import os
import selectors
import signal
import socket
import socketserver
import subprocess
import sys
import threading
from types import SimpleNamespace

import psutil
import pytest

from fabricsearch.cli.errors import Unreachable
from fabricsearch.client import Client
from fabricsearch.kernels.targets import pool_targets, runnable_targets
from fabricsearch.service.common import hosts
from fabricsearch.service.node.deploy import local
from fabricsearch.service.system import resources
from fabricsearch.service.system.lifetime import end_within, module_command
from tests.cli.support import admin_token, small, write_campaign
from tests.cli.test_cluster import folder as folder
from tests.waiting import until

GIB = 2**30
_A_KERNEL = """
import fabricsearch.simulate.evaluator
from fabricsearch.kernels.jit import kernel
from fabricsearch.service.pool.kernels import with_kernels

@kernel
def twice(number):
    return 2 * number

with_kernels(lambda: twice(21), "screen", print)
print(*twice.targetctx.codegen().magic_tuple()[1:])
"""
_WORKER_FAR_AWAY = """
from fabricsearch.cli.main import main
from fabricsearch.service.common import hosts
hosts.is_loopback = lambda host: False
main()
"""


@pytest.mark.parametrize(
    ("own", "files"),
    [
        ("0::/", {"cpu.max": "250000 100000", "memory.max": 2 * GIB}),
        (
            "0::/slurm/job/step",
            {
                "slurm/cpu.max": "900000 100000",
                "slurm/job/cpu.max": "300000 100000",
                "slurm/job/memory.max": 2 * GIB,
                "slurm/job/step/cpu.max": "max 100000",
                "slurm/job/step/memory.max": "max",
            },
        ),
        (
            "4:memory:/job/step\n2:cpu,cpuacct:/a path that the container cannot see\n0::/",
            {
                "cpu/cpu.cfs_quota_us": 150000,
                "cpu/cpu.cfs_period_us": 50000,
                "memory/job/memory.limit_in_bytes": 2 * GIB,
                "memory/job/step/memory.limit_in_bytes": 2**63 - 4096,
            },
        ),
    ],
)
def test_the_tightest_cgroup_limits_cores_and_memory(own, files, monkeypatch, tmp_path):
    unlimited = {"cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 100000}
    for name, text in (unlimited | files | {"own": own}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(resources, "_CGROUP", tmp_path)
    monkeypatch.setattr(resources, "_OWN_GROUPS", tmp_path / "own")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64), raising=False)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(total=512 * GIB))
    assert (resources.usable_cores(), resources.default_memory_limit_bytes()) == (3, 2 * GIB)


@pytest.mark.parametrize(
    ("url", "proxy"),
    [
        ("https://a.example:7400", "http://proxy.example:3128"),
        ("https://a.inside.example:7400", None),
        ("https://127.0.0.1:7400", None),
        ("https://[::1]:7400", None),
        ("http://a.example:7400", None),
    ],
)
def test_only_tls_to_another_machine_goes_to_the_proxy(url, proxy, monkeypatch):
    monkeypatch.setenv("https_proxy", "proxy.example:3128")
    monkeypatch.setenv("no_proxy", ".inside.example")
    assert hosts.proxy_for(url) == proxy


class Tunnel(socketserver.BaseRequestHandler):
    def handle(self):
        port = int(self.request.recv(4096).split()[1].rpartition(b":")[2])
        self.server.tunnels += 1
        with (
            socket.create_connection(("127.0.0.1", port)) as server,
            selectors.DefaultSelector() as ends,
        ):
            self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            ends.register(server, selectors.EVENT_READ, self.request)
            ends.register(self.request, selectors.EVENT_READ, server)
            while data := (end := ends.select()[0][0]).fileobj.recv(2**16):
                end.data.sendall(data)


@pytest.fixture
def proxy(monkeypatch):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel) as server:
        server.daemon_threads, server.tunnels = True, 0
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{server.server_address[1]}")
        monkeypatch.setenv("no_proxy", "elsewhere.example")
        monkeypatch.setattr(hosts, "is_loopback", lambda _: False)
        yield server
        server.shutdown()


def test_a_client_and_a_worker_go_through_a_proxy(command, folder, proxy):
    (address,) = local.free_addresses(1, 1)
    assert command("cluster", "init", "--data", folder, "--servers", 1, address).status == 0
    reach = [f"https://{address}"], admin_token(folder), str(folder / "ca.pem")
    with Client(*reach, patience_s=0.1) as client, pytest.raises(Unreachable, match="NO_PROXY"):
        client.campaigns()
    before = proxy.tunnels
    started = [
        subprocess.Popen(module_command("fabricsearch", "node", folder / "n1")),
        subprocess.Popen(
            [sys.executable, "-c", _WORKER_FAR_AWAY, "worker", folder / "worker", "--workers", "1"]
        ),
    ]
    try:
        until(lambda: proxy.tunnels > before)
        with Client(*reach, patience_s=120) as client:
            assert client.submit(small(20)).wait().state == "done"
    finally:
        for process in started:
            process.terminate()
            end_within(process, 10)


@pytest.mark.filterwarnings("ignore:.*flock")
@pytest.mark.parametrize("number", [errno.ENOSYS, errno.ENOLCK])
def test_a_folder_without_locks_works_or_is_named(number, command, tmp_path, monkeypatch):
    def flock(*_):
        raise OSError(number, os.strerror(number))

    run = "run", write_campaign(tmp_path / "small.yaml", small(5)), "--workers", 1, "--out"
    assert command(*run, tmp_path / "old").status == 0
    (tmp_path / "old/.lock").unlink(missing_ok=True)
    monkeypatch.setattr(fcntl, "flock", flock)
    quoted = command(*run, tmp_path / "new", "--from", tmp_path / "old")
    if number == errno.ENOSYS:
        assert quoted.status == 0, quoted.err
    else:
        assert quoted.status == 2
        assert f"file system of {tmp_path}" in quoted.err


def test_a_cache_that_cannot_be_written_is_named_and_no_kernel_needs_this_model(tmp_path):
    (tmp_path / "doubling.py").write_text(_A_KERNEL)
    environment = os.environ | {"FABRICSEARCH_CACHE": str(tmp_path / "doubling.py/cache")}
    run = [sys.executable, "-c", "import doubling"]
    said = subprocess.check_output(run, cwd=tmp_path, env=environment, text=True).splitlines()
    assert "doubling.py/cache cannot be written" in said[0]
    assert said[1].strip() == runnable_targets()[0]


def test_a_processor_gets_no_instructions_that_it_lacks():
    haswell = {"avx", "avx2", "bmi", "bmi2", "f16c", "fma", "lzcnt", "movbe", "xsave"}
    assert runnable_targets({*haswell, "avx512f", "avx512cd"})[0] == "x86-64-v3"
    assert runnable_targets(haswell - {"fma"}) == runnable_targets({"neon"}) == ["generic"]


def test_after_warm_no_processor_of_the_pool_compiles_and_all_pass_the_proof(command):
    assert command("warm").status == 0
    script = (
        "import sys; from fabricsearch.service.pool import engine, kernels, signatures;"
        "kernels.with_kernels(signatures.call_every_kernel, 'final', sys.exit); engine.prove()"
    )
    for target in {*pool_targets()} & {*runnable_targets()}:
        environment = os.environ | {"NUMBA_CPU_NAME": target, "NUMBA_CPU_FEATURES": ""}
        subprocess.run([sys.executable, "-c", script], env=environment, check=True)


def test_warm_fails_if_its_kernels_cannot_be_saved(tmp_path):
    (tmp_path / "saving.lock").mkdir()  # As good as another user's, or a full disk.
    script = (
        "import runpy, types; from fabricsearch.service.pool import kernels, signatures;"
        "import fabricsearch.fabric.oversubscription, fabricsearch.simulate.proof as proof;"
        "kernels.LIST, kernels.LOOPS = types.SimpleNamespace(read_text=str), kernels.LOOPS[:1];"
        "signatures.call_every_kernel = proof.prove = int;"
        "runpy.run_module('fabricsearch.service.pool.warm', run_name='__main__')"
    )
    environment = os.environ | {"FABRICSEARCH_CACHE": str(tmp_path)}
    warmed = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True)
    assert warmed.returncode == 1 and b"were not saved" in warmed.stderr
    (tmp_path / "saving.lock").rmdir()
    subprocess.run([sys.executable, "-c", script], env=environment, check=True)


def test_a_run_stops_as_a_container_s_first_process(tmp_path):
    contained = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if sys.platform != "linux" or subprocess.run([*contained, "true"]).returncode:
        pytest.skip("needs user namespaces")
    campaign, out = write_campaign(tmp_path / "small.yaml", small(100_000)), tmp_path / "out"
    run = module_command("fabricsearch", "run", campaign, "--out", out, "--workers", 1)
    outer = subprocess.Popen([*contained, *run])
    try:
        until((out / "status.json").exists)
        psutil.Process(outer.pid).children()[0].terminate()
        assert outer.wait(60) == 128 + signal.SIGTERM
    finally:
        end_within(outer, 0)
