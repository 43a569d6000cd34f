"""Take awkward clusters through `check`, `evaluate`, `export` and a short `run`.

Run `python -m validation.attack.shapes [NAME ...] [--cores N]`. A fault raises.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import partial
from pathlib import Path

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.installation import install
from validation.attack.first_principles import check_installation, least_step_s

FORMATS = "bom", "cables", "graphml", "dot", "netbox", "simai"
SCORES = "key", "cost", "step_time_s", "resilience", "workloads"

_EXAMPLE = load_campaign(Path(__file__).parents[2] / "examples" / "16k.yaml")
HARDWARE = _EXAMPLE.hardware.model_dump(mode="json")
DENSE = {"layers": 24, "hidden": 4096, "seq_len": 2048}
EXPERTS = DENSE | {"experts": 72, "top_k": 2}
SMALL_SWITCHES = [{"name": "3.2T", "price": 4000, "ports": {"400": 8, "200": 16}}]
ONLY_144_PORTS = {
    "switches": [{"name": "ib-144", "price": 140_000, "ports": {"800": 144}}],
    "nics": [{"name": "1x800G", "ports": 1, "gbps": 800, "price": 2300}],
}


def campaign(gpus, parallel, cluster=(), hardware=(), workload=(), **rest):
    """A campaign with one workload, on the example's catalogue unless `hardware` replaces parts."""
    job = {"name": "job", "model": DENSE, "parallel": parallel, "global_batch": gpus}
    job |= {"dispatcher": "deepep", "ep_overlap": 1}
    return {
        "name": "shape",
        "cluster": {"gpus": gpus, "host_gbps": 800, **dict(cluster)},
        "hardware": HARDWARE | dict(hardware),
        "workloads": [job | dict(workload)],
        "search": {"evaluations": 150},
    } | rest


SHAPES = {
    "1016": campaign(1016, {"tp": 8}),
    "3000": campaign(3000, {"tp": 4, "pp": 5}, routing="spray"),
    "24576": campaign(24_576, {"tp": 8, "pp": 12, "virtual_stages": 2}),
    "domains-of-4": campaign(1020, {"tp": 2, "pp": 3}, {"gpus_per_server": 4}),
    "domains-of-6": campaign(1026, {"tp": 3, "pp": 2}, {"gpus_per_server": 6}),
    "domains-of-72": campaign(
        2304,
        {"tp": 8, "pp": 4, "ep": 72},
        {"gpus_per_server": 72, "servers_per_rack": 1},
        workload={"model": EXPERTS},
    ),
    "144-ports": campaign(
        10_368,
        {"tp": 8, "pp": 12},
        {"gpus_per_server": 72, "servers_per_rack": 1, "switch_height_u": 4},
        ONLY_144_PORTS,
    ),
    "straddling-experts": campaign(1008, {"pp": 2, "ep": 12}, workload={"model": EXPERTS}),
    "tenants": campaign(1200, {"tp": 2, "pp": 2}, workload={"copies": 20}),
    "spares": campaign(1096, {"tp": 8, "pp": 4}, workload={"gpus": 1024}),
    "no-copper": campaign(1024, {"tp": 8, "pp": 4}, {"cable_slack_m": 4}),
    "one-server": campaign(8, {"tp": 4}),
    "64": campaign(64, {"tp": 4, "pp": 2}, hardware={"switches": SMALL_SWITCHES}),
    "no-fabric-traffic": campaign(256, {"tp": 8}, workload={"copies": 32}),
    "never-scattered": campaign(
        512, {"tp": 8, "pp": 4}, {"scattered_share": 0, "drained_share": 0}
    ),
    "always-scattered": campaign(512, {"tp": 8, "pp": 4}, {"scattered_share": 1}),
    "forwarding": campaign(1024, {"tp": 8, "pp": 4}, limits={"gpu_forwarding": True}),
}


def check_design(command, file, design, formats=FORMATS):
    """Score and export one design, and score its exported cable list. Returns both stages."""
    screen, fine = (
        command("evaluate", file, design, "--stage", stage, "--json")
        for stage in ("screen", "fine")
    )
    assert fine["gpus_cut_off"] == screen["gpus_cut_off"]
    for result in screen, fine:
        assert -1 <= result["resilience"] <= 1
        assert (result["resilience"] < 0) == (result["gpus_cut_off"] > 0)
        assert result["gpus_cut_off"] or result["failure_slowdown"] >= 1

    out = {name: file.with_name(f"{name}.csv" if name in FORMATS[:2] else name) for name in formats}
    for name, path in out.items():
        command("export", file, design, "--format", name, "--out", path)
    bill = csv.DictReader(out["bom"].read_text(encoding="utf-8-sig").splitlines())
    assert sum(Decimal(line["total"]) for line in bill) == Decimal(str(screen["cost"]))
    again = command("evaluate", file, out["cables"], "--json")
    assert [again[name] for name in SCORES] == [screen[name] for name in SCORES]

    loaded = load_campaign(file)
    candidate = assemble(CableList(out["cables"].read_text(encoding="utf-8-sig")), loaded)
    check_installation(install(candidate, loaded), loaded)
    least_s = least_step_s(loaded.workloads[0], loaded.cluster, candidate.wiring.graph)
    assert all(result["workloads"]["job"]["packed_s"] >= least_s for result in (screen, fine))
    return screen, fine


def check_run(command, file, workers=1):
    """Search, then score the front's cheapest and dearest members afresh. Returns the status."""
    out = file.with_name("run")
    status = command("run", file, "--out", out, "--workers", workers, "--json")
    assert (status["state"], status["failed"]) == ("done", 0)
    members = sorted(json.loads((out / "front.json").read_text())["members"], key=_cost)
    for member in members[0], members[-1]:
        design = file.with_name("member.json")
        design.write_text(json.dumps(member))
        fine = check_design(command, file, design, FORMATS[:2])[1]
        assert [fine[name] for name in SCORES] == [member[name] for name in SCORES]
    return status


def _cost(result):
    return result["cost"]


def _command(*arguments):
    line = [sys.executable, "-m", "fabricsearch", *map(str, arguments)]
    done = subprocess.run(line, capture_output=True, text=True)
    assert done.returncode == 0, (line, done.stderr)
    return json.loads(done.stdout) if "--json" in arguments else None


def check_shape(name, workers):
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder) / "campaign.yaml"
        file.write_text(json.dumps(SHAPES[name]))
        families = _command("check", file, "--json")["textbook"]
        gaps = {}
        for family in families:
            formats = FORMATS if family == families[0] else FORMATS[:2]
            screen, fine = check_design(_command, file, family, formats)
            gaps[family] = f"{screen['step_time_s'] / fine['step_time_s'] - 1:+.1%}"
        status = check_run(_command, file, workers)
        print(f"{name}: saved {status['saved']}; screen over fine {gaps}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(SHAPES))
    parser.add_argument("--cores", type=int, default=1)
    options = parser.parse_args()
    with ThreadPoolExecutor(options.cores) as pool:
        workers = max(1, options.cores // len(options.names))
        list(pool.map(partial(check_shape, workers=workers), options.names))


if __name__ == "__main__":
    main()
