"""The export formats and their options. The command line imports this, so it imports little."""

from typing import Literal, NamedTuple

ExportFormat = Literal["bom", "cables", "graphml", "dot", "netbox", "simai"]
GpuType = Literal["A100", "A800", "H100", "H800"]


class ExportOptions(NamedTuple):
    """What only the site knows."""

    server_name: str = "server{server}"
    """A server's host name. `{server}` counts from 0."""
    server_port: str = "gpu{gpu}p{port}"
    """A server's port name. `{gpu}` in the server, its `{port}`, and `{index}` count from 0."""
    site: str = "fabric"
    """The NetBox site."""
    manufacturer: str = "generic"
    """The NetBox manufacturer of every device type."""
    gpu_type: GpuType = "H100"
    """The GPU that SimAI is told of."""
