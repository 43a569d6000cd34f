from collections import Counter
from random import Random

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.search.archive import Archive
from fabricsearch.search.dice import Dice
from fabricsearch.search.niches import Niche, Parent, niche_of
from fabricsearch.search.tuning import TUNED


def clos(uplinks, stride=1, links=0):
    dimensions = (Dimension("ring", 400, 8, links=links),) * bool(links)
    return Genome((Attached(400, 32, 1, stride, 1, dimensions), Upper(0, 400, uplinks, 4)))


def test_a_few_side_links_make_no_niche_but_many_do():
    assert niche_of(clos(32)) == niche_of(clos(20, links=1)) != niche_of(clos(20, links=8))
    assert niche_of(clos(32)) != niche_of(clos(32, stride=8))


def test_no_member_of_a_niche_matches_another_within_the_grain():
    random, niche = Random(1), Niche()
    for _ in range(3000):
        cost, time = 10 * random.random(), 10 * random.random()
        niche.admit(
            Parent(clos(1), (cost, time, random.random() - cost - time), 0, (1, 1, 0)), grain=0.5
        )
    assert len(niche.members) > 30
    for one in niche.members:
        for other in niche.members:
            behind = [ours - theirs for ours, theirs in zip(one.point, other.point, strict=True)]
            assert one is other or max(behind) > 0.5


def test_a_find_has_most_children_and_an_untuned_niche_behind_the_front_has_some():
    archive = Archive(TUNED, Dice(Random(1)))
    for uplinks in range(1, 21):
        archive.add(clos(uplinks), (100 * 1.1**uplinks, 1.1 - uplinks / 100, -0.5))
    for _ in range(4000):
        archive.most_promising(8)
    find, near, far = clos(40), clos(10, stride=8), clos(10, stride=4)
    archive.add(find, (100 * 1.1**10, 0.98, -0.5))
    archive.add(near, (103 * 1.1**15, 0.955, -0.49))
    archive.add(far, (900 * 1.1**10, 3, 0))
    mothers = Counter(archive.most_promising(8).genome for _ in range(400))
    assert mothers.most_common(1)[0][0] == find
    assert mothers[near] > mothers[far] == 0
