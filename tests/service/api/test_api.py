"""The HTTP API, on a real server with a real worker."""

import json
import re

import httpx
import jsonschema
import openapi_spec_validator
import pytest
from prometheus_client.parser import text_string_to_metric_families

from fabricsearch import __version__
from fabricsearch.campaign.load import MAX_BYTES
from tests.cli.support import service_in, small


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("service")


@pytest.fixture(scope="module")
def service(folder):
    with service_in(folder, workers=1) as service:
        yield service


@pytest.fixture(scope="module")
def http(service):
    """Sends requests with a token: the admin's unless another is given."""
    with httpx.Client(base_url=service.url, timeout=300, trust_env=False) as client:

        def send(method, path, token=service.admin_token, headers=(), **options):
            authorization = {"Authorization": f"Bearer {token}"} if token else {}
            return client.request(method, path, headers=authorization | dict(headers), **options)

        yield send


@pytest.fixture(scope="module")
def schema(http):
    return http("GET", "/openapi.json", token=None).json()


def operations(schema):
    return [(method.upper(), path) for path, item in schema["paths"].items() for method in item]


def filled(path, **values):
    return re.sub(r"\{(\w+)\}", lambda match: values.get(match[1], "0" * 32), path)


def test_every_operation_answers_as_the_schema_says(service, http, schema):
    openapi_spec_validator.validate(schema)
    untried, values = set(operations(schema)), {}

    def call(method, path, body=None, **query):
        untried.discard((method, path))
        operation = schema["paths"][path][method.lower()]
        assert query.keys() <= {parameter["name"] for parameter in operation["parameters"]}
        if body:
            check(body, operation["requestBody"]["content"]["application/json"])
        response = http(method, filled(path, **values), json=body, params=query)
        assert response.is_success, response.text
        described = operation["responses"][str(response.status_code)]
        if "content" not in described:
            return None
        media_type = response.headers["Content-Type"].split(";")[0]
        is_json = media_type.endswith("json")
        parts = map(json.loads, response.text.splitlines()) if is_json else [response.text]
        return [check(part, described["content"][media_type]) for part in parts][-1]

    def check(value, content):
        jsonschema.validate(value, content["schema"] | {"components": schema["components"]})
        return value

    one = "/v1/campaigns/{id}"
    values["id"] = call("POST", "/v1/campaigns", small(evaluations=20), filename="c.yaml")["id"]
    service.client.campaign(values["id"]).wait()
    leaves = [1, 0, 2, 3, 0, 1, 2, 3] * 8  # No genome lays them so.
    rows = "".join(f"gpu{gpu},leaf{leaves[gpu]},400,{'long ' * 40}\n" for gpu in range(64))
    cables = {"kind": "cables", "csv": "a,b,gbps,cable\n" + rows}
    own = call("POST", f"{one}/evaluations", {"design": cables, "stage": "fine"})
    assert own.pop("inferred")[-1].startswith("Counts not checked")
    assert call("POST", f"{one}/evaluations", {"design": own, "stage": "fine"}) == own
    assert "expect:" in call("POST", f"{one}/imports", {"design": cables})["mapping"]
    values |= {"key": own["key"], "sha256": own["design"]["sha256"]}
    assert call("GET", f"{one}/diff", other=values["id"])["inputs"] == []
    assert call("GET", f"{one}/results/{{key}}/outage", down="leaf0")["switches"] == ["leaf0"]
    untried.remove(("GET", "/readyz"))
    assert http("GET", "/readyz").json() == {"error": "this is the only server"}
    for method, path in operations(schema):
        if method == "GET" and (method, path) in untried:
            call(method, path)
    assert call("POST", f"{one}/results/{{key}}/order")["order"]["layout"]
    assert call("POST", f"{one}/question", gpu_price="35k", max_watts="1M")["settled"]
    future = {"text": "cluster: {gpu_price: 9000}"}
    assert call("POST", f"{one}/whatif", {"files": [future]})["settled"]
    assert call("GET", f"{one}/whatif")["safest"]
    call("POST", f"{one}/extend", {"budget": 10_000})
    call("POST", f"{one}/cancel")
    call("POST", f"{one}/close", {"for_s": 60})
    last, status = call("GET", f"{one}/results", stage="all"), call("GET", one)
    uncounted = http("POST", f"{one}/archive".format(**values), json={"upto": last["position"]})
    assert uncounted.status_code == 422 and "stage=all" in uncounted.json()["error"]
    count = sum((status["saved"] | status["also_saved"]).values())
    call("POST", f"{one}/archive", {"upto": last["cursor"], "results": count})
    call("DELETE", one)
    values["id"] = call("POST", "/v1/tokens", {"team": "blue"})["id"]
    call("DELETE", "/v1/tokens/{id}")
    assert not untried


