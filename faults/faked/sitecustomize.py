"""For Python processes under libfaketime, whose `clock_nanosleep` fails on a true monotonic clock.

`time.sleep` would raise EINVAL, and so would a wait with a timeout for a child that has yet to end.
"""

import select
import time


def _sleep(seconds: float) -> None:
    select.select([], [], [], seconds)


vars(time)["sleep"] = _sleep
