"""The lines of a vendor's quote."""

import re
from typing import Annotated, Any, Literal

from pydantic import ConfigDict, Field, model_validator

from fabricsearch.campaign.failures import PerYear
from fabricsearch.campaign.fields import AnyCase, Gbps, Name, Price, Section, Share, Watts

MAX_PARTS = 64
COPPER_REACH_M = 7
"""A cable that reaches further has a transceiver at each end."""
ANY_NIC = "host"
"""In a module's `fits`, it stands for every NIC."""
_INFINIBAND = re.compile(r"infini.?band|\b(ib|[ehnx]dr)\d*\b")

Protocol = Annotated[Name, AnyCase] | None
Reach = Annotated[float, Field(gt=0, le=100_000)]
Few = Annotated[int, Field(ge=1, le=64)]
Names = Annotated[tuple[Name, ...], Field(max_length=MAX_PARTS)]


class Discount(Section):
    """A volume discount. Of those that an order reaches, the largest applies to all of it."""

    model_config = ConfigDict(serialize_by_alias=True)

    least: Annotated[float, Field(ge=0, le=1e15, alias="from")] = 0
    """The quantity of the part, or the total of the order, from which it applies."""
    off: Annotated[float, Field(ge=0, lt=1)]
    """The share that is taken off: 0.1 for 10%."""


Discounts = Annotated[tuple[Discount, ...], Field(max_length=8)]


def _name_or_sku(schema: dict[str, Any]) -> None:
    schema["required"].remove("name")
    schema["anyOf"] = [{"required": ["name"]}, {"required": ["sku"]}]


class Product(Section):
    """Anything that can be ordered."""

    model_config = ConfigDict(json_schema_extra=_name_or_sku)

    name: Name
    """Default: its sku."""
    sku: Name | None = None
    """The vendor's part number."""
    price: Price
    """Of one."""
    spares: Share = 0
    """Further ones to order, as a share of those bought, rounded up."""
    discounts: Discounts = ()
    """By the quantity that is ordered, spares included."""

    @model_validator(mode="before")
    @classmethod
    def _named_by_sku(cls, given: object) -> object:
        if isinstance(given, dict) and given.get("name") is None and given.get("sku"):
            return given | {"name": given["sku"]}
        return given


class Failing(Product):
    """A part whose vendor may claim a rate of failures."""

    failures_per_year: PerYear | None = None
    """Of one. Default: its kind's under `failures`, and none for a NIC."""


class Switch(Failing):
    """A switch model."""

    watts: Watts = 0
    """Without optics, unless they are built in."""
    ports: Annotated[
        dict[Gbps, Annotated[int, Field(ge=1, le=4096)]], Field(min_length=1, max_length=16)
    ]
    """For each speed in Gbps, its ports if all run at that speed. Speeds mix by whole cages."""
    cages: Annotated[int, Field(ge=1, le=4096)] | None = None
    """Default: one for each port at the speed that has fewest, or as few as its modules allow."""
    protocol: Protocol = None
    """Any word, such as ethernet. A wiring has only one. infiniband makes spray the default."""
    height_u: Annotated[int, Field(ge=1, le=100)] | None = None
    """Rack units. Default: the cluster's switch_height_u."""
    owned: Annotated[int, Field(ge=0, le=10_000_000)] = 0
    """How many the site already has. They cost nothing."""

    @property
    def is_infiniband(self) -> bool:
        return bool(_INFINIBAND.search(self.protocol or ""))


class Nic(Failing):
    """A network card model. Each card serves one GPU, which may leave a port unused."""

    ports: Annotated[int, Field(ge=1, le=8)]
    """Ports on one card."""
    gbps: Gbps
    """Speed of each port."""
    cages: Annotated[int, Field(ge=1, le=8)] | None = None
    """Cages that its ports share. Default: one, or as few as its modules allow."""
    watts: Watts = 0
    """Without optics."""
    protocol: Protocol = None
    """That of the switches with which it works. Default: any."""


class Cable(Failing):
    """A cable, any transceivers included. Unless it states its `ends`, it is one link's share."""

    gbps: Gbps
    """Speed of the link."""
    max_m: Reach
    """Its reach."""
    price_per_m: Price = 0
    """Added for each metre."""
    ends: Annotated[tuple[Few, Few] | None, Field(exclude_if=lambda ends: not ends)] = None
    """Plugs on each side, of which each fills a cage: [1, 2] is a splitter of two links."""
    watts: Watts = 0
    """All its ends together."""
    protocol: Protocol = None
    """That of the switches with which it works. Default: any."""

    @property
    def is_copper(self) -> bool:
        return self.max_m <= COPPER_REACH_M

    @property
    def links(self) -> int:
        """The most that it carries."""
        return max(self.ends or (1,))

    @model_validator(mode="after")
    def _is_a_stock_splitter(self) -> "Cable":
        if self.ends and min(self.ends) > 1:
            raise ValueError("a cable has one plug on one side, as in ends: [1, 2]")
        if self.ends and self.price_per_m:
            raise ValueError("a cable with ends has no price_per_m; list each stock length")
        return self


class Module(Failing):
    """A transceiver. It fills one cage, and a link has one at each end of a fibre."""

    fits: Annotated[Names, Field(min_length=1)]
    """The names of the switches and NICs that take it. host stands for every NIC."""
    ports: Annotated[dict[Gbps, Few], Field(min_length=1, max_length=16)]
    """For each speed in Gbps, the links that it carries."""
    connectors: Few | None = None
    """Fibre connectors that those links share. Default: one for each link."""
    medium: Annotated[Name, AnyCase]
    """Any word, such as mmf or smf. Both modules of a link and its fibre have the same one."""
    max_m: Reach
    """Its reach."""
    gpus_per_cage: Annotated[int, Field(ge=1, le=8)] = 1
    """In a host, the neighbouring GPUs whose NICs share its cage."""
    built_in: bool = False
    """True for co-packaged optics. What it fits then takes no other module, and no cable."""
    watts: Watts = 0
    protocol: Protocol = None
    """That of the switches with which it works. Default: any."""

    def goes_in(self, device: Switch | Nic) -> bool:
        return device.name in self.fits or (isinstance(device, Nic) and ANY_NIC in self.fits)


class Fibre(Product):
    """A passive fibre in one stock length."""

    medium: Annotated[Name, AnyCase]
    """That of the modules that it joins."""
    metres: Reach
    """Its length."""
    ends: tuple[Few, Few] = (1, 1)
    """Connectors on each side: [1, 2] is a splitter, and [4, 4] a shuffle of 16 links."""


class Extra(Product):
    """A licence, a support contract, or anything else that is bought by the number."""

    per: Annotated[Literal["switch", "port", "server", "host", "gpu", "fabric"], AnyCase]
    """One is ordered for each. A port is a switch's port in use."""
    fits: Names = ()
    """The names of the switches that count, for per: switch or port. Default: all."""
