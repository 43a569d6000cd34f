"""HTTP to whichever server answers."""

import logging
import math
import os
import ssl
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

import httpx
import msgspec

from fabricsearch import __version__
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.inputs import note_input
from fabricsearch.cli.errors import ServiceError, Unreachable
from fabricsearch.prose.text import printable
from fabricsearch.service.common.hosts import THROUGH_PROXY, proxy_for
from fabricsearch.service.server.api.shapes import Error

CONNECT_TIMEOUT_S = 2
FIRST_SILENCE_S = 3
"""A read first waits only so long, if there are other servers. One at work speaks every second."""
_MAX_DOUBLINGS = 5
_PAUSE_S = 0.25
_TRY_AGAIN = (502, 503, 504)
_BAD_INPUT = (413, 422)
_FULL = 507
_QUIET_S = 3
_MOST_RENEWALS = 5
_UNFRAMED = "a proxy ends answers by closing, which could hide a cut; let it pass chunks on"
_TRUST_ADVICE = (
    "Set FABRICSEARCH_CA to the cluster's ca.pem, and name the servers as its client.env does."
)

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Request:
    """A request that is safe to repeat."""

    method: str
    path: str
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    body: bytes | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    timeout_s: float = 5
    """How long a server may stay silent. That doubles each time that it has."""
    was_there: bool = False
    """For a DELETE: what it names is known to have existed, so a repeat may find it gone."""
    waits_for_a_worker: bool = True
    """If not, it is given up once every server has said that it has none."""


class Broken(Exception):
    """One attempt failed, perhaps after it took effect. Another may work."""


class _Silent(Broken):
    """The server may only be slow, so its next try lasts longer."""


class _NoRoom(Broken):
    """The store is full, or only this server's disk. Each other server gets one try."""


class _NoWorker(Broken):
    """The server has no worker to do it."""


class _InUse(Broken):
    """Another campaign still needs this one. The service is well, so patience does not run out."""


@dataclass
class Retries:
    """One request's failures so far."""

    give_up_at_s: float
    warn_at_s: float
    patience_s: float
    server: str
    """That of its present attempt. Other threads' requests may be at others."""
    count: int = 0
    silences: Counter[str] = field(default_factory=Counter)
    renewals: int = 0
    reasons: dict[str, str] = field(default_factory=dict)
    no_room: str | None = None


