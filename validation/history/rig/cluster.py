"""`cluster init`, `node` and `worker`: on loopback, or over TLS in a private network."""

import contextlib
import json
import shlex
import ssl
import subprocess
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from validation.history.rig.network import Network
from validation.history.rig.programs import Node, Program, command_of, until

PORTS_A_NODE = 20
EVALUATORS = (2, 1)
COMMAND_S = 120
HUNG = 124


class Cluster:
    """`nodes` are the members. `removed` ones may still be running, and callers still try them."""

    def __init__(self, folder, options, private, backup=None):
        """From a backup it has one node, and no workers."""
        self.folder, self.home, self.next_port = folder, folder / "cluster", options.port
        self.is_restored = bool(backup)
        self.network = Network() if private else None
        self.nodes, self.removed, self.workers = [], [], []
        addresses = [self.new_address() for _ in range(1 if backup else options.nodes)]
        if backup:
            words = ["restore", str(backup), "--servers=1", "--nodes=1", f"--port={options.port}"]
        else:
            words = ["init", *addresses, *([] if private else ["--no-tls"])]
            words += [f"--servers={options.servers}", f"--partitions={options.partitions}"]
            words += [f"--quota-mib={options.quota_mib}"] if options.quota_mib else []
        self.release = None if backup else options.upgrade_from
        """The command of an earlier release, until the upgrade."""
        self.operate(*words).check_returncode()
        self.admin = self.client_environment()["FABRICSEARCH_TOKEN"]
        self.tls = ssl.create_default_context(cafile=self.home / "ca.pem") if private else None
        for number, address in enumerate(addresses, 1):
            self.adopt(f"n{number}", address)
        sizes = () if backup else getattr(options, "evaluators", EVALUATORS)
        for number, evaluators in enumerate(sizes, 1):
            host = self._machine()
            words = ["worker", str(self.home / "worker"), f"--workers={evaluators}"]
            log = folder / f"w{number}.log"
            self.workers.append(Program(f"w{number}", host, self._prefix(host), words, log, {}))
        for program in self.nodes + self.workers:
            program.release = self.release

    def __enter__(self):
        try:
            for program in (*self.nodes, *self.workers):
                program.start()
            if self.is_restored:
                self.operate("found").check_returncode()
            until("the cluster to form", self.is_whole, 120)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for program in (*self.workers, *self.nodes, *self.removed):
            program.kill()
        if self.network:
            self.network.close()

    @property
    def urls(self):
        return [
            url
            for node in self.nodes + self.removed
            if node in self.nodes or node.running
            for url in node.urls
        ]

    def new_address(self):
        port, self.next_port = self.next_port, self.next_port + PORTS_A_NODE
        return f"{self._machine()}:{port}"

    def adopt(self, name, address):
        """Copy the folder of a node that the operator has written to its machine."""
        host, port = address.split(":")
        node = Node(name, host, int(port), self.folder, self._prefix(host))
        urls = self.client_environment()["FABRICSEARCH_SERVERS"].split(",")
        node.urls = [url for url in urls if 0 <= urlsplit(url).port - node.port < PORTS_A_NODE]
        self.nodes.append(node)
        return node

    def client_environment(self):
        lines = (self.home / "client.env").read_text().splitlines()
        return dict(shlex.split(line)[1].split("=", 1) for line in lines)

    def operate(self, *words):
        command = [*command_of(self.release), "cluster", *words, "--data", str(self.home)]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_S)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, HUNG, "", "it did not end")

    def call(self, path, body=None, server=0, timeout_s=60):
        """The body of the answer to an admin's GET, or to a POST of `body`."""
        data = None if body is None else json.dumps(body).encode()
        request = Request(self.urls[server] + path, data, {"Authorization": f"Bearer {self.admin}"})
        with self._opener().open(request, timeout=timeout_s) as answer:
            return answer.read()

    def answers(self, node):
        """Whether its first server's port gives any answer, as it does while the node waits."""
        try:
            self._opener().open(node.urls[0] + "/healthz", timeout=5).close()
        except HTTPError as refusal:
            refusal.close()
        except OSError:
            return False
        return True

    def status(self):
        with contextlib.suppress(ValueError, KeyError):
            return json.loads(self.operate("status", "--json").stdout)["nodes"]
        return []

    def is_whole(self):
        nodes = self.status()
        return bool(nodes) and all(node["state"] == "serving" for node in nodes)

    def trust_two_voters(self):
        """Both rebooted before a third node was added. The operator knows that none was since."""
        asking = [x["name"] for x in self.status() if "was added since" in x["awaiting"]]
        return bool(asking) and not self.operate("trust", asking[0]).returncode

    def leader(self):
        names = [node["name"] for node in self.status() if node["leader"]]
        return next((node for node in self.nodes if node.name in names), None)

    def _opener(self):
        return build_opener(ProxyHandler({}), HTTPSHandler(context=self.tls))

    def _machine(self):
        return self.network.machine() if self.network else "127.0.0.1"

    def _prefix(self, host):
        return self.network.prefix(host) if self.network else []
