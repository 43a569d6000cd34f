"""Which server is asked about a campaign."""

from fabricsearch.service.server.ownership.homes import MIRRORS, Homes
from fabricsearch.service.wire.protocol import Active, Owner, Routes


class Cluster:
    """The first two servers have the partitions."""

    def __init__(self, servers, name="s{}".format):
        self.alive = [*map(name, range(servers))]
        self.breeders = {}
        self._homes = {url: Homes(url, self._servers) for url in self.alive}

    def _servers(self):
        campaigns = {name: Active("t", {}, Owner(url, 1)) for name, url in self.breeders.items()}
        return Routes(1, self.alive, [Owner("s0", 1), Owner("s1", 1)], campaigns), self.alive

    def homes(self, campaign):
        return {self._homes[url].home_of(campaign) or url for url in self.alive}

    def mirrors(self, campaign):
        return {self._homes[url].mirror_of(campaign) or url for url in self.alive}


def test_mirrors_are_a_few_spare_servers_and_readers_do_not_move_when_campaigns_end():
    cluster = Cluster(20)
    cluster.breeders = {f"c{number}": f"s{number}" for number in range(2, 12)}
    mirrors = {campaign: cluster.mirrors(campaign) for campaign in cluster.breeders}
    for campaign, breeder in cluster.breeders.items():
        assert cluster.homes(campaign) == {breeder}
        assert len(mirrors[campaign]) <= MIRRORS
        assert mirrors[campaign] <= set(cluster.alive[12:])
    breeders, cluster.breeders = cluster.breeders, {}
    for campaign, breeder in breeders.items():
        assert cluster.mirrors(campaign) == mirrors[campaign]
        assert cluster.homes(campaign) == {breeder}
        cluster.alive.remove(breeder)
        assert cluster.homes(campaign) == mirrors[campaign]


def test_a_campaign_s_mirrors_are_on_different_nodes():
    cluster = Cluster(35, lambda number: f"https://node{number % 5}:{7400 + number // 5}")
    for campaign in map(str, range(50)):
        assert len({url.split(":")[1] for url in cluster.mirrors(campaign)}) == MIRRORS


def test_a_mirror_that_dies_or_begins_to_breed_is_left():
    cluster = Cluster(20)
    dead, busy = sorted(cluster.mirrors("c"))[0], sorted(cluster.mirrors("c"))[-1]
    cluster.alive.remove(dead)
    cluster.breeders["other"] = busy
    assert not cluster.mirrors("c") & {dead, busy, "s0", "s1"}


def test_with_no_spare_server_fronts_are_read_at_the_breeder_also_after_its_end():
    cluster = Cluster(4)
    cluster.breeders = {"c": "s2", "d": "s3"}
    assert cluster.mirrors("c") == {"s2"}
    del cluster.breeders["c"]
    assert cluster.mirrors("c") == cluster.homes("c") == {"s2"}


def test_only_a_campaign_s_mirrors_stand_in_and_never_for_themselves():
    cluster = Cluster(20)
    cluster.breeders = {"c": "s2"}
    mirrors = cluster.mirrors("c")
    for homes in cluster._homes.values():
        for slow in ("s2", *mirrors):
            assert homes.stand_in_for(slow, "c") in mirrors - {slow}
    cluster.alive = cluster.alive[:3]
    assert cluster._homes["s0"].stand_in_for("s2", "c") is None