class Transport:
    """Stays with one server until it fails, and then tries each in turn."""

    def __init__(
        self, servers: Sequence[str], token: str, ca: str | None, patience_s: float
    ) -> None:
        self._servers = list(dict.fromkeys(map(_checked_url, servers)))
        self._token = token
        self._current = self._servers[0]
        self._patience_s = patience_s
        uses_tls = any(server.startswith("https") for server in self._servers)
        # Loading the system's authorities is slow, so plain HTTP gets a context with none.
        self._tls = _trust(ca) if uses_tls else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._proxies = {url: proxy for url in self._servers if (proxy := proxy_for(url))}
        self._clients = {os.getpid(): self._connect()}

    def _connect(self) -> httpx.Client:
        return httpx.Client(
            headers={
                "Authorization": f"Bearer {self._token}",
                "User-Agent": f"fabricsearch/{__version__}",
                "Prefer": "processing",  # A server that is at work then says so every second.
            },
            verify=self._tls,
            trust_env=False,
            mounts={
                url: httpx.HTTPTransport(self._tls, proxy=proxy)
                for url, proxy in self._proxies.items()
            },
        )

    @property
    def _http(self) -> httpx.Client:
        """Processes that shared a connection would read each other's answers."""
        if not (http := self._clients.get(pid := os.getpid())):
            self._clients = {pid: (http := self._connect())}
        return http

    def others(self, server: str) -> list[str]:
        """The other servers, in turn."""
        at = self._servers.index(server)
        return self._servers[at + 1 :] + self._servers[:at]

    def retries(self, patience_s: float | None = None, server: str = "") -> Retries:
        """A fresh allowance of time for failures, perhaps of an attempt that is under way."""
        now_s, patience_s = time.monotonic(), patience_s or self._patience_s
        return Retries(now_s + patience_s, now_s + _QUIET_S, patience_s, server or self._current)

    def send(self, request: Request, patience_s: float | None = None) -> bytes:
        """The body of the answer, from whichever server gives one."""
        retries, with_no_worker = self.retries(patience_s), set()
        first = request
        if request.method == "GET" and self._servers[1:]:
            first = replace(request, timeout_s=min(request.timeout_s, FIRST_SILENCE_S))
        while True:
            silent_at_s = time.monotonic() + 2 * self._timeout_s(request, retries)
            try:
                return b"".join(self.attempt(request if retries.count else first, retries))
            except Broken as error:
                if isinstance(error, _NoWorker) and not request.waits_for_a_worker:
                    with_no_worker.add(retries.server)
                    if with_no_worker.issuperset(self._servers):
                        raise Unreachable(str(error)) from None
                if time.monotonic() > silent_at_s and retries.renewals < _MOST_RENEWALS:
                    retries.renewals += 1  # The server was at work, which was no failure.
                    retries.give_up_at_s = time.monotonic() + retries.patience_s
                self.fail_over(retries, error)
            except ServiceError as error:
                if request.was_there and error.status == 404 and retries.count:
                    return b""  # An earlier attempt got through.
                raise

    def attempt(self, request: Request, retries: Retries) -> Iterator[bytes]:
        """The body from the request's present server, as it arrives."""
        timeout_s = self._timeout_s(request, retries)
        try:
            with self._http.stream(
                request.method,
                retries.server + request.path,
                params={name: v for name, v in request.query.items() if v is not None},
                content=request.body,
                headers=request.headers,
                timeout=httpx.Timeout(timeout_s, connect=CONNECT_TIMEOUT_S),
            ) as response:
                if not response.is_success:
                    raise _refusal(response)
                if response.headers.get("Content-Type", "").startswith("text/html"):
                    raise Broken("a web page answered, such as a proxy's, and not the service")
                self._current = retries.server
                yield from response.iter_bytes()
                if request.method == "GET" and not _shows_its_end(response):
                    raise Broken(_UNFRAMED)
        except httpx.ReadTimeout:
            raise _Silent(f"no answer yet after {timeout_s:.3g} s") from None
        except (httpx.TransportError, httpx.DecodingError) as error:
            if retries.server in self._proxies:  # A tunnel whose handshake fails stays in its pool.
                self._clients = {}
            raise Broken(str(error) or type(error).__name__) from None

    def fail_over(self, retries: Retries, error: Broken) -> None:
        """Move to the next server. Give up only once all have been tried twice and time is up.

        Twice, because this process may itself have been paused during the first attempt.
        """
        if not retries.count:  # Until now the server may have been at work, however long.
            retries.give_up_at_s = time.monotonic() + retries.patience_s
        server = retries.server
        retries.reasons[server] = str(error) + THROUGH_PROXY * (server in self._proxies)
        retries.count += 1
        retries.silences[server] += isinstance(error, _Silent)
        retries.server = next(iter(self.others(server)), server)
        if self._current == server:
            self._current = retries.server
        if isinstance(error, _NoRoom):
            retries.no_room = str(error)
        if isinstance(error, _InUse):
            retries.give_up_at_s = max(retries.give_up_at_s, time.monotonic() + self._patience_s)
        spent = retries.count >= 2 * len(self._servers) and time.monotonic() > retries.give_up_at_s
        if retries.count % len(self._servers) and not spent:
            return
        if retries.no_room:
            raise ServiceError(retries.no_room, _FULL)
        untrusted = all("CERTIFICATE_VERIFY_FAILED" in text for text in retries.reasons.values())
        if untrusted or spent:
            lines = [f"{server}: {reason}" for server, reason in retries.reasons.items()]
            advice = [_TRUST_ADVICE] if untrusted else []
            raise Unreachable("\n".join(["No server would answer.", *lines, *advice]))
        if time.monotonic() > retries.warn_at_s:
            retries.warn_at_s = math.inf
            _log.warning("Still trying: %s", printable(str(error)))
        time.sleep(_PAUSE_S)

    def is_like(self, other: "Transport") -> bool:
        """Whether both reach the same servers with the same token."""
        return (self._servers, self._http.headers) == (other._servers, other._http.headers)

    def close(self) -> None:
        """Close the connections."""
        self._http.close()

    def _timeout_s(self, request: Request, retries: Retries) -> float:
        """Once each server has had two tries, the patience that is left limits the doubling."""
        doubled_s = request.timeout_s * (1 << min(retries.silences[retries.server], _MAX_DOUBLINGS))
        if retries.count < 2 * len(self._servers):
            return doubled_s
        return min(doubled_s, max(request.timeout_s, retries.give_up_at_s - time.monotonic()))


def _shows_its_end(response: httpx.Response) -> bool:
    headers = response.headers
    is_a_frame = headers.get("Content-Encoding") == "zstd" and response.num_bytes_downloaded > 0
    return is_a_frame or "Content-Length" in headers or "Transfer-Encoding" in headers


def _refusal(response: httpx.Response) -> Exception:
    try:
        error = msgspec.json.decode(response.read(), type=Error)
    except msgspec.DecodeError:
        error = Error(f"HTTP {response.status_code} {response.reason_phrase} from {response.url}")
    message = error.error
    if response.status_code in _TRY_AGAIN:
        return (_InUse if error.in_use else _NoWorker if error.no_worker else Broken)(message)
    if response.status_code == _FULL:
        return _NoRoom(message)
    if response.status_code in _BAD_INPUT:
        return InputError(*message.splitlines())
    return ServiceError(message, response.status_code)


def _checked_url(server: str) -> str:
    try:
        url = httpx.URL(server.strip())
        has_host = url.host and url.raw_host.decode().encode("idna")  # As a look-up will.
    except (httpx.InvalidURL, UnicodeError):
        url, has_host = httpx.URL(), b""
    if url.scheme not in ("http", "https") or not has_host:
        raise InputError(f"{server!r} is not a server's URL, such as https://host:7400.")
    return str(url.copy_with(query=None, fragment=None)).rstrip("/")  # A page's address has them.


def _trust(ca: str | None) -> ssl.SSLContext:
    if ca:
        note_input(Path(ca))
    try:
        return ssl.create_default_context(cafile=ca)
    except OSError as error:
        raise InputError(f"{ca}: cannot be read as a certificate: {error.strerror}") from None
