"""The whole campaign."""

from typing import Annotated, Any, Literal, Self

from pydantic import Field, SerializerFunctionWrapHandler, field_serializer, model_validator

from fabricsearch.campaign.derive import derive_workload
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.failures import Failures, OwnFailures, timeout_after
from fabricsearch.campaign.fields import AnyCase, Count, Effect, Name, Routing, Section
from fabricsearch.campaign.growth import Growth
from fabricsearch.campaign.hardware import Cluster, Efficiency, Hardware, HopLatency, PortPairing
from fabricsearch.campaign.measurement import MAX_MEASUREMENTS, Measurement
from fabricsearch.campaign.migration import migrated
from fabricsearch.campaign.ownership import Ownership
from fabricsearch.campaign.site import Site
from fabricsearch.campaign.traffic import StatedWorkload

MAX_EVALUATIONS = 1_000_000
MAX_WORKLOADS = 16
MAX_OFFERS = 8

Classes = Annotated[int, Field(ge=0, le=15)]


class Limits(Section):
    """A wiring that breaks one of these is never scored."""

    max_tiers: Annotated[int, Field(ge=1, le=4), Effect.NONE] = 3
    """Tiers of switches."""
    max_nics_per_gpu: Annotated[int, Field(ge=1, le=8), Effect.NONE] = 1
    """Network cards that one GPU may have."""
    # Forwarding admits wirings with fewer switches. It is off because the hosts must then relay
    # each other's traffic. Turn it on only if they can. See journal/routing.md.
    gpu_forwarding: bool = False
    """May a GPU relay between its own NIC ports, as in BCube?"""
    # This spends the whole budget on redundant wirings. It is off because it excludes the usual
    # single-homed ones. Turn it on if no job may stop for one switch. See journal/routing.md.
    survive_any_switch: Annotated[bool, Effect.NONE] = False
    """True refuses wirings in which one switch can cut GPUs off."""
    # This leaves only wirings that any later job can run on. It is off because it excludes
    # rail-only fabrics, which serve many jobs for less. Turn it on for inference, storage traffic
    # or unknown tenants. See journal/unconnected-networks.md.
    any_to_any: Annotated[bool, Effect.NONE] = False
    """True refuses wirings in which some two GPUs have no route through the fabric."""
    lossless_classes: Annotated[Classes | None, Effect.NONE] = None
    """PFC priorities or virtual lanes that routes may use to avoid deadlock. 0: a lossy fabric.
    Default: one, but a wiring of your own that needs two is scored, and not recommended."""
    max_cost: Annotated[Annotated[float, Field(gt=0, le=1e15)] | None, Effect.NONE] = None
    """The most that the fabric may cost, with its running."""
    max_order: Annotated[Annotated[float, Field(gt=0, le=1e15)] | None, Effect.NONE] = None
    """The most that its orders may come to, without power, replaced parts and moves."""
    max_watts: Annotated[Annotated[float, Field(gt=0, le=1e12)] | None, Effect.NONE] = None
    """The most power that the fabric may draw."""
    max_switches: Annotated[Count | None, Effect.NONE] = None
    """The most switches that the fabric may have."""
    max_oversubscription: Annotated[Annotated[float, Field(gt=0, le=1e6)] | None, Effect.NONE] = (
        None
    )
    """The most that a leaf's bandwidth to GPUs may be, over its bandwidth to switches."""

    @property
    def scored_classes(self) -> int:
        """The most lossless classes of a wiring that can be scored. 0 is no limit."""
        return 2 if self.lossless_classes is None else self.lossless_classes

    @property
    def searched_classes(self) -> int:
        """The same for one that is searched or recommended."""
        return 1 if self.lossless_classes is None else self.lossless_classes


class Search(Section):
    """How long to search, and from where."""

    evaluations: Annotated[int, Field(ge=1, le=MAX_EVALUATIONS)] = 100_000
    """Distinct wirings to screen."""
    # `settled` spares a user the extensions by hand. It is off because `evaluations` is a promise
    # about cost. Turn it on for a search that will decide an order. See journal/until-settled.md.
    until: Annotated[Literal["budget", "settled"], AnyCase] = "budget"
    """With `settled`, a search that has not settled raises its own budget and carries on."""
    max_evaluations: Annotated[int, Field(ge=1, le=MAX_EVALUATIONS)] = MAX_EVALUATIONS
    """The most that it may raise its budget to."""
    max_minutes: Annotated[float, Field(gt=0, le=1e9)] | None = None
    """Propose no more wirings after this long. The re-checks follow."""
    max_core_hours: Annotated[float, Field(gt=0, le=1e9)] | None = None
    """The same for the evaluators' processor time."""
    seed: Annotated[int, Field(ge=0, lt=2**63)] = 1
    """Seeds the search. Scores do not depend on it."""
    start_from_known: bool = True
    """False keeps the textbook designs out of the campaign altogether."""


