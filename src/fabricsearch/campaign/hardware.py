"""The cluster, its floor and the catalogue of parts."""

from itertools import pairwise
from typing import Annotated, Any, Literal

from pydantic import Field

from fabricsearch.campaign.fields import (
    AnyCase,
    Count,
    Effect,
    Gbps,
    Metres,
    Price,
    Routing,
    Section,
    Share,
    Tflops,
    derived,
)
from fabricsearch.campaign.growth import MAX_PHASES, Phase
from fabricsearch.campaign.parts import (
    MAX_PARTS,
    Cable,
    Discounts,
    Extra,
    Fibre,
    Module,
    Nic,
    Switch,
)
from fabricsearch.campaign.presets import GPUS, MEMORY_GB, RACK_GPUS, RACKS, TRAY_GPUS, GpuName

MAX_GPUS, MAX_SITES, MAX_NCCL_LATENCY = 131_072, 16, 100
MAX_PRICE_PER_WATT = 10_000
PART_LISTS = "switches", "nics", "cables", "modules", "fibres", "extras"

PortPairing = Literal["position", "best"]
Efficiency = Annotated[float, Field(ge=0.05, le=1)]
HopLatency = Annotated[float, Field(ge=0, le=1000)]


def _host_gpus(given: dict[str, Any]) -> int:
    server = given.get("gpus_per_server", 1)
    most = TRAY_GPUS if given.get("gpu") in RACKS or server % RACK_GPUS == 0 else 8
    return max(size for size in range(1, most + 1) if server % size == 0)


def _drained_share(given: dict[str, Any]) -> float:
    return float(min(0.45, round(1 - given.get("scattered_share", 0), 12)))


