"""Let a failure's outage stand in the screen, where it is milder than the table.

The table then counts for at most a mild failure, in bounds and screens alike, so bounds stay sound.
Call `apply` before scoring, and compare with scores from another process. It is not for mixes.
"""

from fabricsearch.simulate.confirming import _MILD, Confirming
from fabricsearch.simulate.screen.worst.jobs import Failure
from fabricsearch.simulate.screening import Screening

_worst_outages, _note_failures = Confirming.worst_outages, Screening._note_failures


def least_s(self, jobs):
    steps_s = [max(own.values(), default=0.0) for own in self._outages_s]
    for index, (path_s, kindest_s, _) in enumerate(self._guessed):
        job = jobs[index]
        mild_s = min(path_s + job.added_s, _MILD * job.healthy_s)
        steps_s[index] = max(steps_s[index], mild_s, kindest_s)
    return steps_s


def capped_s(confirming, jobs, steps_s):
    rows = zip(least_s(confirming, jobs), steps_s, jobs, strict=False)
    return [max(sure_s, min(step_s, _MILD * job.healthy_s)) for sure_s, step_s, job in rows]


def worst_outages(self, jobs, failures):
    self.jobs = jobs
    return _worst_outages(self, jobs, failures)


def ranked(self, failures):
    steps_s = capped_s(self, self.jobs, [own[0].step_s if own else 0.0 for own in failures])
    rows = zip(steps_s, failures, strict=True)
    return [[Failure(step_s, own[0].node)] if own else [] for step_s, own in rows]


def note_failures(self, steps_s):
    _note_failures(self, capped_s(self._confirming, self._packed(), steps_s))


def apply():
    Confirming.least_s, Confirming.ranked = least_s, ranked
    Confirming.worst_outages, Screening._note_failures = worst_outages, note_failures
