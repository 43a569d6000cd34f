"""A folder that was just copied to its host outlasts a loss of power."""

import os
from pathlib import Path

from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.supervise import supervisor
from tests.service.node.nodes import Nodes


def test_a_node_puts_its_folder_on_disk_before_it_starts(tmp_path, monkeypatch):
    Nodes.create(tmp_path, 3)
    folder = (tmp_path / "n1").resolve()
    copied, synced, before_starting = {*folder.iterdir(), folder, folder.parent}, set(), set()

    async def start(*_):
        before_starting.update(synced)

    monkeypatch.setattr(os, "fsync", lambda number: synced.add(Path(f"/dev/fd/{number}").resolve()))
    monkeypatch.setattr(supervisor.etcd_trial, "require", lambda *_: None)
    monkeypatch.setattr(supervisor, "_supervise", start)
    supervisor.run_node(Site.load(folder))
    assert folder / "node.json" in copied
    assert copied <= before_starting
