"""Which server is best asked about a campaign. Any can answer, but only by following its log."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import chain, islice, zip_longest

from fabricsearch.service.server.ownership.plan import tie_break
from fabricsearch.service.wire.protocol import Routes

MIRRORS = 2
_CAMPAIGNS = 1024


class Homes:
    """Each choice is another server's URL, or None for this one.

    `servers` gives the newest routes, and the URLs of the live servers. Those that are `relieved`
    own nothing, and would otherwise seem to have time to spare.
    """

    def __init__(
        self,
        url: str,
        servers: Callable[[], tuple[Routes, Sequence[str]]],
        relieved: Callable[[], set[str]] = set,
    ) -> None:
        self._url, self._relieved = url, relieved
        self._servers = servers
        self._breeders: dict[str, str] = {}
        self._mirrors: dict[str, str] = {}

    def is_alive(self, url: str) -> bool:
        return url in self._servers()[1]

    def home_of(self, campaign: str) -> str | None:
        """Its breeder's server, which follows the log anyway, or its last, or else its mirror."""
        home = self._breeder_of(campaign) or self._breeders.get(campaign, "")
        if not self.is_alive(home):
            return self.mirror_of(campaign)
        _remember(self._breeders, campaign, home)
        return self._other(home)

    def mirror_of(self, campaign: str) -> str | None:
        """Where its fronts are read: away from all commits and breeders, if a server is spare."""
        return self._other(self._mirror_of(campaign))

    def stand_in_for(self, url: str, campaign: str) -> str | None:
        """A spare mirror to ask as well while that server is slow. It may be this one's URL."""
        _, _, spare = self._candidates()
        mirrors = [self._mirror_of(campaign), *_few_of(spare, campaign, MIRRORS)]
        return next((each for each in mirrors if each in spare and each != url), None)

    def _other(self, url: str) -> str | None:
        return None if url == self._url else url

    def _breeder_of(self, campaign: str) -> str | None:
        active = self._servers()[0].campaigns.get(campaign)
        return active.breeder.url if active and self.is_alive(active.breeder.url) else None

    def _candidates(self) -> tuple[set[str], set[str], set[str]]:
        """The servers that are not relieved, those with no partition, and those with no work."""
        routes, alive = self._servers()
        quick = set(alive) - self._relieved()
        uncommitted = quick - {owner.url for owner in routes.partitions}
        spare = uncommitted - {each.breeder.url for each in routes.campaigns.values()}
        return quick, uncommitted, spare

    def _mirror_of(self, campaign: str) -> str:
        """It stays for as long as it is as good as any, so readers do not meet a cold one."""
        quick, uncommitted, spare = self._candidates()
        breeder = self._breeder_of(campaign)
        best = spare or ({breeder} if breeder else uncommitted or quick or {self._url})
        if (mirror := self._mirrors.get(campaign, "")) not in best:
            few = _few_of(best, campaign, MIRRORS if spare else 1)
            mirror = self._url if self._url in few else few[tie_break(self._url)[0] % len(few)]
        _remember(self._mirrors, campaign, mirror)
        return mirror


def _few_of(urls: set[str], campaign: str, count: int) -> list[str]:
    """They are on different hosts if they can be, so that one slow node does not slow them all."""
    hosts: dict[str, list[str]] = defaultdict(list)
    for url in sorted(urls, key=lambda url: tie_break(url + campaign)):
        hosts[url.rpartition(":")[0]].append(url)
    in_turn = chain.from_iterable(zip_longest(*hosts.values()))
    return list(islice(filter(None, in_turn), count))


def _remember(urls: dict[str, str], campaign: str, url: str) -> None:
    urls[campaign] = url
    if len(urls) > _CAMPAIGNS:
        del urls[next(iter(urls))]
