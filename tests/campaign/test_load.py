import json
import random
import re
from pathlib import Path

import jsonschema
import pytest
from ruamel.yaml import YAML

from fabricsearch.campaign.errors import InputError, Problem
from fabricsearch.campaign.load import MAX_BYTES, load_campaign, parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.template import starter_campaign

ROOT = Path(__file__).parents[2]
EXAMPLES = sorted([*ROOT.glob("examples/*.yaml"), *ROOT.glob("benchmarks/teams/*.yaml")])
CLEAN = """\
name: small
cluster:
  gpus: 64
hardware:
  switches:
    - {name: 12.8T, price: 12000, ports: {400: 32, 200: 64}}
  nics:
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800}
  cables:
    - {name: optic, gbps: 200, max_m: 500, price: 700}
workloads:
  - name: gpt
    model: {layers: 8, hidden: 1024, seq_len: 2048}
    parallel: {tp: 8, pp: 2}
    global_batch: 64
routing: spray
search:
  evaluations: 1000
"""


def edited(*changes):
    text = CLEAN
    for old, new in changes:
        assert old in text
        text = text.replace(old, new, 1)
    return text.encode()


def refusal(data, **options):
    with pytest.raises(InputError) as caught:
        parse_campaign(data, "c.yaml", **options)
    return caught.value.problems


def test_defaults_follow_from_other_fields():
    campaign = parse_campaign(CLEAN.encode())
    workload = campaign.workloads[0]
    assert campaign.cluster.host_gbps == 400
    assert (workload.gpus, workload.parallel.dp, workload.model.ffn_hidden) == (64, 4, 4096)


@pytest.mark.parametrize("path", EXAMPLES, ids=lambda path: path.name)
def test_examples_fit_the_schema_and_survive_storage(path):
    campaign = load_campaign(path)
    jsonschema.validate(
        json.loads(json.dumps(YAML(typ="safe").load(path))), Campaign.model_json_schema()
    )
    stored = campaign.model_dump_json()
    assert Campaign.model_validate_json(stored).model_dump_json() == stored
    assert parse_campaign(stored.encode()).model_dump_json() == stored


def test_a_name_may_have_the_escapes_that_json_writes():
    name = "Zoë \N{ROCKET}"
    assert parse_campaign(edited(("small", json.dumps(name)))).name == name


def test_the_starter_shows_the_true_defaults():
    text = starter_campaign()
    uncommented = re.sub(r"(?m)^( +)# (\w+: )", r"\1\2", text)
    assert uncommented != text
    one, other = (parse_campaign(each.encode()) for each in (uncommented, text))
    assert one.model_dump(exclude={"derived"}) == other.model_dump(exclude={"derived"})


@pytest.mark.parametrize(
    "data",
    [
        CLEAN.encode("utf-8-sig"),
        CLEAN.encode("utf-16"),
        CLEAN.replace("\n", "\r\n").encode(),
        CLEAN.replace("\n", "  \n\n").encode(),
        ("---\n" + CLEAN + "...\n").encode(),
        json.dumps(YAML(typ="safe").load(CLEAN), indent="\t").encode(),
        edited(("12000", "1.2e4"), ("1000\n", "1e3\n")),
        edited(("12000", '"12000"'), ("gpus: 64", "gpus: '64'"), ("1000\n", "1_000\n")),
        edited(("gbps: 200", "gbps: 200G"), ("400: 32", "0.4T: 32"), ("200: 64", "200 Gbps: 64")),
        edited(("spray", "Spray"), ("gpus:", "GPUs:"), ("cluster:", "Cluster:")),
        edited(("routing:", "limits:\nrouting:")),
        edited(("{tp: 8, pp: 2}", "{<<: {tp: 8, pp: 4}, pp: 2}")),
    ],
)
def test_files_as_people_save_them_give_the_clean_campaign(data):
    assert parse_campaign(data).model_dump() == parse_campaign(CLEAN.encode()).model_dump()


