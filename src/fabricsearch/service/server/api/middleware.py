"""Errors as JSON, whatever the request."""

from http import HTTPStatus

from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from fabricsearch import __version__
from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.errors import (
    Conflict,
    Damaged,
    InUse,
    NotFound,
    NoWorker,
    Revoked,
    shortened,
)
from fabricsearch.service.server.api.call import reply
from fabricsearch.service.server.api.patience import has_left
from fabricsearch.service.server.api.shapes import Error
from fabricsearch.service.server.reader.prefix import BarePosition
from fabricsearch.service.system.rationed_log import RationedLog
from fabricsearch.store.base import StoreFull, Unavailable

_STATUSES = {
    BarePosition: 400,
    InputError: 422,
    Revoked: 401,
    NotFound: 404,
    Conflict: 409,
    StoreFull: 507,
    Unavailable: 503,
    Damaged: 500,
}
_CALLER_LEFT = 499
"""Only the log and the metrics see it."""
_KEPT_HEADERS = (hdrs.ALLOW, hdrs.WWW_AUTHENTICATE)
ERRORS = web.AppKey("errors", RationedLog)


def route_of(request: web.BaseRequest) -> str:
    """The pattern that the request matched, such as /v1/campaigns/{id}, or `unknown`."""
    resource = request.match_info.route.resource if isinstance(request, web.Request) else None
    return resource.canonical if resource else "unknown"


@web.middleware
async def json_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Answer every failure with {"error": ...}."""
    try:
        return await handler(request)
    except (web.HTTPSuccessful, web.HTTPRedirection):
        raise
    except Exception as error:
        response = _failure(request, error)
        _drop_frames(error)
        return response


@web.middleware
async def same_release(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Refuse the command and Python client of another release, which would misread the answers."""
    product, _, release = request.headers.get(hdrs.USER_AGENT, "").partition("/")
    if product == "fabricsearch" and release.split(".")[:2] != __version__.split(".")[:2]:
        raise web.HTTPBadRequest(
            text=f"This service runs fabricsearch {__version__}, and this client is of"
            f" {ascii(release[:20])[1:-1] or '0.6.0 or earlier'}."
            f" Install {__version__}, and try again."
        )
    return await handler(request)


class Connection(web.RequestHandler):
    """For what aiohttp refuses before any middleware runs."""

    __slots__ = ()

    def log_access(self, *_: object, **__: object) -> None:
        """The metrics' middleware does."""

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """The parser's message quotes the request, so it is not logged."""
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        fields = {"kind": type(exc).__name__, "peer": request.remote}
        self.logger.info("malformed request", extra=fields)
        response = _refusal(f"This is not valid HTTP: {message}", status)
        response.force_close()
        return response

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        """An `Expect` that is not known gets JSON too."""
        if isinstance(resp, web.Response) and resp.status == HTTPStatus.EXPECTATION_FAILED:
            resp = _refusal(resp.text or resp.reason, resp.status)
        return await super().finish_response(request, resp, start_time)


def _drop_frames(error: BaseException | None) -> None:
    """They hold the request's data, and often the error too.

    Only the collector would free that cycle, and it runs by the number of objects, not their size.
    """
    if error is not None and error.__traceback__:
        error.__traceback__ = None
        _drop_frames(error.__cause__)
        _drop_frames(error.__context__)


def _refusal(message: str, status: int, cause: Exception | None = None) -> web.Response:
    flags = isinstance(cause, InUse), isinstance(cause, NoWorker)
    return reply(Error(shortened(message), *flags), status)


def _failure(request: web.Request, error: Exception) -> web.Response:
    if isinstance(error, web.HTTPError):
        response = _refusal(error.text or error.reason, error.status)
        response.headers.update({h: error.headers[h] for h in _KEPT_HEADERS if h in error.headers})
        return response
    status = next((code for kind, code in _STATUSES.items() if isinstance(error, kind)), None)
    if isinstance(error, ConnectionError) and has_left(request):
        return web.Response(status=_CALLER_LEFT)
    if status in (None, 500):
        request.app[ERRORS].error("request failed", exc_info=error, extra={"path": request.path})
    if request.writer.output_size and request.transport:
        request.transport.abort()  # The answer has begun. Without its last chunk, it can't pass.
    if status is None:
        return _refusal("The server failed. Its log says why.", 500)
    response = _refusal(str(error) or type(error).__name__, status, error)
    if status == 401:
        response.headers[hdrs.WWW_AUTHENTICATE] = "Bearer"
    if status == 503:
        response.headers[hdrs.RETRY_AFTER] = "1"
    return response
