"""A private network with a namespace for each machine, whose links can be cut."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

IP = shutil.which("ip") or "/sbin/ip"

HUB = "198.18.0.250"
"""Addresses are from 198.18.0.0/15, which RFC 2544 reserves for test networks."""


def enter_private_network():
    """Run this program again in a network namespace of its own. False if there can be none."""
    if os.environ.get("HISTORY_PRIVATE_NETWORK"):
        return True
    unshare = ["unshare", "--map-root-user", "--net"]
    probe = [*unshare, IP, "link", "add", "name", "one", "type", "veth", "peer", "name", "two"]
    if not shutil.which("unshare") or subprocess.run(probe, capture_output=True).returncode:
        return False
    os.environ["HISTORY_PRIVATE_NETWORK"] = "1"
    os.execvp("unshare", [*unshare, sys.executable, *sys.orig_argv[1:]])
    return None


class Network:
    """This process routes between the machines, and is the clients' machine."""

    def __init__(self):
        assert os.environ.get("HISTORY_PRIVATE_NETWORK")
        self.holders = {}
        self._ip(f"link set lo up\naddress add {HUB}/32 dev lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def machine(self):
        number = len(self.holders) + 1
        host = f"198.18.0.{number}"
        holder = self.holders[host] = subprocess.Popen(
            ["unshare", "--net", "cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        holder.stdin.write(b".")
        holder.stdout.read(1)
        self._ip(
            f"link add name to{number} type veth peer name wire netns {holder.pid}\n"
            f"link set dev to{number} up\nroute add {host} dev to{number} src {HUB}"
        )
        self._ip(
            f"link set lo up\nlink set dev wire up\naddress add {host}/32 dev wire\n"
            f"route add default via {HUB} dev wire onlink",
            self.prefix(host),
        )
        return host

    def prefix(self, host):
        return ["nsenter", "--net", "--target", str(self.holders[host].pid)]

    def block(self, pairs, ports=None):
        """Drop the packets from each pair's first host to its second. Returns what undoes it."""
        only = f" ipproto tcp dport {ports[0]}-{ports[1]}" if ports else ""
        rules = [
            f"from {a} to {b}{only} blackhole priority {time.monotonic_ns() % 30000 + 1}"
            for a, b in pairs
        ]
        self._ip("\n".join(f"rule add {rule}" for rule in rules))
        return lambda: self._ip("\n".join(f"rule del {rule}" for rule in rules))

    def cut(self, side, other):
        pairs = [(a, b) for a in side for b in other]
        return self.block(pairs + [(b, a) for a, b in pairs])

    def close(self):
        for holder in self.holders.values():
            holder.stdin.close()
            holder.wait()

    @staticmethod
    def _ip(script, prefix=()):
        subprocess.run([*prefix, IP, "-batch", "-"], input=script + "\n", text=True, check=True)
