"""Read a campaign file, and list all of its mistakes together."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

from pydantic import ValidationError

from fabricsearch.campaign.checks import (
    check_cluster,
    check_host_link,
    check_names,
    check_workload,
)
from fabricsearch.campaign.configs import expand_configs
from fabricsearch.campaign.derive import derive_workload
from fabricsearch.campaign.document import MAX_BYTES as MAX_BYTES
from fabricsearch.campaign.document import MAX_VALUES, Document
from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import FieldPath, InputError, Problem
from fabricsearch.campaign.fields import Section
from fabricsearch.campaign.hardware import PART_LISTS, Cluster, Hardware
from fabricsearch.campaign.inputs import read_input
from fabricsearch.campaign.layouts import (
    Derive,
    automatic_jobs,
    check_choices,
    expand_layouts,
    in_each_layout,
    in_layout,
    problems_in_each,
    with_each_choice,
)
from fabricsearch.campaign.messages import problems_in
from fabricsearch.campaign.migration import is_stored, migrated
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import MAX_PARTS
from fabricsearch.campaign.phases import check_phases
from fabricsearch.campaign.quote_checks import check_hardware, check_offers, check_ownership
from fabricsearch.campaign.site import Site, check_site
from fabricsearch.campaign.stated import with_automatic, with_chunks, with_defaults_noted
from fabricsearch.campaign.tenants import check_members, check_room
from fabricsearch.campaign.thousands import doubtful_points
from fabricsearch.campaign.traffic import WORKLOAD_SECTIONS, AnyWorkload, kind_of

MAX_MESSAGES = 50

S = TypeVar("S", bound=Section)
Check = Callable[[Campaign], Iterable[Problem]]


def load_campaign(path: Path) -> Campaign:
    """The checked campaign in a file."""
    return parse_campaign(read_campaign(path), str(path), folder=path.parent)


def read_campaign(path: Path) -> bytes:
    """The file, or enough of it to show that it is too long."""
    return read_input(path, MAX_BYTES)


def parse_campaign(
    data: bytes,
    source: str = "campaign",
    check: Check | None = None,
    folder: Path | None = None,
    derive: Derive | None = None,
) -> Campaign:
    """The checked campaign in `data`, with every default filled in. Messages name it `source`.

    `check` looks for further problems in a campaign that has no others. Files that it names are
    read from `folder`, and refused if there is none. `derive` works out `parallel: auto`.
    """
    return campaign_in(Document.parse(data, source), data, check, folder, derive)


def campaign_in(
    document: Document, data: bytes, check: Check | None, folder: Path | None, derive: Derive | None
) -> Campaign:
    """The same, for a file that has been parsed."""
    automatic, chunks = automatic_jobs(document.values), dict[FieldPath, int]()
    if problems := expand_configs(document.values, folder, chunks) or expand_layouts(
        document.values, derive
    ):
        raise _refusal(document, problems)
    problems = list(_disagreements(migrated(document.values)))
    try:
        campaign = Campaign.model_validate(document.values)
        Campaign.model_validate(campaign.model_dump())  # A derived default has its bounds too.
    except ValidationError as error:
        raise _refusal(document, problems_in(error, document.values) + problems) from None
    if not (campaign.derived or is_stored(document.values)):
        campaign = with_defaults_noted(campaign, document.values)
    campaign = with_automatic(campaign, automatic)
    named = {campaign.workloads[int(path[1])].name: size for path, size in chunks.items()}
    campaign = with_chunks(campaign, named)
    problems += *check_choices(campaign), *check_members(campaign)
    if not problems:
        problems += dict.fromkeys(p for own in with_each_choice(campaign) for p in check_room(own))
    problems += [] if problems else problems_in_each(campaign, check_phases)
    problems += dict.fromkeys(check_offers(campaign.offers, campaign.hardware, campaign.cluster))
    problems += check_ownership(campaign.ownership)
    problems += _too_long_to_store(campaign)
    problems += doubtful_points(campaign, document, data)
    if check and not problems:
        problems += problems_in_each(campaign, check)
    if problems or document.repeated:
        raise _refusal(document, problems)
    return campaign


def _too_long_to_store(campaign: Campaign) -> Iterator[Problem]:
    """It is stored with every default, and must then read back."""
    quotes = campaign.hardware, *(offer.hardware for offer in campaign.offers)
    if sum(len(getattr(each, kind)) for each in quotes for kind in PART_LISTS) > MAX_PARTS:
        try:
            Document.parse(campaign_json(campaign.model_dump(mode="json")), "")
        except InputError:
            text = f"with their defaults, the parts pass the limit of {MAX_VALUES:,} values"
            yield Problem(("hardware",), f"{text}; leave out those that you would not buy")


def _disagreements(values: object) -> Iterator[Problem]:
    """Check each section that parses, so that a mistake in one doesn't hide those in another."""
    if not isinstance(values, dict):
        return
    listed = values.get("workloads")
    workloads: list[AnyWorkload | None] = [
        _section(WORKLOAD_SECTIONS[kind_of(item)], item)
        for item in (listed if isinstance(listed, list) else ())
    ]
    yield from check_names(("workloads",), (w.name if w else None for w in workloads))
    cluster = _section(Cluster, values.get("cluster"))
    hardware = None if values.get("offers") else _section(Hardware, values.get("hardware"))
    if hardware:
        yield from check_hardware(hardware, cluster)
    elif values.get("hardware") is None and not values.get("offers"):
        yield Problem(("hardware",), "is missing; add it")
    if cluster:
        yield from check_cluster(cluster)
        if site := _section(Site, values.get("site")):
            yield from check_site(site, cluster)
        if hardware:
            yield from check_host_link(cluster, hardware)
        for index, workload in enumerate(workloads):
            if workload:
                yield from _in_any_layout(index, derive_workload(workload, cluster.gpus), cluster)


def _in_any_layout(index: int, workload: AnyWorkload, cluster: Cluster) -> Iterator[Problem]:
    """A mistake that is not in a layout is told once."""
    told = set[Problem]()
    for place, job in enumerate(in_each_layout(workload)):
        for problem in check_workload(index, job, cluster):
            if problem not in told or problem.path[2] == "parallel":
                yield in_layout(problem, place)
            told.add(problem)


def _section(kind: type[S], values: object) -> S | None:
    try:
        return kind.model_validate(values)
    except ValidationError:
        return None


def _refusal(document: Document, problems: list[Problem]) -> InputError:
    in_file_order = sorted(problems, key=lambda problem: document.line_of(problem.path))
    messages = document.repeated + [document.message(problem) for problem in in_file_order]
    if len(messages) > MAX_MESSAGES:
        messages[MAX_MESSAGES:] = [f"and {len(messages) - MAX_MESSAGES} more mistakes"]
    return InputError(*messages)
