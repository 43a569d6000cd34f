"""Three CSV files for NetBox's bulk import."""

import re
from functools import cache
from hashlib import sha256
from pathlib import Path

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.parts import Cable, Module
from fabricsearch.fabric.installation import Link
from fabricsearch.importing.netbox import Facts
from fabricsearch.prose.text import csv_text, inert, listed
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.report.exports.plan import ExportPlan

_INTERFACE_TYPES = {
    10: "10gbase-x-sfpp",
    25: "25gbase-x-sfp28",
    40: "40gbase-x-qsfpp",
    50: "50gbase-x-sfp56",
    100: "100gbase-x-qsfp28",
    200: "200gbase-x-qsfp56",
    400: "400gbase-x-osfp",
    800: "800gbase-x-osfp",
    1600: "1.6tbase-x-osfp1600",
}
_INFINIBAND_TYPES = {
    100: "infiniband-edr-4x",
    200: "infiniband-hdr-4x",
    400: "infiniband-ndr-4x",
    800: "infiniband-xdr-4x",
}
_CABLE_WORDS = {
    kind: re.compile(rf"(?<![a-z])(?:{words})(?![a-z])", re.IGNORECASE)
    for kind, words in {
        "aoc": "aoc",
        "dac": "dac|acc|aec|copper|twinax",
        "mmf": r"mmf|multi[\W_]?mode|om[1-5](?![0-9])",
        "smf": r"smf|single[\W_]?mode|os[12](?![0-9])",
    }.items()
}
_ACTIVE = re.compile(r"(?<![a-z])(?:active|acc|aec)(?![a-z])", re.IGNORECASE)
_GRADE = re.compile(r"(?<![a-z])(om[1-5]|os[12])(?![a-z0-9])", re.IGNORECASE)
_LONGEST_NAME, _LONGEST_TAG, _LONGEST_MODEL = 64, 50, 100
_LONGEST_HEADER = 1000
_SERVER = "gpu-server"
_DEVICE_COLUMNS = ("name", "role", "manufacturer", "device_type", "site", "status", "description")
_CABLE_COLUMNS = (
    *(f"side_{side}_{what}" for side in "ab" for what in ("site", "device", "type", "name")),
    *("type", "status", "length", "length_unit", "description", "comments"),
)


def netbox(plan: ExportPlan) -> dict[str, str]:
    """Devices, interfaces and cables, in the order in which to import them."""
    _check_names(plan)
    tags = _tags(plan)
    return {
        "devices.csv": _devices(plan, tags),
        "interfaces.csv": _interfaces(plan, tags),
        "cables.csv": _cables(plan),
    }


def _check_names(plan: ExportPlan) -> None:
    names = {name for _, *ends in plan.cables for end in ends for name in end}
    for name in sorted(names | set(plan.hosts)):
        if "," in name or len(inert(name)) > _LONGEST_NAME:
            raise InputError(
                f"NetBox takes no device or port with a comma or over {_LONGEST_NAME} characters "
                f"in its name, such as {name[:100]!r}. Rename it in the list, or name hosts and "
                "their ports anew with --server-name and --nics."
            )
    switches = {device.parts[0] for device in plan.installation.devices if device.tier}
    for name in sorted({plan.options.site, plan.options.manufacturer, *switches}):
        if len(inert(name)) > _LONGEST_MODEL:
            raise InputError(
                f"NetBox takes no site, manufacturer or device type of over {_LONGEST_MODEL} "
                f"characters, such as {name[:200]!r}. Shorten it."
            )


def _tags(plan: ExportPlan) -> dict[str, str]:
    """For a named site, each device's asset tag. Another site may have a device of its name."""
    if (site := plan.options.site) == ExportOptions().site:
        plan.notes.append(
            "If any other site in NetBox has a device of one of these names, name the site in "
            "the export (--site), or NetBox will refuse interfaces.csv."
        )
        return {}
    tags = {host: inert(f"{site}/{host}") for host in plan.hosts}
    return {
        host: tag if len(tag) <= _LONGEST_TAG else sha256(tag.encode()).hexdigest()[:_LONGEST_TAG]
        for host, tag in tags.items()
    }


