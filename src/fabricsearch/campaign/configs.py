"""Replace each model's `config` by the sizes that it gives, so that no campaign names a file."""

import json
from pathlib import Path
from typing import Any

from pydantic import ValidationError

from fabricsearch.campaign.document import MAX_BYTES
from fabricsearch.campaign.errors import FieldPath, InputError, Problem
from fabricsearch.campaign.fields import Count, Section
from fabricsearch.campaign.hub_config import HubConfig, keys_that_count
from fabricsearch.campaign.inputs import read_input
from fabricsearch.campaign.workload import stated_layers

_SHOWN = 60


class Length(Section):
    """A model's `seq_len`, read before the rest of it."""

    seq_len: Count


def models_with_configs(values: object) -> dict[FieldPath, dict[str, Any]]:
    listed = values.get("workloads") if isinstance(values, dict) else None
    return {
        ("workloads", index, "model", "config"): model
        for index, workload in enumerate(listed if isinstance(listed, list) else [])
        if isinstance(workload, dict)
        and isinstance(model := workload.get("model"), dict)
        and model.get("config") is not None
    }


def expand_configs(
    values: object, folder: Path | None, chunks: dict[FieldPath, int] | None = None
) -> list[Problem]:
    """In place. Paths start from `folder`, and with none no file is opened.

    `chunks` gets the size of attention's chunks, for each workload whose window follows from that.
    """
    problems = []
    for path, model in models_with_configs(values).items():
        try:
            config = _read(_contents(model.pop("config"), folder), model.pop("ignore_keys", None))
            sizes = config.sizes(_seq_len(model), stated_layers(model))
            if chunks is not None and config.attention_chunk_size and not model.get("window"):
                chunks[path[:2]] = config.attention_chunk_size
            model |= {name: size for name, size in sizes.items() if model.get(name) is None}
        except InputError as error:
            problems += [Problem(path, text) for text in error.problems]
        if model.get("preset"):
            problems.append(Problem(path, "keep either config or preset"))
        if model.get("seq_len") is None:
            problems.append(Problem(path, "state seq_len beside it: the length that you train on"))
    return problems


def expanded(model: dict[str, Any], folder: Path | None) -> dict[str, Any]:
    """A copy of one model, with its `config` replaced. Raises InputError."""
    model = dict(model)
    if problems := expand_configs({"workloads": [{"model": model}]}, folder):
        raise InputError(*(text for _, text in problems))
    return model


def _contents(config: object, folder: Path | None) -> object:
    if not isinstance(config, str):
        return config
    if folder is None:
        raise InputError(
            "a server opens no files; use `fabricsearch submit`, or put the file's JSON here"
        )
    data = read_input(folder / config, MAX_BYTES)
    if len(data) > MAX_BYTES:
        raise InputError(f"{config!r} is over {MAX_BYTES // 1024} KiB, so it is no config.json")
    try:
        return json.loads(data)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{config!r} is not JSON, or is cut short: {error}") from None


def _seq_len(model: dict[str, Any]) -> int:
    try:
        return Length.model_validate({"seq_len": model.get("seq_len")}).seq_len
    except ValidationError:
        return 1  # The model is refused when it is made, with a message that names the field.


def _read(config: object, ignored: object) -> HubConfig:
    if not isinstance(config, dict):
        raise InputError("must be the path of a config.json, which holds keys and their values")
    keys = keys_that_count(config, ignored if isinstance(ignored, list) else [ignored])
    try:
        read = HubConfig.model_validate(keys)
    except ValidationError as error:
        problems = {each["loc"][0]: each["msg"] for each in error.errors()}
        raise InputError(*(f"{key}: {text}" for key, text in problems.items())) from None
    if unknown := [repr(key[:_SHOWN]) for key in keys if key not in HubConfig.model_fields]:
        raise InputError(
            f"not understood, and may change the traffic: {', '.join(unknown[:_SHOWN])}; list a key"
            " under ignore_keys if it does not, or once the model's own fields allow for it"
        )
    return read
