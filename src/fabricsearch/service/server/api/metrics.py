"""Prometheus metrics and the access log. Neither says anything of a campaign's contents."""

import logging
import time
from collections.abc import Iterator
from http import HTTPStatus

import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler
from prometheus_client import CollectorRegistry, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fabricsearch.service.common.settings import Counters
from fabricsearch.service.server.api.call import GRANT
from fabricsearch.service.server.api.middleware import route_of
from fabricsearch.service.system.rationed_log import RationedLog
from fabricsearch.store.base import Usage

_PRESENT_VALUES = ("partitions_owned", "campaigns_owned", "workers_connected", "stolen_share")
_LONGEST_PATH = 200

_log = logging.getLogger(__name__)


class Metrics(Collector):
    """One server's metrics."""

    def __init__(self, counters: Counters) -> None:
        self._counters = counters
        self._usage: Usage | None = None
        self._backlog_s: float | None = None
        self._refusals: dict[str | None, RationedLog] = {}
        """By team, so that one's flood hides no other's lines."""
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)
        self._durations = Histogram(
            "fabricsearch_http_request_seconds",
            "Time taken to answer.",
            ["method", "route", "status"],
            registry=self._registry,
        )

    @web.middleware
    async def observe(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Time and log a request."""
        started_s = time.monotonic()
        response = await handler(request)
        taken_s, route = time.monotonic() - started_s, route_of(request)
        method = request.method if request.method in hdrs.METH_ALL else "other"
        self._durations.labels(method, route, response.status).observe(taken_s)
        team = request[GRANT].team if GRANT in request else None
        fields = {
            "method": method,
            "path": request.path[:_LONGEST_PATH],
            "status": response.status,
            "ms": round(taken_s * 1000, 1),
            "team": team,
            "peer": request.remote,
        }
        if response.status < HTTPStatus.BAD_REQUEST:
            level = logging.DEBUG if method in ("GET", "HEAD") else logging.INFO
            _log.log(level, "request", extra=fields)
        else:
            if team not in self._refusals:
                self._refusals[team] = RationedLog(_log, f"failed requests of {team or 'no team'}")
            self._refusals[team].info("request", extra=fields)
        return response

    def render(self, usage: Usage | None, backlog_s: float | None) -> bytes:
        """Prometheus's text format. Either figure is None if the store did not answer."""
        self._usage, self._backlog_s = usage, backlog_s
        return generate_latest(self._registry)

    def collect(self) -> Iterator[Metric]:
        """The figures that are read at each scrape."""
        for name, value in msgspec.structs.asdict(self._counters).items():
            family = GaugeMetricFamily if name in _PRESENT_VALUES else CounterMetricFamily
            yield family(f"fabricsearch_{name}", name.replace("_", " "), value)
        store = {"up": self._usage is not None, **(self._usage._asdict() if self._usage else {})}
        for name, value in store.items():
            yield GaugeMetricFamily(f"fabricsearch_store_{name}", name.replace("_", " "), value)
        if self._backlog_s is not None:
            meaning = "The whole cluster's work that is waiting or expected."
            yield GaugeMetricFamily("fabricsearch_backlog_core_seconds", meaning, self._backlog_s)
