"""Read a campaign file, and fit it to any measurements. Only that loads the kernels."""

from pathlib import Path

from fabricsearch.calibration.attention import unstated_attention
from fabricsearch.campaign.document import Document
from fabricsearch.campaign.errors import InputError, Problem
from fabricsearch.campaign.future import parse_future
from fabricsearch.campaign.layouts import problems_in_each
from fabricsearch.campaign.load import Check, parse_campaign, read_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.software import disagreeing_timers, unstated_routing, unstated_software
from fabricsearch.fabric.feasibility import feasibility_problems
from fabricsearch.simulate.workload.derived_layouts import derived_layouts
from fabricsearch.simulate.workload.memory import memory_problems
from fabricsearch.simulate.workload.mixes import mix_problems


def parse_new(
    data: bytes, source: str, check: Check | None = None, folder: Path | None = None
) -> Campaign:
    """As `parse_campaign`, with the layouts of any `parallel: auto` derived."""
    return parse_campaign(data, source, check, folder, derived_layouts)


def parse_new_future(
    data: bytes, source: str, today: Campaign, folder: Path | None = None
) -> Campaign:
    """The same for a future, which is checked as a submission is."""
    return parse_future(data, source, today, submission_problems, derived_layouts, folder)


def submission_problems(campaign: Campaign) -> list[Problem]:
    """All that keeps a campaign from being started, short of fitting it."""
    return [*feasibility_problems(campaign), *_problems_if_new(campaign)]


def _problems_if_new(campaign: Campaign) -> list[Problem]:
    return [
        *unstated_routing(campaign),
        *unstated_software(campaign),
        *unstated_attention(campaign),
        *disagreeing_timers(campaign),
        *memory_problems(campaign),
        *mix_problems(campaign),
    ]


def load_calibrated(path: Path, check: Check | None = None) -> Campaign:
    """The checked campaign in a file, with its fitted values."""
    data = read_campaign(path)
    campaign = parse_new(data, str(path), check, path.parent)
    return calibrated(campaign, data, str(path), path.parent)


def calibrated(
    campaign: Campaign, data: bytes, source: str, folder: Path | None = None
) -> Campaign:
    """For the campaign in `data`. Files are read from `folder`, and refused if there is none."""
    if problems := problems_in_each(campaign, _problems_if_new):
        raise InputError(*map(Document.parse(data, source).message, problems))
    if not campaign.measured:
        return campaign
    from fabricsearch.calibration.fit import Fit
    from fabricsearch.service.pool.kernels import with_kernels

    document = Document.parse(data, source)
    return with_kernels(lambda: Fit(campaign, document, folder).campaign, "fine")