def test_each_role_reaches_only_its_own_routes(service, http, schema):
    secrets = {
        role: service.client.create_token("t", role).secret
        for role in ("team", "viewer", "worker", "monitor")
    }
    routes = [*operations(schema), ("GET", "/internal/worker"), ("GET", "/ui/campaigns")]
    for method, path in routes:
        if path in ("/healthz", "/readyz", "/openapi.json"):
            continue
        for token in (None, "wrong"):
            assert http(method, filled(path), token).status_code == 401, path
        owner = {"/metrics": "monitor", "/internal/worker": "worker"}.get(path, "team")
        for role, secret in secrets.items():
            acts_as = "team" if (role, method) == ("viewer", "GET") else role
            forbidden = acts_as != owner or (path.startswith("/v1/tokens") and role != "team")
            assert (http(method, filled(path), secret).status_code == 403) == forbidden, path
    assert http("GET", "/internal/worker").status_code == 403


def test_another_team_s_campaign_is_like_none_at_all(service, http, schema):
    blue, red = (service.client.create_token(team).secret for team in ("blue", "red"))
    once = {"Idempotency-Key": "the same in both teams"}
    theirs = http("POST", "/v1/campaigns", blue, once, json=small(evaluations=1)).json()["id"]
    assert http("GET", "/v1/campaigns", red).json() == []
    bodies = {
        "evaluations": {"design": "hpn"},
        "extend": {"budget": 9},
        "archive": {"upto": 0, "results": 0},
    }
    bodies["close"] = {"for_s": 9}
    attempts = [(m, p) for m, p in operations(schema) if p.startswith("/v1/campaigns/")]
    for method, path in [
        *attempts,
        ("POST", "/v1/campaigns?from={id}"),
        ("GET", "/ui/campaigns/{id}"),
    ]:
        body = small() if "from" in path else bodies.get(path.rpartition("/")[2])
        absent = "0" * len(theirs)
        real, none = (http(method, filled(path, id=i), red, json=body) for i in (theirs, absent))
        assert real.status_code == none.status_code == 404, path
        assert real.text.replace(theirs, absent) == none.text
    assert (
        http("POST", "/v1/campaigns", red, once, json=small(evaluations=1)).json()["id"] != theirs
    )
    assert (
        http("POST", "/v1/campaigns", blue, once, json=small(evaluations=1)).json()["id"] == theirs
    )


