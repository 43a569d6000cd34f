"""A campaign that an earlier release stored keeps its meaning."""

import json
import shutil
from pathlib import Path

import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.cli.file_names import INPUT
from fabricsearch.cli.local.saved import Saved
from fabricsearch.cli.local.service import local_service
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.service.server.submissions import states_input
from fabricsearch.simulate.workload.job import place_job
from tests.fabric.campaigns import order_cost
from tests.fixtures.make import HERE

STORED = Path(__file__).with_name("stored-by-0.3.0.json")
"""It has an 800G NIC and no `gpu`, and 128 GPUs of two racks in expert groups of 64."""


def test_every_way_of_reading_gives_the_same_campaign_and_storing_it_again_changes_nothing(
    tmp_path,
):
    shutil.copy(STORED, tmp_path / INPUT)
    campaign = Campaign.model_validate_json(STORED.read_bytes())
    assert campaign.cluster.nic_failover == "server"
    assert campaign == parse_campaign(STORED.read_bytes()) == Saved(tmp_path).input()
    assert campaign == parse_campaign(campaign.model_dump_json().encode())


@pytest.mark.parametrize("shuffle", [None, 0])
def test_its_job_has_the_layout_bytes_and_time_that_0_3_0_gave(shuffle):
    campaign = parse_campaign(STORED.read_bytes())
    job = place_job(campaign.workloads[0], campaign.cluster, shuffle)
    assert shuffle is not None or job.traffic("all_to_all").senders.ravel().tolist() == list(
        range(128)
    )
    assert job.traffic("all_to_all").message_bytes.tolist() == [1_048_576] * 2
    # Its ring had only the two servers as members, and now has all 32.
    assert job.traffic("all_reduce").message_bytes[0] == 59_899_904 * 2 * 31 / 32
    times_s = {"all_reduce": 0.1, "send_forward": 0.01, "send_backward": 0.01, "all_to_all": 0.002}
    within_servers_s = 0.0010316094577779  # It came before the rounds, and now runs beside them.
    step_s = job.program.step_s(**times_s) + within_servers_s
    assert step_s == pytest.approx(1.024347120286834, rel=1e-14)


def test_a_stored_preset_gains_nothing_that_the_preset_has_gained_since():
    document = json.loads(STORED.read_bytes())
    document["cluster"]["gpu"] = "gb200"
    document["workloads"][0]["model"] |= {"preset": "deepseek-v3", "node_limit": 4}
    campaign = Campaign.model_validate(document)
    assert campaign.cluster.switch_space_u == 8
    model = campaign.workloads[0].model
    assert (model.node_limit, model.expert_groups, model.top_groups) == (4, 1, 1)


@pytest.mark.parametrize("section", ["cluster", "limits", "search"])
def test_a_persons_file_gets_todays_defaults_however_much_it_states(section):
    document = json.loads(STORED.read_bytes())
    document[section].popitem()
    campaign = parse_campaign(json.dumps(document).encode())
    assert campaign.cluster.nic_failover == "port"
    assert campaign.workloads[0].distributed_optimizer


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_a_stored_campaign_keeps_its_meaning_and_its_bills(release, tmp_path):
    shutil.unpack_archive(HERE / release / "embedded.zip", tmp_path)
    with local_service(tmp_path / "store.sqlite", tmp_path / "log", 0) as service:
        stored = [service.client.campaign(status.id) for status in service.client.campaigns()]
        fronts = [(one.input(), one.front("screen").members) for one in stored]
    assert any(members for _, members in fronts)
    for campaign, members in fronts:
        assert campaign.cluster.drained_share == 0
        assert all(nic.cages == nic.ports for nic in campaign.hardware.nics)
        if release <= "0.3.0":
            assert campaign.cluster.nic_failover == "server"
            assert not any(w.align_groups or w.distributed_optimizer for w in campaign.workloads)
        for member in members:
            if not isinstance(member.design, CableList):
                built = assemble(member.design, campaign)
                price = built.bill.cost  # Only a full switch's upgraded cables may differ.
                assert price == member.cost or price < order_cost(built, campaign) <= member.cost


@pytest.mark.parametrize("release", ["0.3.0", "0.5.0"])
def test_a_stored_campaign_keeps_its_pairing_of_ports_and_its_one_flow(release):
    document = json.loads(STORED.read_bytes())
    document["cluster"] |= {"nic_failover": "port"} if release == "0.5.0" else {}
    campaign = Campaign.model_validate(document)
    assert (campaign.cluster.port_pairing, campaign.workloads[0].flows_per_pair) == ("best", 1)


def test_one_from_before_lossless_classes_keeps_the_two_that_it_was_read_with():
    values = json.loads(STORED.read_bytes())
    del values["limits"]["lossless_classes"]
    assert Campaign.model_validate(values).limits.searched_classes == 2


def test_a_retry_that_leaves_out_lossless_classes_repeats_one_stored_with_the_old_default():
    values = json.loads(STORED.read_bytes())
    sent = json.dumps(values | {"limits": {}}).encode()
    for classes in 2, 3:
        values["limits"]["lossless_classes"] = classes
        assert states_input(sent, "sent", json.dumps(values).encode()) == (classes == 2)