def _devices(plan: ExportPlan, tags: dict[str, str]) -> str:
    site, maker = inert(plan.options.site), inert(plan.options.manufacturer)
    rows = {}
    for host, device in zip(plan.hosts, plan.installation.devices, strict=True):
        role = device.name.rstrip("0123456789") if device.tier else _SERVER
        model = inert(device.parts[0]) if device.tier else _SERVER
        tag = [tags[host]] if tags else []
        rows[host] = (inert(host), role, maker, model, site, "planned", device.rack, *tag)
    roles, models = (sorted({row[column] for row in rows.values()}) for column in (1, 3))
    plan.notes.append(
        f"NetBox must already have the site {site}, the device roles {listed(roles)}, and the "
        f"manufacturer {maker} with the device types {listed(models)}."
    )
    return csv_text((*_DEVICE_COLUMNS, *["asset_tag"] * bool(tags)), rows.values())


def _interfaces(plan: ExportPlan, tags: dict[str, str]) -> str:
    safe, types = cache(inert), _INFINIBAND_TYPES if _is_infiniband(plan) else _INTERFACE_TYPES
    rows = (
        (
            tags.get(end.host) or safe(end.host),
            safe(end.port),
            types.get(link.gbps, "other"),
            f"{link.gbps} Gbps",
        )
        for link, *ends in plan.cables
        for end in ends
    )
    return csv_text(("device.asset_tag" if tags else "device", "name", "type", "description"), rows)


def check_folder(files: dict[Path, bytes]) -> None:
    """The user named only the folder, so nothing in it is replaced but an earlier export.

    That has our titles, and lacks at most its last files.
    """
    is_whole = True
    for path, data in files.items():
        if path.is_file() and path.stat().st_size:
            with path.open("rb") as file:
                start = file.read(_LONGEST_HEADER)
            if not is_whole or _titles(start) != _titles(data[:_LONGEST_HEADER]):
                raise InputError(
                    f"{path} exists already, and is no part of an earlier export for NetBox. "
                    "Name another folder."
                )
        is_whole &= path.exists()


def _titles(start: bytes) -> bytes:
    return re.sub(rb"[.,]asset_tag", b"", start.partition(b"\n")[0])


def _is_infiniband(plan: ExportPlan) -> bool:
    """A wiring's switches all have one protocol."""
    model = plan.installation.devices[-1].parts[0]
    return any(x.is_infiniband for x in plan.campaign.hardware.switches if x.name == model)


def _cables(plan: ExportPlan) -> str:
    site, safe = inert(plan.options.site), cache(inert)
    hardware = plan.campaign.hardware
    types = {(each.name, True): _cable_type(each.name, each) for each in hardware.cables}
    types |= {(each.medium, False): _cable_type(each.medium, each) for each in hardware.modules}
    media = {link.medium[1:] for link in plan.installation.cables}
    if unknown := sorted(repr(name) for name, is_cable in media if not types[name, is_cable]):
        plan.notes.append(
            f"The type of cable is left blank for {listed(unknown)}. To fill it in, put DAC, "
            "AOC, SMF, MMF or a grade such as OS2 in the cable's name or the fibre's medium."
        )

    def facts(link: Link) -> Facts:
        if link.a >= plan.campaign.cluster.gpus:
            return Facts(str(link.gbps))
        return Facts(str(link.gbps), str(link.a), "true" * plan.has_odd_gpus)

    rows = (
        (
            *(site, safe(a.host), "dcim.interface", safe(a.port)),
            *(site, safe(b.host), "dcim.interface", safe(b.port)),
            *(types[link.medium[1:]], "planned", link.length_m, "m", safe(link.cable)),
            facts(link).comment(),
        )
        for link, a, b in plan.cables
    )
    return csv_text(_CABLE_COLUMNS, rows)


def _cable_type(name: str, part: Cable | Module) -> str:
    """Give NetBox's type for the name of a cable or a medium, or none if that does not say it."""
    stated = {kind for kind, words in _CABLE_WORDS.items() if words.search(name)}
    if "aoc" in stated:
        return "aoc"
    if stated == {"dac"}:
        is_active = _ACTIVE.search(name) or (part.watts and "passive" not in name.lower())
        return "dac-active" if is_active else "dac-passive"
    if stated not in ({"mmf"}, {"smf"}):
        return ""
    grades = {grade.lower() for grade in _GRADE.findall(name)}
    return "-".join([*stated, *grades] if len(grades) == 1 else stated)
