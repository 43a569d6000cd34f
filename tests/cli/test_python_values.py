"""The client takes the values that a notebook has, and refuses those that it cannot mean."""

import pickle
from decimal import Decimal

import numpy as np
import pytest
from ruamel.yaml import YAML

from fabricsearch.client import Client, InputError, Saved, ServiceError
from tests.cli.support import service_in, small


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with service_in(tmp_path_factory.mktemp("service"), workers=1) as service:
        yield service.client


@pytest.fixture(scope="module")
def archive(client, tmp_path_factory):
    campaign, file = client.submit(small(20)), tmp_path_factory.mktemp("archive") / "Q1.ZIP"
    campaign.wait()
    campaign.archive(file)
    return file


def test_numpy_and_decimal_numbers_are_numbers(client):
    values = small(np.int64(20), limits={"gpu_forwarding": np.True_})
    first, second = values["hardware"]["switches"]
    first |= {"price": np.float64(4000.5), "ports": {np.int32(400): np.int64(8)}}
    second |= {"price": Decimal("12.500"), "watts": Decimal("13.499")}
    campaign = client.submit(values)
    campaign.cancel()
    first, second = campaign.input().hardware.switches
    assert (first.price, first.ports, second.price, second.watts) == (
        4000.5,
        {400: 8},
        12.5,
        13.499,
    )
    assert campaign.input().limits.gpu_forwarding
    assert campaign.extend(np.int64(500)).budget == 500
    campaign.delete()


def test_a_yaml_library_s_own_numbers_and_text_are_taken(client):
    yaml = YAML()
    yaml.preserve_quotes = True
    campaign = client.submit(
        small(20) | yaml.load('{name: "Q1", cluster: {gpus: 0x40, gpu_price: 30_000.5}}')
    )
    campaign.cancel()
    asked = campaign.input()
    assert (asked.name, asked.cluster.gpus, asked.cluster.gpu_price) == ("Q1", 64, 30_000.5)
    campaign.delete()


@pytest.mark.parametrize("value", [np.float32("nan"), Decimal("NaN"), object()], ids=range(3))
def test_a_value_that_no_file_could_hold_is_refused(value):
    with pytest.raises(InputError, match=r"^limits\.max_cost: "):
        Client("http://127.0.0.1:1", "token").submit(small(limits={"max_cost": value}))


@pytest.mark.parametrize("reader", ["front", "results", "marked", "contenders"])
def test_a_misspelt_stage_is_not_an_empty_one(archive, reader):
    with pytest.raises(InputError, match="'Fine' is not a stage"):
        list(getattr(Saved(archive), reader)("Fine"))


def test_a_missing_folder_is_a_mistake(tmp_path):
    with pytest.raises(InputError, match="No such file"):
        Saved(tmp_path / "out")


def test_an_archive_is_read_whatever_it_is_called(archive, command, tmp_path):
    bill = tmp_path / "bom.csv"
    outcome = command("export", archive, "recommended", "--format", "bom", "--out", bill)
    assert outcome.status == 0 and bill.read_text().startswith("kind,")
    refused = command("score", archive, "fat-tree")
    assert refused.status == 2 and "is an archive" in refused.err


def test_a_refusal_can_be_sent_back_from_a_pool_s_process(client):
    with pytest.raises(ServiceError) as refusal:
        client.campaign("0123456789ab").status()
    copy = pickle.loads(pickle.dumps(refusal.value))
    assert (type(copy), str(copy), copy.status) == (ServiceError, str(refusal.value), 404)


@pytest.mark.parametrize("key", ["Zürich", "two\nlines", " "])
def test_a_key_that_no_header_could_hold_is_a_mistake(client, key):
    with pytest.raises(InputError, match="idempotency_key"):
        client.submit(small(), idempotency_key=key)


def test_spaces_around_a_key_are_dropped(client):
    first, again = (client.submit(small(20), idempotency_key=key) for key in ("q 3", " q 3\n"))
    assert first.id == again.id
    first.delete()
