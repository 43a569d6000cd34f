"""What a wiring costs and scores in each phase of a growing cluster."""

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import weights_of
from fabricsearch.prose import text
from fabricsearch.prose.document import Section, Table
from fabricsearch.simulate.result import Result

_ROWS = [
    "Month",
    "GPUs",
    "Cost",
    "Cables moved",
    "Switches",
    "Links",
    "Power",
    "Step time",
    "Resilience",
]


def phase_sections(result: Result, campaign: Campaign) -> list[Section]:
    """One, with a column for each phase. None if the campaign has no phases."""
    columns = [
        [
            *(f"{phase.months:g}", f"{own.gpus:,}", text.money(own.cost)),
            *(f"{own.moved_cables:,}", f"{own.switches:,}", f"{own.links:,}"),
            *(text.power(own.watts), text.seconds(own.step_time_s)),
            text.resilience(own.resilience),
        ]
        for phase, own in zip(campaign.cluster.phases, result.phases, strict=True)
    ]
    titles = [f"Phase {index + 1}" for index in range(len(columns))]
    table = Table(["", *titles], [*map(list, zip(_ROWS, *columns, strict=True))])
    if not columns:
        return []
    notes = [f"By {result.stage} scores. {weights_sentence(campaign)}"]
    if campaign.ownership or campaign.price_per_watt or any(p.moved_cables for p in result.phases):
        notes.append(
            "A phase's cost is its order, its moves, and any priced power and replacements of its"
            " parts. Its own workbook says what the vendor is paid."
        )
    return [Section("Phases", notes, table)]


def phase_notes(result: Result, campaign: Campaign) -> list[str]:
    """A wiring's figures in each phase, as sentences."""
    notes = [
        f"Phase {number} ({own.gpus:,} GPUs) costs {text.money(own.cost)}"
        + f", moves {text.count(own.moved_cables, 'cable')}," * (number > 1)
        + f" and has a step of {text.seconds(own.step_time_s)}."
        for number, own in enumerate(result.phases, 1)
    ]
    return [weights_sentence(campaign), " ".join(notes)] if notes else []


def weights_sentence(campaign: Campaign) -> str:
    """What the objectives of a campaign with phases mean."""
    shares = text.listed([f"{100 * share:.3g}%" for share in weights_of(campaign).of_time])
    return (
        f"Costs are discounted to the first phase at {100 * campaign.growth.discount_rate:.4g}% a "
        f"year. Step time weighs the phases at {shares}, and resilience is the worst phase's. "
        "Other figures are the last phase's."
    )
