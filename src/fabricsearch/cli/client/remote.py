"""A typed client of the HTTP API."""

import contextlib
import logging
import math
import os
import secrets
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from http import HTTPStatus
from itertools import product, starmap
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeVar, cast
from urllib.parse import quote

import msgspec

from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.client.source import OWN_QUESTION, Asked, Source, Tell
from fabricsearch.cli.client.transport import Broken, Request, Transport
from fabricsearch.cli.client.uploads import future_file, plain, with_configs
from fabricsearch.cli.errors import Failure, ServiceError, Unreachable
from fabricsearch.decision.claims import Claim
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.decision.records import FUTURE_MARK, Front, Proposal, Standing, Status
from fabricsearch.fabric.design import Design
from fabricsearch.service.log.token_records import Role, Token
from fabricsearch.service.server.api.shapes import (
    MAX_FUTURES,
    MAX_PROPOSAL_NAME,
    Evaluated,
    Futures,
    NewToken,
    Streamed,
)
from fabricsearch.service.server.api.tokens import Grant
from fabricsearch.service.server.reader.prefix import prefix_named
from fabricsearch.simulate.explanation import Outage, WorstPairs
from fabricsearch.simulate.result import SCREENS, Result, ScoredStage, Selection, Stage

if TYPE_CHECKING:
    from fabricsearch.campaign.model import Campaign
    from fabricsearch.importing.files import Upload
    from fabricsearch.report.diff import Diff
    from fabricsearch.report.dossier import Dossier
    from fabricsearch.report.overview import Overview

_log = logging.getLogger(__name__)
_POLL_S = 0.25
_SLOW_TIMEOUT_S = 20
_CLOSED_S = 900
_REVOKING_S = 10
_RESULT, _STREAMED = msgspec.json.Decoder(Result), msgspec.json.Decoder(Streamed)
_WHAT_IF: msgspec.json.Decoder[WhatIf | None] = msgspec.json.Decoder(WhatIf | None)
T = TypeVar("T")
Settling = TypeVar("Settling", Standing, WhatIf)
_encode, _decode = msgspec.json.encode, msgspec.json.decode
_SIMULATING_S = 30