class Offer(Section):
    """One vendor's bid. A wiring is bought from one offer."""

    name: Name
    hardware: Annotated[Hardware, Effect.NONE] = Hardware()
    """Its own parts and discounts. The campaign's are added to them."""
    routing: Annotated[Routing, AnyCase] | None = None
    """In place of the campaign's. If neither is stated, it follows the offer's switches."""
    lossless_classes: Annotated[Classes | None, Effect.NONE] = None
    """In place of the campaign's limit."""
    link_efficiency: Efficiency | None = None
    """In place of the cluster's."""
    port_pairing: Annotated[PortPairing, AnyCase] | None = None
    """In place of the cluster's."""
    hop_latency_us: HopLatency | None = None
    """In place of the cluster's."""
    failures: Annotated[OwnFailures | None, Effect.NONE] = None
    """Each field that it states is in place of the campaign's."""

    @property
    def of_the_cluster(self) -> dict[str, Any]:
        """The fields of `cluster` that it states."""
        names = {"link_efficiency", "port_pairing", "hop_latency_us"}
        return self.model_dump(include=names, exclude_none=True)

    @property
    def of_failures(self) -> dict[str, Any]:
        """The same for `failures`."""
        return self.failures.model_dump(exclude_none=True) if self.failures else {}


class Derived(Section):
    """Which of a stored campaign's values its user did not state. It holds no price."""

    defaults: tuple[str, ...] = ()
    """Each entry has a section's path, and the fields that were left out of it."""
    auto: tuple[str, ...] = ()
    """Each has a job whose `parallel` was auto, and the layouts that it got."""
    fitted: tuple[str, ...] = ()
    """Each has a job, and its fields that were fitted to measurements."""
    chunks: tuple[tuple[Name, Count], ...] = ()
    """Each has a job whose `window` stands for its config's chunks, and their size."""


