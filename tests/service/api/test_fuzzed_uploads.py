"""Damaged files get a reading or a refusal, within small limits on memory and time."""

import base64
import contextlib
import io
import json
import random
import zipfile
from pathlib import Path

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.importing.resolve import design_from_json
from fabricsearch.report.exports.formats import export
from fabricsearch.service.server.api.offload import Offload
from fabricsearch.service.system.limits import Limits
from tests.cli.support import small
from tests.importing.workbooks import as_workbook

CASES = 150
CAMPAIGN = parse_campaign(json.dumps(small()).encode(), "small")
ODD = [
    b"9" * 40,
    b"-1",
    b"1e999",
    b"\x00",
    b"\xff",
    b'"',
    b"[" * 99,
    b"{",
    b"*a",
    b"&a ",
    b"\n",
    b"<",
]


SHEET = b"Host,Port,Switch,Port,Speed,Quantity,Status\n" + b"".join(
    b"node-%02d,mlx5_%d,leaf-1,Eth1/%d,400G,1,\n" % (gpu // 8, gpu % 8, gpu + 1)
    for gpu in range(CAMPAIGN.cluster.gpus)
)
MAPPING = b"""hosts: [node-*]
nics: [mlx5_0, mlx5_1, mlx5_2, mlx5_3, mlx5_4, mlx5_5, mlx5_6, [mlx5_7]]
gbps: [400]
switches: [leaf-1]
uncabled_gpus: true
"""
TYPED = {
    "campaign": (Path(__file__).parents[3] / "examples/256.yaml").read_bytes(),
    "sheet": SHEET,
    "mapping": MAPPING,
}


def damaged(data, dice):
    for _ in range(dice.randint(1, 4)):
        start = dice.randrange(len(data) + 1)
        end = start + dice.choice([0, 1, 1, 9, 200])
        data = data[:start] + dice.choice([b"", data[start:end] * 50, *ODD]) + data[end:]
    return data


def exported(kind):
    return export(CAMPAIGN, design_from_json("fat-tree", CAMPAIGN), kind).packed()[1]


def workbook():
    return as_workbook(
        {"cables": [line.split(",") for line in exported("cables").decode().splitlines()]}
    )


def damaged_inside(data, dice):
    file = io.BytesIO()
    with zipfile.ZipFile(io.BytesIO(data)) as whole, zipfile.ZipFile(file, "w") as copy:
        for name in whole.namelist():
            is_hit = ("sheet1" in name and dice.random() < 0.7) or dice.random() < 0.1
            copy.writestr(name, damaged(whole.read(name), dice) if is_hit else whole.read(name))
    return file.getvalue()


def read(kind, data):
    """A refusal for a limit is raised outside this, and so fails the test."""
    with contextlib.suppress(InputError):
        if kind == "campaign":
            parse_campaign(data, "fuzzed")
        elif kind == "mapping":
            mapping = data.decode(errors="replace")
            design_from_json(
                {"kind": "cables", "csv": SHEET.decode(), "mapping": mapping}, CAMPAIGN
            )
        else:
            design_from_json({"kind": "cables", "file": base64.b64encode(data).decode()}, CAMPAIGN)
        return True
    return False


@pytest.mark.parametrize("kind", [*TYPED, "cables", "dot", "graphml", "workbook"])
async def test_no_damage_crashes_a_parser_or_makes_it_pass_a_limit(kind):
    whole = TYPED.get(kind) or (workbook() if kind == "workbook" else exported(kind))
    dice, damage = random.Random(kind), damaged_inside if kind == "workbook" else damaged
    with contextlib.closing(Offload(1, limits=Limits(2**29, 120))) as offload:
        assert await offload.run(read, kind, whole)
        outcomes = [await offload.run(read, kind, damage(whole, dice)) for _ in range(CASES)]
    assert not all(outcomes)


@pytest.mark.parametrize("ending", ["\n", "\r\n"])
def test_base64_may_come_in_lines(ending):
    lines = base64.encodebytes(SHEET).decode().splitlines()
    plain, wrapped = (
        design_from_json({"kind": "cables", "file": text}, CAMPAIGN)
        for text in ("".join(lines), ending.join([*lines, ""]))
    )
    assert wrapped == plain
