"""Regress one score's residual, the log of how much worse it truly is than an early stage says.

A residual grows with the *delay* that the fabric causes, so it is modelled as a share of that. The
known wirings are cut into bands of delay, and each band has a Gaussian process with the kernel
exp(-distance), so the work for a wiring does not grow with their number. The size of an error
comes from how far the process is off on nearby known wirings, when each is left out.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fabricsearch.search.race.table import Places, Values

_BAND, _OVERLAP = 160, 40
"""The most known wirings of a band, and those of each neighbour that it also learns from."""
_REACH, _TELLING, _TELLING_WEIGHT = 10, 11, 3
"""The unit of distance is so many standard deviations. The first features weigh more."""
_OWN = 0.03
"""This share of a residual's variance is the wiring's own, which no neighbour shows."""
_LUCK_SHARES = 0.1, 0.35, 1
"""Of a saved error, the share that is luck is one of these. The rest is from short cuts, which move
like wirings alike, and so are learnt with the residual."""
_TRIED = 100
"""The share that best fits so many of a band's wirings holds for all of it."""
_BAND_WEIGHT = 0.3
"""The band's usual miss counts as so many twins, when neighbours give the size of an error. It is
at least the mean of all bands'."""
_FIRST_DOUBT = 0.3
"""With nothing known, an error is this share of the delay. It falls with each known wiring."""
_BEYOND = 3
"""The best case is so many of a band's errors better than its best residual, both as a share
of the delay and as an amount."""
_BLOCK, _SMALL = 512, 32


class Sample(NamedTuple):
    """Some wirings, as the regression sees them."""

    features: Values
    delays: Values


class Guess(NamedTuple):
    """Residuals and their errors."""

    mean: Values
    error: Values