class Cluster(Section):
    """The GPUs to be joined, and the room that they stand in."""

    preset_field, presets = "gpu", GPUS

    gpus: Annotated[int, Field(ge=2, le=MAX_GPUS)]
    """Any multiple of gpus_per_server."""
    phases: Annotated[tuple[Phase, ...], Field(max_length=MAX_PHASES)] = ()
    """The sizes that it grows through, if it is not built at once."""
    gpu: Annotated[Annotated[GpuName, AnyCase] | None, Effect.NONE] = None
    """Supplies gpus_per_server, scale_up_gbps, gpu_tflops and host_gbps, unless they are stated."""
    gpu_price: Annotated[Price | None, Effect.NONE] = None
    """One GPU with its share of the server. It decides the recommendation, and no score."""
    gpu_memory_gb: Annotated[Annotated[float, Field(gt=0, le=1e6)] | None, Effect.NONE] = None
    """Refuses a layout whose weights and optimizer state exceed it. A preset's only warns."""
    gpus_per_server: Annotated[int, Field(ge=1, le=1024)] = 8
    """One scale-up (NVLink) domain."""
    gpus_per_host: Annotated[int, Field(ge=1, le=1024)] = Field(default_factory=_host_gpus)
    """GPUs that go out of use together. Default: a server of up to 8, or a rack's tray of 4."""
    scale_up_gbps: Gbps = 3600
    """Scale-up bandwidth of a GPU, each direction."""
    gpu_tflops: Tflops = 500
    """Sustained while computing, not the data-sheet peak."""
    # It changes only the scores of wirings that can fill it, which `Requote` leaves behind.
    host_gbps: Annotated[Gbps, Effect.NONE] = derived()
    """Caps all of one GPU's NIC traffic (PCIe). Default: the fastest NIC's total, up to 450."""
    # `server` admits cheaper wirings that survive a switch. It is off because stock NCCL does not
    # relay around a dead NIC. Turn it on if your library does. See journal/attacking-the-model.md.
    nic_failover: Annotated[Literal["port", "server"], AnyCase] = "port"
    """port: a GPU survives only on another of its own ports. server: also through its server's."""
    # `best` shortens the paths of wirings such as ZCube. It is off because stock NCCL pairs by
    # position. Turn it on if your library can choose. See journal/ports-by-position.md.
    port_pairing: Annotated[PortPairing, AnyCase] = "position"
    """position: port i talks to its peer's port i, as in NCCL. best: ports pair as is shortest."""
    pxn: bool = True
    """False if the library never relays an all-to-all within a server. deepep does so itself."""
    scattered_share: Share = 0.1
    """Weight of a scattered job placement in step time."""
    hosts_out: Annotated[float, Field(ge=0, le=0.5)] = 0.01
    """Share of the hosts that are out of use in the drained placement."""
    drained_share: Share = Field(default_factory=_drained_share)
    """Weight of that placement in step time. Default: 0.45, or what scattered_share leaves."""
    site_starts: Annotated[tuple[Count, ...], Field(max_length=MAX_SITES - 1)] = ()
    """GPUs at which distant sites begin. No placement moves a rank past one. Default: by `site`."""
    link_efficiency: Efficiency = 1
    """Share of a fabric link's speed that carries data."""
    hop_latency_us: HopLatency = 1
    """Latency of each link that a flow crosses."""
    nccl_latency: Annotated[float, Field(ge=0, le=MAX_NCCL_LATENCY)] = 1
    """A reduction's steps have so many times the latency that NCCL's tuner gives them."""
    cable_ns_per_m: Annotated[float, Field(ge=0, le=100), Effect.NONE] = 4.5
    """Added for each metre, with a site or in a room that is over 200 m across."""
    servers_per_rack: Annotated[Count, Effect.NONE] = 4
    """Servers fill racks in rank order."""
    racks_per_row: Annotated[Count, Effect.NONE] = 16
    """Server racks in a row."""
    rack_pitch_m: Annotated[Metres, Effect.NONE] = 0.6
    """Distance between neighbouring racks of a row."""
    row_pitch_m: Annotated[Metres, Effect.NONE] = 2.4
    """Distance between neighbouring rows."""
    cable_slack_m: Annotated[Metres, Effect.NONE] = 2
    """Added to every cable, for the rise and the bends."""
    switch_height_u: Annotated[Count, Effect.NONE] = 2
    """Rack units that a switch takes, unless it has its own height_u."""
    switch_space_u: Annotated[int, Field(ge=0, le=1000), Effect.NONE] = 8
    """Rack units left for switches in a server rack."""
    network_rack_u: Annotated[Count, Effect.NONE] = 42
    """Rack units for switches in a network rack."""

    @property
    def memory_gb(self) -> float | None:
        """A GPU's, if the file or its preset gives it."""
        return self.gpu_memory_gb or MEMORY_GB.get(self.gpu or "")

    @property
    def sites(self) -> list[slice]:
        """The servers of each site. A server is at that of its first GPU."""
        size = self.gpus_per_server
        starts = {-(-min(gpu, self.gpus) // size) for gpu in (0, *self.site_starts, self.gpus)}
        return [slice(*ends) for ends in pairwise(sorted(starts))]


class Hardware(Section):
    """The catalogue. Prices are plain numbers in one currency."""

    switches: Annotated[tuple[Switch, ...], Field(max_length=MAX_PARTS)] = ()
    nics: Annotated[tuple[Nic, ...], Field(max_length=MAX_PARTS)] = ()
    cables: Annotated[tuple[Cable, ...], Field(max_length=MAX_PARTS)] = ()
    modules: Annotated[tuple[Module, ...], Field(max_length=MAX_PARTS)] = ()
    fibres: Annotated[tuple[Fibre, ...], Field(max_length=MAX_PARTS)] = ()
    extras: Annotated[tuple[Extra, ...], Field(max_length=MAX_PARTS)] = ()
    discounts: Discounts = ()
    """On the whole order, by its total before them."""
    price_per_watt: Annotated[float, Field(ge=0, le=MAX_PRICE_PER_WATT)] = 0
    """Price of one watt over the fabric's life."""

    @property
    def link_speeds(self) -> set[int]:
        """Every speed at which a cable or a module is offered."""
        return {c.gbps for c in self.cables} | {gbps for m in self.modules for gbps in m.ports}

    @property
    def stock_routings(self) -> set[Routing]:
        """How its switches route as delivered. InfiniBand's adaptive routing counts as spraying."""
        return {"spray" if switch.is_infiniband else "ecmp" for switch in self.switches}

    @property
    def has_splitter_cables(self) -> bool:
        """Whether any cable states its `ends`, and so is laid as an assembly."""
        return any(cable.ends for cable in self.cables)

    @property
    def is_plain(self) -> bool:
        """Whether every link is one cable, and a wiring costs the sum of its parts' prices."""
        return not (
            self.modules
            or self.has_splitter_cables
            or self.extras
            or self.discounts
            or any(switch.owned for switch in self.switches)
            or any(p.spares or p.discounts for p in (*self.switches, *self.nics, *self.cables))
        )

    def with_shared(self, shared: "Hardware") -> "Hardware":
        """An offer's catalogue, and after its own parts those that every offer has."""
        lists = {n: getattr(self, n) + getattr(shared, n) for n in (*PART_LISTS, "discounts")}
        return shared.model_copy(update=lists).with_cages()

    def with_cages(self) -> "Hardware":
        """A switch of 64 ports that takes twin-port modules has 32 cages."""

        def caged(switch: Switch) -> Switch:
            filled = [
                -(-switch.ports[gbps] // ports)
                for module in self.modules
                for gbps, ports in module.ports.items()
                if module.goes_in(switch) and gbps in switch.ports
            ]
            if not filled:
                return switch
            return switch.with_defaults(cages=min(*filled, *switch.ports.values()))

        return self.with_derived(switches=tuple(map(caged, self.switches)))

    def by_protocol(self) -> list["Hardware"]:
        """For each protocol of the switches, the parts that work together, if any."""
        return [
            self.of_protocol(name)
            for name in sorted({switch.protocol for switch in self.switches}, key=str)
        ]

    def of_protocol(self, name: str | None) -> "Hardware":
        """The parts that work with the switches of one protocol."""
        own = {
            kind: tuple(part for part in getattr(self, kind) if part.protocol in (name, None))
            for kind in ("switches", "nics", "cables", "modules")
        }
        return self.model_copy(update=own)
