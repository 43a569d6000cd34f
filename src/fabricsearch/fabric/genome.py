"""The genome: a short recipe for a regular wiring."""

from typing import Literal

from msgspec import Struct


class _Gene(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    pass


class Dimension(_Gene, frozen=True):
    """Links within a tier, among groups of `size` switches that stand `stride` apart.

    A mesh joins every two members by `links` links, and a ring joins neighbours. A global
    dimension treats each `size` consecutive switches as a dragonfly group, and gives each switch
    `links` links to other groups.
    """

    kind: Literal["mesh", "ring", "global"]
    gbps: int
    size: int
    stride: int = 1
    links: int = 1


class Attached(_Gene, frozen=True, tag_field="kind", tag="attached"):
    """A tier that joins GPUs.

    With g' = g mod (N / fold), port c of GPU g goes to switch
    (g' // (group / fold * stride) * stride + g % stride) * copies + c.
    """

    gbps: int
    group: int
    copies: int = 1
    stride: int = 1
    fold: int = 1
    dimensions: tuple[Dimension, ...] = ()


class Upper(_Gene, frozen=True, tag_field="kind", tag="upper"):
    """A tier above the earlier tier `parent`, which is cut into pods x planes blocks.

    Pods are contiguous, and a switch's plane is (index // plane_stride) mod planes. Each block has
    `switches` upper switches, and uplink m of its switch k goes to (uplinks * k + m) mod switches.
    """

    parent: int
    gbps: int
    uplinks: int
    switches: int
    pods: int = 1
    planes: int = 1
    plane_stride: int = 1
    dimensions: tuple[Dimension, ...] = ()


class Bundle(_Gene, frozen=True):
    """Links between two existing tiers, laid as an upper tier's are."""

    lower: int
    upper: int
    gbps: int
    uplinks: int
    pods: int = 1
    planes: int = 1
    plane_stride: int = 1


class Genome(_Gene, frozen=True, tag_field="kind", tag="genome"):
    """Tiers of switches, attached ones first, and any further links between them."""

    tiers: tuple[Attached | Upper, ...]
    bundles: tuple[Bundle, ...] = ()