class Regression:
    """Known wirings of equal delay must come in an order that does not depend on the log's."""

    def __init__(self, known: Sample, residuals: Values, errors: Values) -> None:
        order = np.argsort(known.delays, kind="stable")
        self._doubt = _FIRST_DOUBT / (1 + len(order)) ** 1.5
        parts = np.array_split(order, 1 + len(order) // _BAND) if len(order) else []
        self._edges = np.array([known.delays[part[0]] for part in parts[1:]])
        self._bands: list[_Band] = []
        self._least_amounts: list[float] = []
        owns, start = list[slice](), 0
        for part in parts:
            first = max(0, start - _OVERLAP)
            some = order[first : start + len(part) + _OVERLAP]
            shares = (each[some] / known.delays[some] for each in (residuals, errors))
            self._bands.append(_Band(known.features[some], *shares))
            self._least_amounts.append(residuals[some].min() - _BEYOND * residuals[some].std())
            owns.append(slice(start - first, start - first + len(part)))
            start += len(part)
        left_out, noise = Guess(*np.zeros((2, len(order)))), errors.copy()
        usual_miss = sum(band.usual_miss for band in self._bands) / max(1, len(parts))
        for band, part, own in zip(self._bands, parts, owns, strict=True):
            # In a band of twins each foretells the next, which says nothing of an unlike wiring.
            band.usual_miss = max(band.usual_miss, usual_miss)
            left_out.mean[part], left_out.error[part] = (each[own] for each in band.left_out())
            noise[part] *= band.luck_share
        mean, error = self._scaled(left_out, known.delays)
        miss = residuals - mean
        self.surprises = -miss / np.hypot(error, noise)
        """How many errors better than expected each known wiring was, when it was left out."""
        spread = np.maximum(error**2, miss**2 - 4 * noise**2)
        trust = spread / (spread + noise**2)
        self.known = Guess(mean + trust * miss, noise * np.sqrt(trust))
        """A known residual is drawn towards its neighbours', as far as its noise explains."""

    def guess(self, wirings: Sample) -> Guess:
        shares = Guess(*np.zeros((2, len(wirings.delays))))
        for band, block in self._blocks(wirings):
            shares.mean[block], shares.error[block] = band.guess(wirings.features[block])
        return self._scaled(shares, wirings.delays)

    def means(self, wirings: Sample) -> Values:
        """The guesses without their errors, in a third of the time."""
        shares = np.zeros(len(wirings.delays))
        for band, block in self._blocks(wirings):
            shares[block] = band.mean(wirings.features[block])
        return shares * wirings.delays

    def best_case(self, delays: Values) -> Values:
        """A residual that hardly any wiring of that delay beats. It is quick enough for a log."""
        bands = np.searchsorted(self._edges, delays)
        shares = [band.least_share - _BEYOND * band.usual_miss for band in self._bands]
        share, amount = np.array([shares or [0], self._least_amounts or [0]])[:, bands]
        return np.asarray(np.maximum(share * delays, amount) - _BEYOND * self._doubt * delays)

    def _blocks(self, wirings: Sample) -> Iterator[tuple["_Band", Places]]:
        bands = np.searchsorted(self._edges, wirings.delays)
        for number, band in enumerate(self._bands):
            places = np.flatnonzero(bands == number)
            for start in range(0, len(places), _BLOCK):
                yield band, places[start : start + _BLOCK]

    def _scaled(self, shares: Guess, delays: Values) -> Guess:
        return Guess(shares.mean * delays, (shares.error + self._doubt) * delays)


class _Band:
    def __init__(self, features: Values, shares: Values, errors: Values) -> None:
        self._middle, spread = features.mean(axis=0), features.std(axis=0)
        self._weights = (spread > 1e-3) / (_REACH * np.maximum(spread, 1e-3))
        self._weights[:_TELLING] *= _TELLING_WEIGHT
        places = (features - self._middle) * self._weights
        self._to_squares = np.vstack(
            [-2 * places.T, np.vecdot(places, places), np.ones(len(places))]
        )
        """One product with it gives a wiring's squared distance from each known one."""
        self._usual, likeness = np.median(shares), self._likeness(features)
        variances = errors**2 / (shares.var() + 1e-12)
        some = slice(max(0, len(shares) - _TRIED) // 2, (len(shares) + _TRIED) // 2)
        usual = shares[some] - self._usual
        self.luck_share = _luck_share(likeness[some, some], variances[some], usual)
        noise = self.luck_share**2 * variances
        self._inverse = _inverse(likeness + np.diag(_OWN + noise))
        self._pulls, precision = self._inverse @ (shares - self._usual), self._inverse.diagonal()
        self._misses = 1.25 * np.abs(self._pulls) / np.sqrt(precision)
        self.usual_miss, self.least_share = float(self._misses.mean()), float(shares.min())
        np.fill_diagonal(likeness, 0)
        self._left_out = shares - self._pulls / precision, 1 / precision - noise
        self._their_neighbours = self._neighbours(likeness)

    def left_out(self) -> Guess:
        """Return each known wiring's share, as the others foretell it."""
        mean, variance = self._left_out
        return Guess(mean, self._error(self._their_neighbours, variance))

    def guess(self, features: Values) -> Guess:
        likeness = self._likeness(features)
        inverse, pulls = (each.astype(features.dtype) for each in (self._inverse, self._pulls))
        variance = 1 + _OWN - np.vecdot(likeness @ inverse, likeness)
        return Guess(
            self._usual + likeness @ pulls, self._error(self._neighbours(likeness), variance)
        )

    def mean(self, features: Values) -> Values:
        pulls = self._pulls.astype(features.dtype)
        return np.asarray(self._usual + self._likeness(features) @ pulls)

    def _likeness(self, features: Values) -> Values:
        """It is as precise as the features are."""
        places = (features - self._middle) * self._weights
        own = np.square(places).sum(axis=1) + 1e-9
        places = np.column_stack([places, np.ones(len(places)), own]).astype(features.dtype)
        squares = places @ self._to_squares.astype(features.dtype, copy=False)
        np.sqrt(np.abs(squares, out=squares), out=squares)
        return np.asarray(np.exp(np.negative(squares, out=squares), out=squares))

    def _neighbours(self, likeness: Values) -> Values:
        """Sum their weighted misses, and the weights. This uses up the `likeness`."""
        near = np.square(np.square(likeness, out=likeness), out=likeness)
        terms = np.column_stack([self._misses, np.ones(len(self._misses))])
        return np.asarray(near @ terms.astype(near.dtype))

    def _error(self, neighbours: Values, variance: Values) -> Values:
        misses, weights = (neighbours + _BAND_WEIGHT * np.array([self.usual_miss, 1])).T
        return np.asarray(misses / weights * np.sqrt(variance.clip(_OWN)))


def _inverse(matrices: Values) -> Values:
    """Of positive definite ones. Products of their halves take a third of the time of `inv`."""
    if (size := matrices.shape[-1]) <= _SMALL:
        return np.asarray(np.linalg.inv(matrices), float)
    low, high, whole = slice(size // 2), slice(size // 2, size), np.empty_like(matrices)
    first, across = _inverse(matrices[..., low, low]), matrices[..., low, high]
    solved = first @ across
    whole[..., high, high] = second = _inverse(matrices[..., high, high] - across.mT @ solved)
    whole[..., low, high] = corner = -solved @ second
    whole[..., high, low], whole[..., low, low] = corner.mT, first - corner @ solved.mT
    return whole


def _luck_share(likeness: Values, variances: Values, values: Values) -> float:
    """The one that makes the values likeliest, each left out in turn, if misses are Laplace's."""
    if not variances.any():
        return _LUCK_SHARES[0]
    own = _OWN + np.outer(np.square(_LUCK_SHARES), variances)
    inverses = _inverse(likeness + own[:, None] * np.eye(len(values)))
    roots = np.sqrt(inverses.diagonal(axis1=1, axis2=2))
    sizes = np.mean(np.abs(inverses @ values) / roots, axis=1) + 1e-12
    return _LUCK_SHARES[int((np.log(sizes) - np.log(roots).mean(axis=1)).round(6).argmin())]
