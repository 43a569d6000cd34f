"""Time a run, two later questions and a what-if, as a user would meet them.

    python -m benchmarks.questions [CAMPAIGN] [--evaluations N]

The future gives the last workload twice the experts. Each time includes the command's start, and
the reading of the run's folder. It also says how well the progress lines forecast the run's end.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ruamel.yaml import YAML

_LEFT = re.compile(r"about (?:(\d+) min)? ?(?:(\d+) s)? ?left")
_QUESTIONS = ("--gpu-price", "10000"), ("--gpu-price", "70000", "--min-resilience", "0.5")


def timed(name: str, *arguments: object) -> list[tuple[float, str]]:
    """Run a command, and print its time. Returns its progress lines, with the seconds left."""
    command, began_s = [sys.executable, "-m", "fabricsearch", *map(str, arguments)], time.time()
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as process:  # type: ignore[call-overload]
        lines = [(time.time() - began_s, line.strip()) for line in process.stderr]
    took_s = time.time() - began_s
    print(f"{name}: {took_s:.1f} s" + f", exit {process.returncode}" * bool(process.returncode))
    for at_s, line in [] if name == "run" else lines:
        print(f"  {at_s:.1f} {line[:70]}")
    return lines


def print_forecasts(lines: list[tuple[float, str]]) -> None:
    """Each forecast of the time left, over the time that was left."""
    end_s, last = next((each for each in lines if each[1].startswith("done")), lines[-1])
    said = ((end_s - at_s, _LEFT.search(line)) for at_s, line in lines if at_s < end_s - 1)
    ratios = ((60 * int(m[1] or 0) + int(m[2] or 0)) / left_s for left_s, m in said if m)
    print(f"  {end_s:.1f} {last}\n  forecast over truth:", *(f"{each:.1f}" for each in ratios))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?", default=Path("examples/16k.yaml"))
    parser.add_argument("--evaluations", type=int, default=10_000)
    options = parser.parse_args()
    workloads = YAML(typ="safe").load(options.campaign)["workloads"]
    workloads[-1]["model"]["experts"] *= 2
    with tempfile.TemporaryDirectory() as folder:
        out, future = Path(folder) / "run", Path(folder) / "more-experts.json"
        future.write_text(json.dumps({"workloads": workloads}))
        settings = "--evaluations", options.evaluations, "--out", out
        print_forecasts(timed("run", "run", options.campaign, *settings))
        for question in _QUESTIONS:
            timed(" ".join(question), "shortlist", out, *question)
        timed("whatif", "whatif", out, future)


if __name__ == "__main__":
    main()
