"""Guess fine step times by the median residual of the 32 nearest by score and family.

python -m experiments.nearest_residuals.compare RUN

RUN is a folder that `fabricsearch run` left. Two thirds of its re-checks are learnt from, up to
500, and the rest are guessed, both in that way and as the search does.
"""

import argparse
from pathlib import Path

import msgspec
import numpy as np
from fabricsearch.search.residuals import Residuals
from fabricsearch.search.traits import Traits

from fabricsearch.search.family import family_of
from fabricsearch.search.front import point_of, points_of
from fabricsearch.simulate.result import STAGES, Result

NEIGHBOURS, SCALES, OTHER_FAMILY = 32, (0.03, 0.02, 0.02), 3


def by_neighbours(results, fine, learnt, guessed):
    screen, families = points_of(results), np.array([family_of(r.design) for r in results])
    places = np.column_stack([np.log(screen[:, :2]), screen[:, 2]]) / SCALES
    distances = np.linalg.norm(places[guessed, None] - places[learnt], axis=2)
    distances += OTHER_FAMILY * (families[guessed, None] != families[learnt])
    nearest = learnt[np.argsort(distances, axis=1)[:, :NEIGHBOURS]]
    return screen[guessed, 1] * np.median((fine[:, 1] / screen[:, 1])[nearest], axis=1)


def by_traits(results, fine, learnt, guessed):
    traits = Traits()
    traits.designs += [result.design for result in results]
    return Residuals(points_of(results), traits, learnt, fine[learnt]).guess(guessed).scores()[:, 1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    lines = (parser.parse_args().run / "results.jsonl").read_bytes()
    saved = [
        result for result in msgspec.json.Decoder(Result).decode_lines(lines) if point_of(result)
    ]
    screened, rechecked = ({r.key: r for r in saved if r.stage == stage} for stage in STAGES)
    results, fine = [screened[key] for key in rechecked], points_of(rechecked.values())
    order = np.random.default_rng(0).permutation(len(fine))
    learnt, guessed = np.split(order, [min(500, 2 * len(fine) // 3)])
    for method in (by_neighbours, by_traits):
        errors = np.abs(method(results, fine, learnt, guessed) / fine[guessed, 1] - 1)
        median, high = np.quantile(errors, [0.5, 0.9])
        print(f"{method.__name__}: median error {median:.2%}, 90th percentile {high:.2%}")


if __name__ == "__main__":
    main()
