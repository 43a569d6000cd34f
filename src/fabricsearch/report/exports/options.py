"""The export formats and their options. The command line imports this, so it imports little."""

from typing import Literal, NamedTuple

ExportFormat = Literal[
    "bom", "order", "cables", "moves", "racks", "routes", "graphml", "dot", "netbox", "simai"
]
GpuType = Literal["A100", "A800", "H100", "H800"]


class ExportOptions(NamedTuple):
    """What only the site knows."""

    server_name: str | None = None
    """A host's name, in place of the cable list's. `{server}` counts from 0, `{number}` from 1."""
    server_port: str | None = None
    """Its ports' names, likewise. `{gpu}` in the host, its `{port}` and `{index}` count from 0."""
    site: str = "fabric"
    """The NetBox site."""
    manufacturer: str = "generic"
    """The NetBox manufacturer of every device type."""
    gpu_type: GpuType | None = None
    """The GPU that SimAI is told of, in place of the campaign's."""
    nics: tuple[str, ...] = ()
    """In place of `server_port`: the names of a host's ports, GPU by GPU."""
    prices: bool = True
    """False leaves them out of a bill or an order, for a vendor to fill in."""
    phase: int | None = None
    """From 1: that phase's own order, and the site as it then stands. None is all of them."""
