"""The OpenAPI schema."""

import inspect
import re
from collections.abc import Sequence
from typing import Any

import msgspec

from fabricsearch import __version__
from fabricsearch.campaign.model import Campaign
from fabricsearch.service.server.api.access import roles_for
from fabricsearch.service.server.api.operations import Operation
from fabricsearch.service.server.api.shapes import Error

Schema = dict[str, Any]

_ERRORS = (
    "401: no valid token. 403: the wrong role. 404: no such thing, or it is another team's. "
    "409: not in this state. 413: too large. 422: a mistake in the input. "
    "503: try again, here or on another server. 507: the store is full."
)


def openapi_schema(operations: Sequence[Operation]) -> Schema:
    """An OpenAPI 3.1 document."""
    types = _Types()
    paths: dict[str, Schema] = {}
    for operation in operations:
        paths.setdefault(operation.path, {})[operation.method.lower()] = _describe(operation, types)
    return {
        "openapi": "3.1.0",
        "info": {"title": "fabricsearch", "version": __version__},
        "paths": paths,
        "components": {
            "schemas": types.components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


class _Types:
    """Gathers the schemas of the types that are referred to."""

    def __init__(self) -> None:
        self.components: dict[str, Schema] = {}

    def schema(self, kind: Any) -> Schema:
        if kind is Campaign:
            template = "#/components/schemas/campaign.{model}"
            whole = Campaign.model_json_schema(ref_template=template)
            sections = whole.pop("$defs") | {"Campaign": whole}
            self.components |= {f"campaign.{name}": part for name, part in sections.items()}
            return {"$ref": template.format(model="Campaign")}
        [schema], components = msgspec.json.schema_components(
            [kind], ref_template="#/components/schemas/{name}"
        )
        self.components |= components
        return schema


def _describe(operation: Operation, types: _Types) -> Schema:
    summary, _, description = (inspect.getdoc(operation.handler) or "").partition("\n\n")
    roles = roles_for(operation.method, operation.path)
    success: Schema = {"204": {"description": "Done."}}
    if operation.answer is not None:
        content = {operation.media_type: {"schema": types.schema(operation.answer)}}
        success = {"200": {"description": summary, "content": content}}
    error = {"application/json": {"schema": types.schema(Error)}}
    described: Schema = {
        "operationId": operation.handler.__name__,
        "summary": summary,
        "description": description,
        "security": [{"token": list(roles)}] if roles else [],
        "parameters": _parameters(operation),
        "responses": success | {"default": {"description": _ERRORS, "content": error}},
    }
    if operation.body is not None:
        formats = ["json", "yaml"] if operation.body is Campaign else ["json"]
        content = {f"application/{f}": {"schema": types.schema(operation.body)} for f in formats}
        described["requestBody"] = {"required": True, "content": content}
    return described


def _parameters(operation: Operation) -> list[Schema]:
    text = {"type": "string"}
    parameters: list[Schema] = [
        {"name": name, "in": "path", "required": True, "schema": text}
        for name in re.findall(r"\{(\w+)\}", operation.path)
    ]
    parameters += [
        {"name": name, "in": "header", "description": description, "schema": text}
        for name, description in operation.headers.items()
    ]
    if operation.query is not None:
        fields = msgspec.json.schema(operation.query)["$defs"][operation.query.__name__]
        parameters += [
            {"name": name, "in": "query", "schema": schema}
            for name, schema in fields["properties"].items()
        ]
    return parameters
