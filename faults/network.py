"""A private network on one machine, whose links can be cut.

The harness runs in namespaces of its own, and routes between one network namespace for each host.
It needs no privileges unless it mounts disks, and no process outlives it.
"""

import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from faults.lossy import DEVICE, Lossy, Quality

ROUTER = "198.18.1.254"
IP = shutil.which("ip") or "/sbin/ip"


def isolated(privileged: bool = False) -> list[str]:
    """Put before a command. The shell stays, as the process that reaps orphans."""
    user = [] if privileged else ["--map-root-user"]
    return [
        *("unshare", *user, "--net", "--pid", "--mount-proc", "--kill-child"),
        *("sh", "-c", 'mount -t tmpfs shm /dev/shm && "$@"; exit $?', "sh"),
    ]


def can_isolate() -> bool:
    probe = [*isolated(), IP, "link", "add", "name", "one", "type", "veth", "peer", "name", "two"]
    return bool(shutil.which("unshare")) and not subprocess.run(probe, check=False).returncode


class Network:
    def __init__(self, size: int) -> None:
        self.hosts = [f"198.18.1.{number}" for number in range(1, size + 1)]
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        self._rules: list[str] = []
        self._lossy: Lossy | None = None
        _ip(["link set lo up", f"address add {ROUTER}/32 dev lo"])
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for number, host in enumerate(self.hosts):
            self._attach(host, f"link{number}")

    def on(self, host: str) -> list[str]:
        """Put before a command, to run it on a host."""
        return ["nsenter", "--net", f"--target={self._holders[host].pid}"]

    def drop(self, sources: Iterable[str], targets: Iterable[str], calls: bool = False) -> None:
        """Silently drops packets. With `calls`, only those of connections that a source opens."""
        ports = " ipproto tcp dport 7400-7499" if calls else ""
        rules = [f"from {a} to {b}{ports} blackhole" for a in sources for b in targets if a != b]
        self._add(rules)

    def cut(self, side: list[str], other_side: list[str]) -> None:
        self.drop(side, other_side)
        self.drop(other_side, side)

    def degrade(self, targets: Iterable[str], quality: Quality) -> Lossy:
        """Delays and loses the packets that anyone sends to these hosts."""
        if not self._lossy:
            self._lossy = Lossy(quality)
            _ip(
                [
                    f"link set {DEVICE} up txqueuelen 10000",
                    f"route add default dev {DEVICE} src {ROUTER} table 1",
                ]
            )
            settings = {"all/rp_filter": 0, f"{DEVICE}/rp_filter": 0, f"{DEVICE}/accept_local": 1}
            for name, value in settings.items():
                Path("/proc/sys/net/ipv4/conf", name).write_text(str(value))
        self._lossy.quality, self._lossy.packets = quality, 0
        self._add([f"iif {DEVICE} table main priority 1"])
        self._add([f"to {host} table 1 priority 2" for host in targets])
        return self._lossy

    def heal(self) -> None:
        _ip(f"rule delete {rule}" for rule in reversed(self._rules))
        self._rules.clear()

    def _add(self, rules: list[str]) -> None:
        _ip(f"rule add {rule}" for rule in rules)
        self._rules += rules

    def _attach(self, host: str, link: str) -> None:
        wait = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
        holder = self._holders[host] = subprocess.Popen(wait, stdout=subprocess.PIPE)
        assert holder.stdout
        holder.stdout.readline()
        outside = [
            f"link add name {link} up type veth peer name eth0 netns {holder.pid}",
            f"route add {host} dev {link} src {ROUTER}",
        ]
        inside = [
            *("link set lo up", "link set eth0 up", f"address add {host}/32 dev eth0"),
            f"route add default via {ROUTER} dev eth0 onlink",
        ]
        _ip(outside)
        _ip(inside, self.on(host))


def _ip(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    script = "".join(f"{command}\n" for command in commands)
    subprocess.run([*prefix, IP, "-batch", "-"], input=script, text=True, check=True)