def test_every_error_is_json_with_the_right_status(service, http):
    one = f"/v1/campaigns/{service.client.submit(small(evaluations=1)).id}"
    endless = (b"#" * 65536 for _ in range(MAX_BYTES // 65536 + 2))
    for status, method, path, options in [
        (404, "GET", "/v2", {}),
        (404, "GET", "/v1/campaigns/%00%ff/front", {}),
        (404, "GET", f"{one}/results/nonsense", {}),
        (404, "GET", f"{one}/cables/nonsense", {}),
        (405, "PUT", "/v1/campaigns", {}),
        (413, "POST", "/v1/campaigns", {"content": b"#" * (MAX_BYTES + 1)}),
        (413, "POST", "/v1/campaigns", {"content": endless}),
        (422, "POST", "/v1/campaigns", {"content": b"\xff\xfe"}),
        (422, "POST", "/v1/campaigns", {"json": small(limits={"max_cost": 1})}),
        (422, "GET", f"{one}/front?stage=coarse", {}),
        (422, "GET", f"{one}/front?upto=-1", {}),
        (400, "GET", f"{one}/front?upto={10**15}", {}),
        (422, "GET", f"{one}/front?uptoo=1", {}),
        (422, "POST", f"{one}/evaluations", {"content": b"[" * 9999}),
        (422, "POST", f"{one}/evaluations", {"json": {"design": "bcube"}}),
        (422, "POST", f"{one}/evaluations", {"json": {"design": "campaign.csv"}}),
        (422, "POST", f"{one}/evaluations", {"json": {"design": "a,b,gbps\ngpu0,leaf,400"}}),
        (422, "POST", f"{one}/evaluations", {"json": {"design": {"kind": "genome", "tiers": []}}}),
        (422, "POST", f"{one}/extend", {"json": {"budget": 10**12}}),
        (422, "POST", "/v1/tokens", {"json": {"team": ""}}),
    ]:
        response = http(method, path, **options)
        assert response.status_code == status, (path, response.text)
        assert response.json()["error"]


def test_a_mistake_names_the_file_the_line_and_the_field(http):
    text = json.dumps(small(routing="sideways"), indent=1)
    line = next(n for n, content in enumerate(text.splitlines(), 1) if "sideways" in content)
    message = http("POST", "/v1/campaigns?filename=mine.yaml", content=text).json()["error"]
    assert re.match(rf"mine\.yaml\D+{line}\D.*routing", message)


def test_metrics_and_logs_parse_and_give_nothing_away(service, http, folder):
    token = service.client.create_token("secretive")
    name = http("POST", "/v1/campaigns", token.secret, json=small(evaluations=1)).json()["id"]
    http("GET", f"/v1/campaigns/{name}", token.secret)
    metrics = http("GET", "/metrics").text
    names = {family.name for family in text_string_to_metric_families(metrics)}
    assert {"fabricsearch_http_request_seconds", "fabricsearch_store_used_bytes"} <= names
    assert "# TYPE fabricsearch_results_saved_total counter" in http("GET", "/metrics").text
    assert "# TYPE fabricsearch_workers_connected gauge" in http("GET", "/metrics").text
    assert name not in metrics
    assert "secretive" not in metrics
    log = (folder / "service.log").read_text()
    assert any(line.get("team") == "secretive" for line in map(json.loads, log.splitlines()))
    on_disk = b"".join(file.read_bytes() for file in folder.iterdir())
    for secret in (token.secret, service.admin_token, service.worker_token):
        assert secret.encode() not in on_disk


def test_a_retried_submission_outlives_what_it_reused_but_not_its_own_campaign(service, http):
    def submit():
        once = {"Idempotency-Key": "retried"}
        path = f"/v1/campaigns?from={earlier.id}"
        return http("POST", path, headers=once, json=small(evaluations=1))

    earlier = service.client.submit(small(evaluations=1))
    made = submit().json()["id"]
    earlier.delete()
    assert submit().json()["id"] == made
    service.client.campaign(made).delete()
    refusal = submit()
    assert refusal.status_code == 409 and "has been deleted" in refusal.text


@pytest.mark.parametrize("agent", ["fabricsearch", "fabricsearch/0.6.1", "fabricsearch/99.0.0"])
def test_another_release_s_client_is_told_which_to_install(http, agent):
    answer = http("GET", "/v1/campaigns", headers={"User-Agent": agent})
    assert answer.status_code == 400 and f"Install {__version__}" in answer.json()["error"]
