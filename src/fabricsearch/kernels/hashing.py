"""The one integer hash, for arrays and, once compiled, for kernels."""

from typing import Any

import numpy as np


def splitmix(state: Any) -> Any:
    """The output of the SplitMix64 generator from an unsigned 64-bit state, or an array of them."""
    bits = state + np.uint64(0x9E3779B97F4A7C15)
    bits ^= bits >> np.uint64(30)
    bits *= np.uint64(0xBF58476D1CE4E5B9)
    bits ^= bits >> np.uint64(27)
    bits *= np.uint64(0x94D049BB133111EB)
    bits ^= bits >> np.uint64(31)
    return bits
