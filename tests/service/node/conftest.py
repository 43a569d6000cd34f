import shutil

import pytest

from tests.service.node.nodes import Nodes


@pytest.fixture
def cluster(tmp_path):
    """Start a cluster of supervisors that has saved a few writes."""
    nodes = Nodes(tmp_path / "cluster")

    async def start(count=3, **settings):
        Nodes.create(nodes.folder, count, **settings)
        nodes.start()
        await nodes.serving()
        await nodes.save()
        return nodes

    yield start
    nodes.kill()
    for log in sorted(nodes.folder.glob("*.log")):
        print(log.name, log.read_text(), sep="\n")
    shutil.rmtree(nodes.folder, ignore_errors=True)