class Campaign(Section):
    """A question for fabricsearch: a cluster, a catalogue, workloads and a budget."""

    name: Annotated[Name, Effect.NONE]
    cluster: Cluster
    # `Requote` leaves behind the scores whose propagation delays it changes.
    site: Annotated[Site | None, Effect.NONE] = None
    hardware: Annotated[Hardware, Effect.NONE] = Hardware()
    offers: Annotated[tuple[Offer, ...], Field(max_length=MAX_OFFERS)] = ()
    workloads: Annotated[tuple[StatedWorkload, ...], Field(min_length=1, max_length=MAX_WORKLOADS)]
    routing: Annotated[Routing, AnyCase] = "ecmp"
    """ecmp hashes each flow to one path. spray, the default for InfiniBand, spreads it over all."""
    limits: Limits = Limits()
    failures: Annotated[Failures, Effect.NONE] = Failures()
    ownership: Annotated[Ownership | None, Effect.NONE] = None
    growth: Annotated[Growth, Effect.NONE] = Growth()
    measured: Annotated[tuple[Measurement, ...], Field(max_length=MAX_MEASUREMENTS)] = ()
    """Runs to which other fields are fitted. A stored campaign has only the fitted values."""
    calibration: Annotated[
        tuple[str, ...], Field(max_length=2 * MAX_MEASUREMENTS), Effect.NONE
    ] = ()
    """Written in their place: what was fitted, and what stays unexplained."""
    search: Annotated[Search, Effect.NONE] = Search()
    derived: Annotated[Derived | None, Field(exclude_if=lambda own: own is None)] = None
    """Written when it is stored, so that a future works the same values out again."""

    def __eq__(self, other: object) -> bool:
        """Campaigns that mean the same are equal, whichever of their values were stated."""
        blank = {"derived": None}
        return isinstance(other, Campaign) and vars(self) | blank == vars(other) | blank

    def varied(self, **edits: object) -> Self:
        """The record of what was derived stays with it."""
        return super().varied(**edits).with_derived(derived=self.derived)

    @property
    def fastest_nic_gbps(self) -> int:
        """The total of its ports, in any offer."""
        quotes = self.hardware, *(offer.hardware for offer in self.offers)
        return max((nic.ports * nic.gbps for each in quotes for nic in each.nics), default=1)

    @property
    def price_per_watt(self) -> float:
        """The stated one, with that of the years of ownership."""
        stated = self.hardware.price_per_watt
        return round(stated + self.ownership.price_per_watt, 6) if self.ownership else stated

    def offer_named(self, name: str = "") -> str:
        """The offer of a design that gives this name. A lone offer needs none.

        It is empty if the campaign has no offers. Raises InputError if it has only others.
        """
        names = [offer.name for offer in self.offers]
        if not names or (len(names) == 1 and not name):
            return "".join(names)
        if name not in names:
            what = (
                f"there is no offer {name[:100]!r}"
                if name
                else "name the offer, as in DESIGN@OFFER"
            )
            raise InputError(f"{what}; the campaign has {', '.join(map(repr, names))}")
        return name

    def for_offer(self, name: str = "") -> "Campaign":
        """With one offer's parts, routing and claims. Of its `offers`, only that name is left."""
        if not (name := self.offer_named(name)) or self.offers == (alone := (Offer(name=name),)):
            return self
        offer = next(each for each in self.offers if each.name == name)
        claims = {"cluster": offer.of_the_cluster, "failures": offer.of_failures}
        return self.varied(
            hardware=offer.hardware.with_shared(self.hardware),
            limits=offer.model_dump(include={"lossless_classes"}, exclude_none=True),
            offers=alone,
            **offer.model_dump(include={"routing"}, exclude_none=True),
            **{section: own for section, own in claims.items() if own},
        )

    def failing_as(self, name: str) -> "Campaign":
        """With the `failures` of the offer that a design names, far sooner than `for_offer`."""
        for offer in self.offers:
            if offer.failures and (offer.name == name or len(self.offers) == 1):
                failures = self.failures.varied(**offer.of_failures)
                return self.with_derived(failures=failures, offers=(Offer(name=offer.name),))
        return self

    def by_offer(self) -> dict[str, "Campaign"]:
        """Each offer's campaign. With no offers it is this one, under an empty name."""
        return {offer.name: self.for_offer(offer.name) for offer in self.offers} or {"": self}

    @model_validator(mode="before")
    @classmethod
    def _as_stored(cls, given: object) -> object:
        return migrated(given)

    def model_post_init(self, context: object, /) -> None:
        """Work out the defaults that depend on other sections."""
        starts = self._site_starts()
        self.__dict__.update(
            cluster=self.cluster.with_defaults(host_gbps=self.fastest_nic_gbps, site_starts=starts),
            workloads=tuple(derive_workload(each, self.cluster.gpus) for each in self.workloads),
        )
        self.__dict__.update(routing=self._routing_of(self.hardware))
        self.__dict__.update(offers=tuple(map(self._with_routing, self.offers)))
        self.__dict__.update(offers=tuple(map(self._with_timeout, self.offers)))
        if not any(offer.hardware.modules for offer in self.offers):  # Else each has its own.
            self.__dict__.update(hardware=self.hardware.with_cages())

    def _site_starts(self) -> tuple[int, ...]:
        return self.site.starts(self.cluster) if self.site else ()

    def _routing_of(self, hardware: Hardware) -> Routing:
        if "routing" in self.model_fields_set:
            return self.routing
        return "spray" if hardware.stock_routings == {"spray"} else "ecmp"

    def _with_routing(self, offer: Offer) -> Offer:
        """An offer holds a default that is not the campaign's, so that it is stored with it."""
        own = self._routing_of(offer.hardware.with_shared(self.hardware))
        return offer.with_defaults(routing=None if own == self.routing else own)

    def _with_timeout(self, offer: Offer) -> Offer:
        """The same holds for the timeout of an offer that claims its own `retry_s`."""
        flaps = getattr(offer.failures, "flaps", None)
        if not (offer.failures and flaps):
            return offer
        follows = flaps.retry_s and "timeout_s" not in self.failures.flaps.model_fields_set
        flaps = flaps.with_defaults(timeout_s=timeout_after(flaps.retry_s) if follows else None)
        return offer.with_derived(failures=offer.failures.with_derived(flaps=flaps))

    @field_serializer("workloads", mode="wrap")
    def _jobs_to_store(self, jobs: tuple[Any, ...], write: SerializerFunctionWrapHandler) -> Any:
        """A default that may differ by layout is left out, or it would read back as stated."""
        values = write(jobs)
        for job, own in zip(jobs, values, strict=False):
            if own.get("other_layouts") and "pp_overlap" not in job.model_fields_set:
                own.pop("pp_overlap", None)
        return values

    @field_serializer("cluster", mode="wrap")
    def _to_store(self, cluster: Cluster, write: SerializerFunctionWrapHandler) -> Any:
        """Whatever is stored reads back as stated, so a default that differs by offer is not."""
        values = write(cluster)
        if len({own.cluster.host_gbps for own in self.by_offer().values()}) > 1:
            values.pop("host_gbps", None)
        if cluster.site_starts == self._site_starts():  # Then it follows any edit of the halls.
            values.pop("site_starts", None)
        return values
