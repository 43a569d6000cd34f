"""Results as a pandas data frame."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

import msgspec

from fabricsearch.simulate.result import Result, WorkloadScore

if TYPE_CHECKING:
    from pandas import DataFrame

_COLUMNS = [name for name in Result.__struct_fields__ if name not in ("workloads", "needs")]


def to_frame(results: Iterable[Result]) -> "DataFrame":
    """A row for each result, with columns such as `cost` and `gpt3.packed_s`. Needs pandas."""
    import pandas

    rows = list(results)
    columns = {name: [getattr(row, name) for row in rows] for name in _COLUMNS}
    for workload in dict.fromkeys(name for row in rows for name in row.workloads):
        scores = [row.workloads.get(workload) for row in rows]
        for field in msgspec.structs.fields(WorkloadScore):
            if msgspec.UNSET not in (values := [s and getattr(s, field.name) for s in scores]):
                columns[f"{workload}.{field.name}"] = values
    return pandas.DataFrame(columns)
