# ruff: noqa
"""Copies share the local search's counts, or are dealt whole finds. It needs `f1299f09`.

python simulate.py ... --exec "exec(open('sharing.py').read()); hack(overall=True, deal=True)"
"""

from fabricsearch.search import climber as CL
from fabricsearch.search.niches import niche_of
from fabricsearch.search.share import Share


def hack(overall=False, sites=False, deal=False, mod=0):
    K = CL.Climber
    first = []
    tables = {}
    ts, tell, learn = K.take_share, K.tell, K._learn

    def take_share(self, share):
        ts(self, share)
        first.append(self)
        self._real = share
        if overall:
            self._overall = first[0]._overall
        if sites:
            self._share = Share()

    def t(self, genome, find, is_shared=True):
        if not hasattr(self, "_real"):
            return tell(self, genome, find, is_shared)
        if sites and find and (n := niche_of(genome)) not in self._sites:
            self._sites[n] = s = self._new_site()
            s.tries, s.gains = tables.setdefault(n, (s.tries, s.gains))
        own = np.zeros(len(self._moves), bool)
        if deal:
            own[:] = self._real.owns(genome)
        else:
            own[self._real.turn(niche_of(genome)) :: self._real.count] = True
        self._own_moves = lambda n: own
        tell(self, genome, find, is_shared)

    def l(self, *a):
        if overall and hasattr(self, "_real"):
            f = first[0]
            self._mean_gain, self._results = f._mean_gain, f._results
            learn(self, *a)
            f._mean_gain, f._results = self._mean_gain, self._results
        else:
            learn(self, *a)

    K.take_share, K.tell, K._learn = take_share, t, l


D._MOST_BATCH = 24
