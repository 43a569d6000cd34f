"""Nodes and workers, as the process groups that an operator starts."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import psutil


class Unclear(Exception):
    """The set-up failed, so there is no verdict."""


def until(what, test, seconds=60, pause=0.2):
    """The first true value of `test`."""
    end = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > end:
            raise Unclear(f"waited {seconds} s for {what}")
        time.sleep(pause)
    return value


def command_of(release):
    """An earlier release must not import this one."""
    return ["env", "-u", "PYTHONPATH", release] if release else ["fabricsearch"]


class Program:
    """A node or a worker: one process group."""

    def __init__(self, name, host, prefix, words, log, environment):
        self.name, self.host, self.log, self.prefix = name, host, log, prefix
        self.words, self.environment, self.process = words, environment, None
        self.release = None
        """The command of an earlier release, until it is upgraded."""

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        if not self.running:
            self.kill()
            with self.log.open("ab") as log:
                self.process = subprocess.Popen(
                    [*self.prefix, *command_of(self.release), *self.words],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ | self.environment,
                    start_new_session=True,
                )

    def signal(self, number):
        if self.process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)

    def kill(self):
        if self.process:
            children = self.children()
            self.signal(signal.SIGKILL)
            self.process.wait()
            self.process = None
            until("killed processes to end", lambda: not any(map(_lives, children)), 30, 0.02)

    def children(self, word=""):
        found = []
        with contextlib.suppress(psutil.Error, AttributeError):
            for child in psutil.Process(self.process.pid).children(recursive=True):
                with contextlib.suppress(psutil.Error):
                    if word in " ".join(child.cmdline()):
                        found.append(child)
        return found

    def forks(self, word):
        """Breeders or evaluators: the children of a template whose command has this word."""
        found = self.children(word)
        pids, forks = {each.pid for each in found}, []
        for each in found:
            with contextlib.suppress(psutil.Error):
                if each.ppid() in pids:
                    forks.append(each)
        return forks


def _lives(process):
    with contextlib.suppress(psutil.Error):
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    return False


class Node(Program):
    """A node that runs from its own copy of its folder, as on a machine of its own."""

    def __init__(self, name, host, port, folder, prefix):
        self.port, self.urls, self.home = port, [], folder / "hosts" / name
        self.data, self.marks = self.home / "data", folder / "hosts" / f"{name}-marks"
        self.store_file = self.data / "etcd/member/snap/db"
        shutil.copytree(folder / "cluster" / name, self.home)
        words, marks = ["node", str(self.home)], {"FABRICSEARCH_MARKS": str(self.marks)}
        super().__init__(name, host, prefix, words, folder / f"{name}.log", marks)

    def power_off(self):
        """The next start is as after a reboot (operations.md, Old and empty disks)."""
        self.kill()
        shutil.rmtree(self.marks, ignore_errors=True)

    def servers(self):
        return self.children("-m fabricsearch.service.server.main")

    def etcd(self):
        return self.children("--data-dir=")

    def breeders(self):
        return self.forks("breeder.process")