class Client:
    """A connection to a cluster, which fails over between its servers.

    Arguments default to FABRICSEARCH_SERVERS, FABRICSEARCH_TOKEN and FABRICSEARCH_CA. A call raises
    InputError for a mistake, ServiceError for a refusal, and Unreachable after `patience_s`.
    """

    def __init__(
        self,
        servers: str | Sequence[str] | None = None,
        token: str | None = None,
        ca: str | Path | None = None,
        patience_s: float = 20,
    ) -> None:
        servers = servers or _setting("FABRICSEARCH_SERVERS", "the servers' URLs, with commas")
        if isinstance(servers, str):
            servers = servers.replace(",", " ").split() or [servers]
        token = (token or _setting("FABRICSEARCH_TOKEN", "your team's token")).strip()
        if not (token and token.isascii() and token.isprintable()):
            raise InputError("The token has characters that no token has. Copy it again.")
        ca = ca or os.environ.get("FABRICSEARCH_CA")
        self._transport = Transport(servers, token, str(ca) if ca else None, patience_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._transport.close()

    def submit(
        self,
        file: str | Path | Mapping[str, Any],
        *,
        reuse: str | None = None,
        idempotency_key: str | None = None,
    ) -> "Remote":
        """Start a campaign from its file's path or contents, reusing an earlier one's scores."""
        from fabricsearch.campaign.load import read_campaign

        query = {"from": reuse}
        if isinstance(file, Mapping):
            body = with_configs(campaign_json(plain(file)), Path("campaign"))
        else:
            body = with_configs(read_campaign(Path(file)), Path(file))
            query["filename"] = str(file).encode(errors="replace").decode()
        request = Request("POST", "/v1/campaigns", query, body, _once(idempotency_key))
        if reuse:  # From an older simulator's campaign, users' own wirings are checked first.
            request = replace(request, timeout_s=_SLOW_TIMEOUT_S)
        answer = self._transport.send(request)
        status = _decode(answer, type=Status)
        return Remote(self._transport, status.id, status)

    def campaign(self, campaign_id: str) -> "Remote":
        """A campaign that was submitted earlier."""
        return Remote(self._transport, campaign_id)

    def campaigns(self, futures: bool = False) -> list[Status]:
        """The status of each of the team's campaigns, and perhaps of their futures and copies."""
        return _listed(self._transport, futures)

    def whoami(self) -> Grant:
        """The token's team and role."""
        return _decode(self._transport.send(Request("GET", "/v1/whoami")), type=Grant)

    def metrics(self) -> dict[str, float]:
        """One server's unlabelled metrics, by name. Needs an admin's or a monitor's token."""
        from prometheus_client.parser import text_string_to_metric_families

        text = self._transport.send(Request("GET", "/metrics")).decode()
        samples = (s for family in text_string_to_metric_families(text) for s in family.samples)
        return {sample.name: sample.value for sample in samples if not sample.labels}

    def create_token(
        self,
        team: str | None = None,
        role: Role | None = None,
        note: str = "",
        only_teams: Iterable[str] = (),
    ) -> Token:
        """A new token, with its secret. A team manages only its own viewers', here and below."""
        wanted = NewToken(team, role, note, tuple(only_teams))
        request = Request("POST", "/v1/tokens", {}, _encode(wanted), _once())
        return _decode(self._transport.send(request), type=Token)

    def tokens(self) -> list[Token]:
        """The tokens that are valid, without their secrets."""
        return _decode(self._transport.send(Request("GET", "/v1/tokens")), type=list[Token])

    def revoke_token(self, token_id: str) -> None:
        """Revoke a token by its id."""
        path = f"/v1/tokens/{_segment(token_id)}"
        is_listed = any(token.id == token_id for token in self.tokens())
        self._transport.send(Request("DELETE", path, timeout_s=_REVOKING_S, was_there=is_listed))


class Remote(Source):
    """A campaign on a service."""

    def __init__(
        self, transport: Transport, campaign_id: str, submitted: Status | None = None
    ) -> None:
        self.id = campaign_id
        self.submitted = submitted
        """The status with which `submit` was answered."""
        self._transport = transport
        self._path = f"/v1/campaigns/{_segment(campaign_id)}"
        self._fronts: dict[Stage, Front] = {}

    def input(self) -> "Campaign":
        from fabricsearch.campaign.model import Campaign

        return Campaign.model_validate_json(self._get("/campaign"))

    def status(self) -> Status:
        return _decode(self._get(""), type=Status)

    def front(self, stage: Stage = "fine", upto: int | str | None = None) -> Front:
        """The current front is kept, and a later call fetches only its new members."""
        if upto is not None:
            return _decode(
                self._get("/front", stage=stage, upto=prefix_named(upto).cursor), type=Front
            )
        held = self._fronts.get(stage)
        cursor = held.cursor if held else None
        front = _decode(self._get("/front", stage=stage, after=cursor), type=Front)
        if held and front.after:
            from fabricsearch.search.front import front_of

            members = front_of([*held.members, *front.members]) if front.members else held.members
            front = msgspec.structs.replace(front, after=0, members=members)
        self._fronts[stage] = front
        return msgspec.structs.replace(front, members=list(front.members))

    def marked(self, stage: Stage = "fine") -> list[Result]:
        return _decode(self._get("/marked", stage=stage), type=list[Result])

    def segments(self) -> list[tuple[int, str]]:
        return _decode(self._get("/segments"), type=list[tuple[int, str]])

    def verdicts(self) -> list[Result]:
        return _decode(self._get("/verdicts"), type=list[Result])

    def orders(self) -> list[Result]:
        return _decode(self._get("/orders"), type=list[Result])

    def saved_order(self, key: str) -> Result | None:
        return self._saved("order", key)

    def save_order(self, key: str) -> Result | None:
        """A worker solves it, unless none is there or the campaign takes no more results."""
        path = f"{self._path}/results/{_segment(key)}/order"
        with contextlib.suppress(ServiceError, Unreachable):
            request = Request("POST", path, timeout_s=_SLOW_TIMEOUT_S, waits_for_a_worker=False)
            return _RESULT.decode(self._transport.send(request))
        return None

    def contenders(self, stage: Stage = "fine") -> list[Result]:
        return _decode(self._get("/contenders", stage=stage), type=list[Result])

    def first_results(self, keys: Collection[str]) -> list[Result]:
        """An archived campaign keeps those of users' own wirings."""
        return [*filter(None, starmap(self._saved, product(SCREENS, sorted(keys))))]

    def proposals(self) -> list[Proposal]:
        return _decode(self._get("/proposals"), type=list[Proposal])

    def cable_list(self, sha256: str) -> str:
        return self._get(f"/cables/{_segment(sha256)}").decode()

    def stream(
        self, stage: Selection = None, after: int | str = 0
    ) -> Iterator[tuple[list[Result], str]]:
        """A broken one resumes on another server, which refuses if its log has other results."""
        prefix_named(after)
        retries = self._transport.retries()
        while True:
            request = Request("GET", f"{self._path}/results", {"stage": stage, "after": after})
            try:
                for together, cursor in _whole_positions(self._transport.attempt(request, retries)):
                    yield together, cursor
                    after, retries = cursor, self._transport.retries(server=retries.server)
                return
            except Broken as error:
                self._transport.fail_over(retries, error)

    def standing(self, question: Question = OWN_QUESTION) -> Standing:
        request = Request("GET", f"{self._path}/question", question.typed())
        return _decode(self._transport.send(request), type=Standing)

    def settle(self, question: Question = OWN_QUESTION, tell: Tell = lambda _: None) -> Standing:
        """Have the service score what a question's pick still needs.

        If its server is lost or cannot score, another carries on from what was saved.
        """
        request = Request("POST", f"{self._path}/question", question.typed())
        try:
            return self._until_settled(request, Standing, tell, lambda last: bool(last.left))
        except ServiceError as error:
            if error.status != HTTPStatus.FORBIDDEN:
                raise
            standing = self.standing(question)
            problem = None if standing.settled else "this token only reads"
            return msgspec.structs.replace(standing, problem=standing.problem or problem)

    def _capped_copy(self, name: str) -> "Remote":
        return Remote(self._transport, name)

    def futures(self) -> "list[Remote]":
        names = (status.id for status in _listed(self._transport, futures=True))
        return [Remote(self._transport, n) for n in names if n.startswith(self.id + FUTURE_MARK)]

    def has(self, result: Result) -> bool:
        saved = self._saved(result.stage, result.key)
        return saved is not None and saved.position == result.position

    def last_whatif(self) -> WhatIf | None:
        return _WHAT_IF.decode(self._get("/whatif"))

    def _try_futures(self, asked: Asked) -> WhatIf:
        """If its server is lost or cannot score, another carries on from what was saved."""
        files, question, evaluations, tell = asked
        if len(files) > MAX_FUTURES:
            raise InputError(f"Give at most {MAX_FUTURES} futures at once.")
        body = _encode(Futures([future_file(each, self.input) for each in files], evaluations))
        request = Request(
            "POST", f"{self._path}/whatif", question.typed(), body, {}, _SLOW_TIMEOUT_S
        )
        return self._until_settled(request, WhatIf, tell, lambda last: not last.stopped)

    def diff_in(self, other: Source, question: Question, both: "Sequence[Overview]") -> "Diff":
        """A server does the scoring if it has both campaigns."""
        from fabricsearch.report.diff import Diff

        if isinstance(other, Remote) and other._transport.is_like(self._transport):
            return self._worked_out("/diff", Diff, question.typed() | {"other": other.id})
        return super().diff_in(other, question, both)

    def wait(
        self, progress: Callable[[Status], object] = lambda _: None, patience_s: float = math.inf
    ) -> Status:
        """The final status. By default this outlasts any outage, as the campaign does."""
        while True:
            answer = self._transport.send(Request("GET", self._path), patience_s)
            status = _decode(answer, type=Status)
            progress(status)
            if not status.active:
                return status
            time.sleep(_POLL_S)

    def score(
        self,
        design: "Design | Upload | str | Path",
        stage: Stage = "screen",
        patience_s: float | None = None,
        name: str | None = None,
        offer: str = "",
    ) -> Result:
        """The stored result of a design, a textbook name or a file. A new one is scored first.

        Reports show it by `name`, which for a cable list in a file defaults to the file's.
        What had to be inferred from a vendor's file is logged. An `offer` overrules the
        design's own. If offers compete, a file or a textbook name needs one.
        """
        self.status()  # Find a live server before trusting it for long.
        value: object = design
        if isinstance(design, Path):
            from fabricsearch.importing.resolve import design_argument

            value = design_argument(str(design.absolute()))
            name = name or default_name(design)
        if offer:
            value = _under_offer(_decode(_encode(value)), offer, self.input())
        body = _encode({"design": value, "stage": stage} | ({"name": name} if name else {}))
        request = Request("POST", f"{self._path}/evaluations", {}, body, _once(), _SLOW_TIMEOUT_S)
        answer = self._transport.send(request, patience_s)
        if isinstance(design, Path):
            for line in _decode(answer, type=Evaluated).inferred:
                _log.warning("%s: %s", design.name, line)
        return _RESULT.decode(answer)

    def extend(self, budget: int) -> Status:
        """Raise the total of evaluations to `budget`, and search on."""
        return self._post("/extend", budget=budget)

    def extend_by(self, evaluations: int) -> Status:
        """Add so many to the budget as it then stands, and search on."""
        return self._post("/extend", by=evaluations)

    def cancel(self) -> Status:
        """Stop the search, and those of its futures. What is saved stays."""
        return self._post("/cancel")

    def archive(self, file: str | Path) -> Status:
        """Move its results and its futures' into a new zip file, which `Saved` reads.

        The inputs, the fronts and the orders stay.
        """
        from fabricsearch.cli.client.archive import check_proposals, write_archive

        def close(for_s: int) -> None:
            for each in family:
                each._post("/close", for_s=for_s)

        family = [self, *self.futures()]
        try:
            close(_CLOSED_S)
            copied = write_archive(self, Path(file))
            close(_CLOSED_S)  # A long download outlasts the first.
            check_proposals(self, Path(file))
            archived = [
                Remote(self._transport, name)._post("/archive", upto=cursor, results=results)
                for name, (cursor, results) in copied.items()
            ]
            return archived[0]
        except BaseException as error:
            if not isinstance(error, Unreachable):
                with contextlib.suppress(Failure):  # They open by themselves later.
                    close(0)
            raise

    def delete(self) -> None:
        """Delete the campaign and all that it has saved."""
        try:
            was_there = bool(self._get(""))
        except ServiceError as error:  # One that is damaged can still be deleted.
            was_there = error.status != HTTPStatus.NOT_FOUND
        self._transport.send(Request("DELETE", self._path, was_there=was_there))

    def _until_settled(
        self,
        request: Request,
        kind: type[Settling],
        tell: Callable[[Settling], object],
        has_work_left: Callable[[Settling], bool],
    ) -> Settling:
        """The last line of a request's progress, from the first server that can settle it."""
        retries = self._transport.retries()

        def attempt() -> Settling:
            nonlocal retries
            for line in _lines(self._transport.attempt(request, retries)):
                tell(last := _decode(line, type=kind))
                if last.settled or last.problem:
                    return last
                if last.scored:
                    retries = self._transport.retries(server=retries.server)
            raise Broken("the answer ended before the question was settled")

        def at_that_server() -> Settling | None:
            """It has two tries, and two more after any progress."""
            while retries.count < 2:
                with contextlib.suppress(Broken):
                    return attempt()
                retries.count += 1
            return None

        while True:
            try:
                last = attempt()
                for server in self._transport.others(retries.server):
                    if last.problem and has_work_left(last):
                        retries = self._transport.retries(server=server)
                        last = at_that_server() or last
                return last
            except Broken as error:
                self._transport.fail_over(retries, error)

    def _weigh_claims(self, overview: "Overview", filters: Filters) -> list[Claim]:
        """A server does it, unless the overview is of screen scores."""
        if overview.front.stage != "fine":
            return super()._weigh_claims(overview, filters)
        return self._worked_out(
            "/claims", list[Claim], Question(overview.gpu_price, filters).typed()
        )

    def _explain(self, result: Result, stress: bool) -> "Dossier":
        from fabricsearch.report.dossier import Dossier

        return self._worked_out(
            f"/results/{result.key}/explanation", Dossier, {"stress": int(stress)}
        )

    def _worked_out(self, path: str, kind: type[T], query: Mapping[str, str | int]) -> T:
        """A read for which a server simulates."""
        request = Request("GET", self._path + path, query, timeout_s=_SLOW_TIMEOUT_S)
        return _decode(self._transport.send(request), type=kind)

    def _saved(self, stage: Stage, key: str) -> Result | None:
        try:
            return _RESULT.decode(self._get(f"/results/{_segment(key)}", stage=stage))
        except ServiceError as error:
            if error.status not in (HTTPStatus.NOT_FOUND, HTTPStatus.CONFLICT):
                raise
        return None

    def _outage(self, items: Sequence[str], wiring: Result | str, stage: ScoredStage) -> Outage:
        """The service works it out, so this machine needs no kernels."""
        listed = ",".join(items)
        return _decode(self._about(wiring, "outage", down=listed, stage=stage), type=Outage)

    def worst_pairs(self, wiring: Result | str = "recommended") -> WorstPairs:
        return _decode(self._about(wiring, "worst-pairs"), type=WorstPairs)

    def _about(self, wiring: Result | str, what: str, **query: str) -> bytes:
        key = (self.named(wiring) if isinstance(wiring, str) else wiring).key
        path = f"{cast(Remote, self.holder_of(wiring))._path}/results/{key}/{what}"
        return self._transport.send(Request("GET", path, query, timeout_s=_SIMULATING_S))

    def _get(self, path: str, **query: str | int | None) -> bytes:
        return self._transport.send(Request("GET", self._path + path, query))

    def _post(self, path: str, **body: int | str) -> Status:
        request = Request("POST", self._path + path, {}, _encode(plain(body)), _once())
        return _decode(self._transport.send(request), type=Status)


def _listed(transport: Transport, futures: bool) -> list[Status]:
    request = Request("GET", "/v1/campaigns", {"futures": "true" if futures else None})
    return _decode(transport.send(request), type=list[Status])


def default_name(file: Path) -> str | None:
    """What a design in a file is called. One in JSON is a saved result, known by its key."""
    if file.suffix.lower() == ".json":
        return None
    return file.name.encode(errors="replace").decode()[:MAX_PROPOSAL_NAME]


def _lines(chunks: Iterable[bytes]) -> Iterator[bytes]:
    rest = b""
    for chunk in chunks:
        *lines, rest = (rest + chunk).split(b"\n")
        yield from lines


def _whole_positions(chunks: Iterable[bytes]) -> Iterator[tuple[list[Result], str]]:
    """The results of each position and their cursor, once the stream has no more of them."""
    together: list[Result] = []
    rest, cursor = b"", ""
    for chunk in chunks:
        lines, _, rest = (rest + chunk).rpartition(b"\n")
        for line in lines.splitlines():
            result = _RESULT.decode(line)
            if together and result.position != together[0].position:
                yield together, cursor
                together = []
            if not together:
                cursor = _cursor_in(line)
            together.append(result)
    if rest:
        raise Broken("the results ended in the middle of a line")
    if together:
        yield together, cursor


def _cursor_in(line: bytes) -> str:
    try:
        return _STREAMED.decode(line).cursor
    except msgspec.ValidationError:
        raise Failure("The service runs an older release than this client. Upgrade it.") from None


def _under_offer(design: object, offer: str, campaign: "Campaign") -> object:
    """Any JSON value that an evaluation takes, with its offer replaced."""
    from fabricsearch.importing.resolve import split_offer

    if not (offer := campaign.offer_named(offer)):
        return design
    if isinstance(design, dict):
        design = design.get("design", design)
    if isinstance(design, str) and "\n" not in design.strip():
        return f"{split_offer(design, campaign)[0]}@{offer}"
    if isinstance(design, str):
        design = {"kind": "cables", "csv": design}
    return design | {"offer": offer} if isinstance(design, dict) else design


def _once(key: str | None = None) -> dict[str, str]:
    text = (key or secrets.token_hex(16)).strip()
    if not (text and text.isascii() and text.isprintable()):
        raise InputError(f"idempotency_key: {key!r} is not a line of ASCII text.")
    return {"Idempotency-Key": text}


def _segment(text: str) -> str:
    if not text.strip("."):
        raise InputError(f"{text!r} is not an id.")
    return quote(text, safe="", errors="replace")


def _setting(name: str, meaning: str) -> str:
    if value := os.environ.get(name):
        return value
    raise InputError(f"Set {name} to {meaning}. A cluster's client.env sets them all.")
