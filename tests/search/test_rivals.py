import numpy as np

from fabricsearch.search.rivals import rivals_of


def test_a_front_is_its_own_rivals():
    front = np.array([[1.0, 9.0, 0.25], [2.0, 5.0, -0.5], [3.0, 4.0, -0.9]])
    assert sorted(rivals_of(front).scores) == [(1, 9, -0.25), (2, 5, 0.5), (3, 4, 0.9)]
    assert not rivals_of(front[:0])
