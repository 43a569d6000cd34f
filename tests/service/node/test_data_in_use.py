"""One process at a time has a node's data."""

import asyncio

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from fabricsearch.service.node.supervise import supervisor


async def test_no_copy_of_a_node_s_folder_opens_the_data_that_is_in_use(
    cluster, tmp_path, monkeypatch
):
    nodes = await cluster(1)
    monkeypatch.setattr(supervisor, "LOCK_PATIENCE_S", 0)
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "marks"))
    copy = nodes.safe_copy(tmp_path / "copy") / "n1"
    with pytest.raises(InputError, match="data is in use"):
        await asyncio.to_thread(supervisor.run_node, Site.load(copy, nodes.data("n1")))