@pytest.mark.parametrize("name", ["12.80", "007", "1e3", "no", "2027-01-05", "集群 ü", "=1+1"])
def test_a_name_stays_text(name):
    assert parse_campaign(edited(("small", name))).name == name


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("routing:", "rooting:", "c.yaml:16: rooting: unknown key; did you mean routing?"),
        ("gpus: 64", "gpus: 64\n  gpus: 32", "c.yaml:4: cluster.gpus: repeated key"),
        ("200: 64", "400G: 64", "c.yaml:6: hardware.switches[0].ports.400: repeated key"),
        ("gpus: 64", "gpus: many", "c.yaml:3: cluster.gpus: must be a whole number, not 'many'"),
        ("gpus: 64", "gpus: true", "cluster.gpus: must be a whole number"),
        ("gpus: 64", "gpus: 64.5", "cluster.gpus: must be a whole number"),
        ("gpus: 64", "gpus: 1,024", "without commas"),
        ("gpus: 64", "gpus: 1e9", "must be at most 131,072"),
        ("gpus: 64", "gpus: 60", "not a multiple of gpus_per_server (8); the next is 64"),
        ("12000", "12,000", "c.yaml:6: hardware.switches[0].000: unknown key; inside { } a comma"),
        ("12000", "-1", "switches[0].price: must be at least 0"),
        ("12000", "nan", "must be a finite number"),
        ("price: 1800", "price: ", "c.yaml:8: hardware.nics[0].price: is missing"),
        ("spray", "flood", "must be 'ecmp' or 'spray', not 'flood'"),
        ("small", '"a\\e[31m"', "name: must be text on one line, not 'a\\x1b[31m'"),
        ("tp: 8", "tp: 16", "c.yaml:14: workloads[0].parallel.tp: 16 must divide gpus_per_server"),
        ("pp: 2", "pp: 3", "must divide the job's 64 GPUs"),
        ("pp: 2", "pp: 2, dp: 8", "tp x pp x dp = 128, but the job has 64 GPUs; use 4"),
        ("pp: 2", "pp: 2, ep: 4", "4 must divide the model's experts (0)"),
        ("pp: 2", "pp: 2, order: [tp, tp, pp]", "must name each of tp, dp and pp once"),
        ("pp: 2", "pp: 2, order: [dp, tp, pp]", "must start with tp"),
        ("pp: 2", "pp: 2, virtual_stages: 6", "12 chunks is too many for 8 layers"),
        ("pp: 2", "virtual_stages: 2", "needs a pipeline"),
        ("global_batch: 64", "global_batch: 1e7", "5,000,000 passes"),
        ("layers: 8", "layers: 8, experts: 4", "model.top_k: must be given"),
        ("global_batch: 64", "global_batch: 2", "at least dp x micro_batch (4)"),
        ("global_batch: 64", "global_batch: 64\n    gpus: 128", "more than the cluster's 64"),
        ("  gpus: 64", "\tgpus: 64", "use spaces, not tabs"),
        ("  gpus: 64", "\xa0\xa0gpus: 64", "non-breaking spaces"),
        ("name: small", "name:\xa0small", "non-breaking spaces"),
        ("200: 64}}", "200: 64}", "not valid YAML"),
    ],
)
def test_a_mistake_is_named_with_its_place_and_cure(old, new, expected):
    assert expected in "\n".join(refusal(edited((old, new))))


def test_mistakes_of_every_kind_are_listed_together_in_file_order():
    problems = refusal(edited(("1800", "free"), ("tp: 8", "tp: 16"), ("search:", "serch:")))
    assert [problem.split(": ")[0] for problem in problems] == [
        "c.yaml:8",
        "c.yaml:14",
        "c.yaml:17",
    ]


def test_a_further_check_gets_the_line_of_its_field():
    problems = refusal(CLEAN.encode(), check=lambda _: [Problem(("hardware", "cables"), "short")])
    assert problems == ("c.yaml:9: hardware.cables: short",)


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b"", "empty"),
        (b"- a list", "must be a section"),
        ("name: café\n".encode("latin-1"), "save it as UTF-8"),
        (b"#" * (MAX_BYTES + 1), "at most 256 KiB"),
        (b"a: " + b"[" * 50_000, "16 levels"),
        (b"a: [" + b"1," * 60_000 + b"]", "10,000 values"),
        (b"a: &a [*a]", "16 levels"),
        (b"a: &a {<<: *a}", "16 levels"),
        (
            b"a0: &a0 [x, x]\n"
            + b"".join(b"a%d: &a%d [%s]\n" % (n + 1, n + 1, b"*a%d," % n * 9) for n in range(9)),
            "10,000 values",
        ),
    ],
    ids=range(9),
)
def test_input_past_a_limit_is_refused(data, expected):
    assert expected in refusal(data)[0]


def test_a_derived_default_that_no_worker_would_load_is_refused():
    data = edited(("hidden: 1024", "hidden: 3000000"))
    assert "ffn_hidden: must be at most 10,000,000" in refusal(data)[0]


def test_a_missing_file_is_named(tmp_path):
    with pytest.raises(InputError, match=r"absent\.yaml: cannot be read"):
        load_campaign(tmp_path / "absent.yaml")


def test_damaged_files_load_or_are_refused_with_a_line():
    generator = random.Random(1)
    pieces = [*":-,{}[]&*!?|>%#'\"\\\n\t 0e.", "null", "<<: ", "!!binary ", '"\\ud800"', "1e999"]
    refused = 0
    for _ in range(400):
        text = list(CLEAN)
        for _ in range(generator.randint(1, 3)):
            start = generator.randrange(len(text))
            text[start : start + generator.randint(0, 4)] = generator.choice(pieces)
        try:
            parse_campaign("".join(text).encode(), "c.yaml").model_dump_json()
        except InputError as error:
            refused += 1
            assert re.match(rb"c\.yaml:\d+: ", str(error).encode())
    assert refused > 300


def test_the_manual_names_every_field():
    schema = Campaign.model_json_schema()
    fields = {name for part in [schema, *schema["$defs"].values()] for name in part["properties"]}
    pages = "campaign", "growth", "site", "traffic", "calibration"
    manual = "".join((ROOT / f"docs/{page}.md").read_text(encoding="utf-8") for page in pages)
    assert {name for name in fields if f"`{name}`" not in manual} == set()
