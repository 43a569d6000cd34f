import msgspec
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric import cable_list
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.importing import resolve
from fabricsearch.importing.resolve import design_from_json, read_design
from tests.fabric.campaigns import campaign

CLEAN = """a,a_port,b,b_port,gbps,cable,length_m
gpu0,1,left,1,400,dac-400,2
gpu1,1,left,2,400,dac-400,2
gpu2,1,right,1,400,dac-400,2
gpu3,1,right,2,400,dac-400,2
left,3,right,3,200,dac-200,2
right,4,left,4,200,dac-200,2
"""
QUESTION = campaign(4, cluster={"gpus_per_server": 2})


@pytest.fixture
def read(tmp_path):
    def read(data, name="wiring.csv"):
        (tmp_path / name).write_bytes(data if isinstance(data, bytes) else data.encode())
        return assemble(read_design(str(tmp_path / name), QUESTION), QUESTION)[1:3]

    return read


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(",", ";"),
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", " , "),
        CLEAN.upper(),
        CLEAN.replace("gbps", "speed"),
        CLEAN.replace(",400,", ",4xNDR,").replace(",200,", ",NDR200,"),
        CLEAN + "right,3,left,3,200",
        CLEAN.replace("gpu1,1,left", "GPU01,1,Left"),
        CLEAN.replace("\n", "\n\n,,,,,,\n"),
        "sep=;\nOur proposal;;\n\n" + CLEAN.replace(",", ";"),
        CLEAN.replace(",400,", ',"400G",').replace(",200,", ",200.0,"),
        CLEAN.replace(",400,", ",4e2,").replace(",200,", ",0.2 Tbps,"),
        CLEAN.replace("left", "交换机 №1").replace("right", '"<script>, =1+1"'),
        CLEAN.replace("left", "caf\u00e9", 1).replace("left", "cafe\u0301"),
        CLEAN.replace("\n", ",extra\n").replace("dac", "unknown"),
        "gbps,b,a\n400,l,gpu0\n400,gpu1,l\n400,r,gpu2\n400,r,gpu3\n200,l,r\n200,l,r",
    ],
)
def test_a_list_as_people_save_it_gives_the_clean_files_result(read, text):
    (wiring, bill), (clean_wiring, clean_bill) = read(text), read(CLEAN)
    assert (wiring.key, bill, bill.links) == (clean_wiring.key, clean_bill, 6)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        ("", "header row with the columns a, b and gbps"),
        (CLEAN.replace("a,a_port", "x,y"), "header row"),
        (CLEAN.splitlines()[0], "and rows below it"),
        (CLEAN.replace("gpu", "host"), "has 2 hosts, and no set of devices fits"),
        (CLEAN + "gpu0,2,gpu2,2,400", "line 8: .* links between two GPUs"),
        (CLEAN + "gpu4,1,left,9,400", "line 8: there is no 'gpu4'; the campaign has gpu0 to gpu3"),
        (CLEAN + "left,8,LEFT,9,400", "joined to itself"),
        (CLEAN + "left,8,,9,400", "line 8: the port '9' has no device"),
        (CLEAN + "left,8,right", "line 8 stops short"),
        (CLEAN + "left,8,right,8,fast\x1b", r"gbps is 'fast\\x1b'"),
        (CLEAN + "left,8,right,8,12.5", "gbps is '12.5'"),
        (CLEAN.replace(",200,dac-200", ",100,"), "no cable in hardware.cables runs at 100G"),
        (CLEAN + "left,3,right,3,200", "line 8: port '3' of 'left' is used twice, .* line 6"),
        (
            CLEAN.replace("left", "leaf1").replace("right", "leaf2")
            + "leaf2,,core0,,200\ncore99,,leaf1,,200\n"
            + "".join(f"core{n},,core{n + 1},,200\n" for n in range(99)),
            "32 tiers",
        ),
        (CLEAN + "x,1,y,1,400", "2 switches have no path to any GPU"),
        (CLEAN + 'left,8,"right,8,200\n', "quotation marks"),
        (CLEAN.replace("gpu3", "GPU-3"), "line 5: 'GPU-3' looks like a GPU; write gpu3"),
        (CLEAN.split("left,3")[0], "gpu0 cannot reach gpu2"),
        (CLEAN.encode("utf-16"), "save it as CSV UTF-8"),
    ],
)
def test_a_mistake_is_named(read, data, message):
    with pytest.raises(InputError, match=message):
        read(data)


@pytest.mark.parametrize(
    ("module", "limit", "message"),
    [
        (resolve, "MAX_CABLE_LIST_BYTES", "larger than"),
        (cable_list, "MAX_CABLE_LIST_BYTES", "larger than"),
        (cable_list, "MAX_CABLE_LIST_LINKS", "more than 1 rows"),
        (cable_list, "MAX_SWITCHES", "more than 1 switches"),
    ],
)
def test_a_list_past_a_limit_is_refused(read, monkeypatch, module, limit, message):
    monkeypatch.setattr(module, limit, 1)
    with pytest.raises(InputError, match=message):
        read(CLEAN)


def test_a_design_may_be_a_result_its_design_a_name_or_a_list(read):
    design, wiring, *_ = named_baseline("zcube", QUESTION).candidate
    for value in design, {"key": "old", "design": design}, "zcube", {"design": "ZCube"}:
        assert read(msgspec.json.encode(value), "design.json")[0].key == wiring.key
    for value in CLEAN, {"kind": "cables", "csv": CLEAN}:
        assert read(msgspec.json.encode(value), "design.json")[0].key == read(CLEAN)[0].key


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("{", "design.json"),
        ("[1]", "Expected `object`"),
        ('{"a":' * 100_000, "design.json"),
        ('{"kind": "genome", "tiers": [{"kind": "attached", "gbps": "x"}]}', r"tiers\[0\].gbps"),
        ('{"kind": "cables", "sha256": "ab"}', "only by its hash"),
        ('{"members": []}', "one of its members"),
    ],
    ids=range(6),
)
def test_json_that_is_no_design_is_refused(read, text, message):
    with pytest.raises(InputError, match=message):
        read(text, "design.json")


def test_a_server_never_reads_a_file_that_a_client_names(tmp_path):
    (tmp_path / "wiring.csv").write_text(CLEAN)
    with pytest.raises(InputError, match="not a textbook design"):
        design_from_json(str(tmp_path / "wiring.csv"), QUESTION)
