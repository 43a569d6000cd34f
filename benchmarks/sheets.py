"""Processor time to read a vendor's file in each format: `python -m benchmarks.sheets GPUS`."""

import csv
import io
import sys
import time

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.importing.convert import as_cable_list
from fabricsearch.importing.files import Upload
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from tests.fabric.campaigns import campaign
from tests.importing.workbooks import as_csv, as_workbook


def main(gpus: int) -> None:
    question = campaign(gpus, 128, cluster={"racks_per_row": 64})
    candidate = named_baseline("rail-optimized:sw:1x400G", question).candidate
    options = ExportOptions("dgx-{number}", nics=tuple(f"mlx5_{n}" for n in range(8)))
    files = {
        format: export(question, candidate, format, options).packed()[1]
        for format in ("cables", "dot")
    }
    _, *rows = csv.reader(io.StringIO(files["cables"].decode()))
    sheet = [["Host", "Port", "Switch", "Port", "Speed"]]
    sheet += [[*row[9].split(":"), *row[10].split(":"), "NDR"] for row in rows]
    files |= {"csv": as_csv(sheet), "xlsx": as_workbook({"Links": sheet})}
    print(f"{gpus:,} GPUs, {len(rows):,} cables")
    for format, data in files.items():
        start = time.process_time()
        design = as_cable_list(Upload(file=data), question)
        read = time.process_time()
        assert assemble(design, question).wiring.key == candidate.wiring.key
        built = time.process_time()
        print(
            f"{format:7} {len(data) / 2**20:5.1f} MiB:"
            f" {read - start:5.1f} s to convert, {built - read:5.1f} s to build"
        )


if __name__ == "__main__":
    main(int(sys.argv[1]))
