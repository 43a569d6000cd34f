"""The genome: a short recipe for a regular wiring.

No gene has to divide anything but `fold`: the last group, pod or ring is simply partly filled.
"""

from typing import Literal

from msgspec import Struct


class _Gene(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, gc=False):
    pass


class Dimension(_Gene, frozen=True):
    """Links within a tier, among groups of `size` switches that stand `stride` apart.

    A mesh joins every two members by `links` links, and a ring joins neighbours. A global
    dimension gives each switch `links` links to the other groups of its plane (index mod stride),
    shared evenly between them, as in a dragonfly.
    """

    kind: Literal["mesh", "ring", "global"]
    gbps: int
    size: int
    stride: int = 1
    links: int = 1


class Attached(_Gene, frozen=True, tag_field="kind", tag="attached"):
    """A tier that joins GPUs, `group` of them on each switch.

    With g' = g mod (N / fold, rounded up to a multiple of stride), port c of GPU g goes to switch
    (g' // (group / fold * stride) * stride + g % stride) * copies + c.
    From each rank in `restarts`, such as a hall's first, the pattern begins again on new switches.
    """

    gbps: int
    group: int
    copies: int = 1
    stride: int = 1
    fold: int = 1
    dimensions: tuple[Dimension, ...] = ()
    restarts: tuple[int, ...] = ()


class Upper(_Gene, frozen=True, tag_field="kind", tag="upper"):
    """A tier above the earlier tier `parent`, which is cut into blocks by pod and plane.

    A pod is `pod_size` consecutive switches (0: the whole tier), and a switch's plane is
    (its place in the pod // plane_stride) mod planes. Each block has `switches` upper switches,
    and uplink m of its switch k goes to number j = (uplinks * k + m) mod switches, whose index in
    this tier is (pod * switches + j) * planes + plane. A new pod also begins at each of the
    parent's switches in `restarts`.
    """

    parent: int
    gbps: int
    uplinks: int
    switches: int
    pod_size: int = 0
    planes: int = 1
    plane_stride: int = 1
    dimensions: tuple[Dimension, ...] = ()
    restarts: tuple[int, ...] = ()


class Bundle(_Gene, frozen=True):
    """Links between two existing tiers, laid as an upper tier's are.

    Tier `lower` is cut as a parent is. Tier `upper` is cut into as many pods, and into as many
    planes by `upper_plane_stride`.
    """

    lower: int
    upper: int
    gbps: int
    uplinks: int
    pod_size: int = 0
    planes: int = 1
    plane_stride: int = 1
    upper_plane_stride: int = 1


class Genome(_Gene, frozen=True, tag_field="kind", tag="genome", cache_hash=True):
    """Tiers of switches, attached ones first, and any further links between them.

    A switch that is left with no link is not built.
    """

    tiers: tuple[Attached | Upper, ...]
    bundles: tuple[Bundle, ...] = ()
    offer: str = ""
    """The one that it is bought from, if its campaign has offers."""
