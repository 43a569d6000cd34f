"""Hold the screen's packed step against the fine one on random small pipelines.

python -m validation.screen.small_jobs [--jobs 540]

They run on textbook builds, half with stages side by side. A third are hashed, a third are on
servers of 36, and a third have small layers. Many spend most of their step communicating.
"""

import argparse

import numpy as np

from tests.attack.builds import SIDE_BY_SIDE, STAGES_APART, built_job, steps_s
from validation.pooled import scoring_pool


def error_of(number):
    order, size = [STAGES_APART, SIDE_BY_SIDE][number % 2], [8, 8, 36][number // 2 % 3]
    routing, light = ["spray", "spray", "ecmp"][number // 6 % 3], number // 18 % 3 == 2
    screen_s, fine_s = steps_s(*built_job(3000 + number, order, size, routing, light))
    return screen_s / fine_s - 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=540)
    with scoring_pool() as pool:
        errors = np.array([*pool.map(error_of, range(parser.parse_args().jobs), chunksize=8)])
    print(
        f"root mean square {np.sqrt(np.mean(errors**2)):.1%}, "
        f"from {errors.min():+.1%} to {errors.max():+.1%}, "
        f"within 5% on {np.mean(np.abs(errors) <= 0.05):.0%}"
    )


if __name__ == "__main__":
    main()
