"""The forecast of a campaign's time left, on schedules of ten cores."""

import pytest

from fabricsearch.service.server.breeder.time_left import Tally, TimeLeft


@pytest.mark.parametrize(("fine", "fine_s", "final_s"), [(1500, 0.1, 3), (3500, 0.3, 6)])
def test_it_is_within_a_factor_of_two_for_most_of_a_campaign(fine, fine_s, final_s):
    tasks = [("screen", 0.02)] * 90_000 + [("fine", fine_s)] * fine
    tasks += [("screen", 0.02)] * 10_000 + [("final", final_s)] * 25
    end_s, forecast, now, shares = sum(each for _, each in tasks) / 10, TimeLeft(), 0, []
    used_s, saved = ({"screen": 0, "unsaved": 0, "fine": 0, "final": 0} for _ in range(2))
    for stage, seconds in tasks:
        used_s[stage], saved[stage] = used_s[stage] + seconds, saved[stage] + 1
        if (now := now + seconds / 10) > len(shares) / 2 and now < end_s - 1:
            tally = Tally(now, saved["screen"], saved["fine"], saved["final"], dict(used_s))
            shares.append(
                (forecast.seconds(tally, 100_000 - tally.screens, 0) or 0) / (end_s - now)
            )
    assert sum(0.5 < share < 2 for share in shares) > 0.8 * len(shares)
