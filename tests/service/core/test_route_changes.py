"""Routes that are sent as changes arrive whole."""

from random import Random

import msgspec

from fabricsearch.service.wire.protocol import Active, Echo, Owner, Routes
from fabricsearch.service.wire.route_changes import FrameDecoder, RouteEncoder


def random_routes(random, revision):
    def owner():
        return Owner(random.choice(["", "a", "a", "b"]), random.choice([1, 1, 2]))

    names = [name for name in "uvwxyz" if random.random() < 0.7]
    campaigns = {name: Active("team", {"screen": "s"}, owner()) for name in names}
    servers = ["a", "b"][: random.randint(0, 2)]
    return Routes(revision, servers, [owner()], campaigns, random.choice([0, 0.025]))


def frame_of(*messages):
    return msgspec.json.encode({"cluster": "c", "messages": messages})


def test_connections_that_each_miss_some_routes_get_the_others_whole():
    random, encoder = Random(0), RouteEncoder()
    last = {FrameDecoder(): None for _ in range(8)}
    for revision in range(300):
        routes = random_routes(random, revision)
        for decoder in random.sample(list(last), 3):
            frame = decoder.decode(frame_of(Echo(1), encoder.step(last[decoder], routes)))
            assert frame.messages == [Echo(1), routes]
            last[decoder] = routes


def test_a_step_is_encoded_once_and_does_not_grow_with_the_campaigns():
    active = Active("team", {"screen": "s"}, Owner("a", 1))
    before = Routes(1, ["a"], [Owner("a", 1)], {str(n): active for n in range(200)})
    after = Routes(2, ["a"], [Owner("a", 1)], before.campaigns | {"new": active})
    encoder = RouteEncoder()
    assert encoder.step(before, after) is encoder.step(before, after)
    assert len(encoder.step(before, after)) < 200 < len(encoder.step(None, after)) / 50
