"""A client follows a campaign's results while its whole cluster is restored, twice."""

import contextlib
import shutil
from itertools import count

import pytest

from fabricsearch.cli.client.remote import Client
from fabricsearch.cli.errors import ServiceError
from fabricsearch.service.node.deploy import backup, layout, local
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from tests.cli.support import small

SETTINGS = layout.Settings(tls=False, local=True, servers=1, partitions=2)


def test_it_gets_every_new_result_or_is_told_to_start_again(tmp_path, monkeypatch):
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "memory"))
    folders, file = (tmp_path / f"cluster{number}" for number in count()), tmp_path / "backup"

    @contextlib.contextmanager
    def cluster():
        folder, addresses = next(folders), local.free_addresses(1, 1)
        if file.exists():
            plan = backup.restore(file, folder, addresses, SETTINGS)
        else:
            plan = layout.create(folder, addresses, SETTINGS)
        try:
            running = local.up(folder, plan, 1, 300)
            with Client(running.servers, running.token) as client:
                yield client, Admin(folder)
        finally:
            local.down(folder)
            shutil.rmtree(folder)

    def extended(campaign):
        campaign.extend(campaign.status().budget + 10)
        campaign.wait()
        return list(campaign.results())[len(kept) :]

    with cluster() as (client, admin):
        first = client.submit(small(60))
        first.wait()
        kept, cursor = list(first.results()), first.status().cursor
        assert list(first.results(after=cursor)) == []
        with file.open("wb") as out:
            backup.back_up(admin, out)
        extended(first)
        lost = first.status().cursor
    with cluster() as (client, _):
        campaign = client.campaign(first.id)
        new = extended(campaign)
        assert new and list(campaign.results(after=cursor)) == new
        assert list(campaign.results()) == kept + new
        assert campaign.settle().settled and campaign.standing().settled
        assert campaign.front(upto=cursor).cursor == cursor
        with pytest.raises(ServiceError, match="again from the start"):
            campaign.front(upto=lost)
        with pytest.raises(ServiceError, match="again from the start"):
            list(campaign.results(after=lost))
        cursor = campaign.status().cursor
    with cluster() as (client, _):
        campaign = client.campaign(first.id)
        newer = extended(campaign)
        assert newer[0].position > new[-1].position
        with pytest.raises(ServiceError, match="again from the start"):
            list(campaign.results(after=cursor))
