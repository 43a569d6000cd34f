"""A value with two readings is refused, and a blank is the same as nothing."""

import pytest

from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from tests.campaign.test_load import edited


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("12000", "12.000", r"switches\[0\].price: '12.000' has two readings; write 12000 or 12$"),
        ("12000", "1.234", "write 1234 or 1.2340"),
        ("seq_len: 2048", "seq_len: 8.000", "seq_len: '8.000' has two readings"),
        ("{400: 32,", "{400: 1.000,", "ports.400: '1.000' has two readings"),
        ("{400: 32,", "{400: 32, 400.00: 16,", "repeated key"),
        ("gpus: 64", "gpus: 64\n  scale_up_gbps: 450 GB/s", "in bytes.* 3600G"),
        ("gpus: 64", "gpus: 64\n  scale_up_gbps: 0.9TBps", "in bytes.* 7200G"),
        ("{400: 32,", "{50GB/s: 32,", "in bytes.* 400G"),
        ("gpus: 64", "gpus: " + "1" * 200_000, "cluster.gpus"),
    ],
    ids=range(9),
)
def test_a_value_with_two_readings_is_refused(old, new, message):
    with pytest.raises(InputError, match=message):
        parse_campaign(edited((old, new)))


def test_a_decimal_that_cannot_be_thousands_is_read_and_reads_back():
    text = edited(("12000", "1.2340"), ("gpus: 64", "gpus: 64\n  hop_latency_us: 1.125"))
    campaign = parse_campaign(text)
    assert (campaign.hardware.switches[0].price, campaign.cluster.hop_latency_us) == (1.234, 1.125)
    assert parse_campaign(campaign_json(campaign.model_dump(mode="json"))) == campaign


def test_a_blank_field_keeps_the_merged_value():
    second = "global_batch: 64\n  - <<: *first\n    name: other\n    parallel:\n"
    text = edited(
        ("workloads:\n  - ", "workloads:\n  - &first\n    "), ("global_batch: 64\n", second)
    )
    first, other = parse_campaign(text).workloads
    assert other.parallel == first.parallel and other.parallel.pp == 2


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_number_in_json_is_a_decimal_however_the_file_is_saved(encoding):
    values = parse_campaign(edited(("12000", "13.4990"))).model_dump(mode="json")
    saved = campaign_json(values).decode().encode(encoding)
    assert parse_campaign(saved).hardware.switches[0].price == 13.499


def test_text_in_json_has_two_readings_as_in_yaml():
    values = parse_campaign(edited(("12000", "13.4990"))).model_dump(mode="json")
    values["hardware"]["switches"][0]["name"] = "13.499"
    assert parse_campaign(campaign_json(values)).hardware.switches[0].price == 13.499
    values["hardware"]["switches"][0]["price"] = "13.499"
    with pytest.raises(InputError, match=r"price: '13.499' has two readings"):
        parse_campaign(campaign_json(values))


@pytest.mark.parametrize(("price", "kept"), [("0.00000438", "0.000004"), ("4e-7", "0.000000")])
def test_a_price_of_power_that_the_bill_would_round_is_refused(price, kept):
    with pytest.raises(InputError, match=f"price_per_watt: would be counted as {kept}"):
        parse_campaign(edited(("hardware:", f"hardware:\n  price_per_watt: {price}")))
    for fine in ("0.000004", "0.00438", "5.256000000000001", "4.3812345"):
        parse_campaign(edited(("hardware:", f"hardware:\n  price_per_watt: {fine}")))


@pytest.mark.parametrize("form", ["{}", "[{}]"])
def test_traffic_has_two_readings_in_a_list_or_alone(form):
    entry = form.format("{from: 0-31, to: 32-63, bytes: 500.000}")
    with pytest.raises(InputError, match=r"bytes: '500.000' has two readings"):
        parse_campaign(edited(("workloads:", f"workloads:\n  - {{name: t, traffic: {entry}}}")))


@pytest.mark.parametrize(
    ("starts", "read"),
    [("[8,192]", None), ("[8.000]", None), ("[8, 192]", (8, 192)), ("[64,128]", (64, 128))],
)
def test_thousands_in_a_list_of_sites_are_refused(starts, read):
    sizes = ("global_batch: 64", "global_batch: 16384"), ("gpus: 64", "gpus: 16384")
    text = edited(*sizes, ("gpus: 16384", f"gpus: 16384\n  site_starts: {starts}"))
    if read:
        assert parse_campaign(text).cluster.site_starts == read
    else:
        with pytest.raises(InputError, match=r"site_starts.* has two readings"):
            parse_campaign(text)
