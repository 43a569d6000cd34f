# After a fault a wiring may be computed twice

Kind: broken promise. Status: open.

Found by the project's own journal. The goal is that a wiring be scored at most once. With killed workers, 3 to 6 of about 7,000 were computed
twice. Each is saved once, and `repeated` counts the others.

Why it cannot be fixed: A worker that holds a claim falls silent. It may be dead with nothing computed, or paused with its score ready, and
no server can tell which. If the claim is never given to another, a dead worker loses that wiring for good, and the campaign cannot
end. If it is, a paused worker has computed it too. So one of two promises must yield, and a repeat harms no result: both give the same
bits, or `disagreements` rises.

A worker that wakes from a long pause could drop its unfinished scores. That would pass the test, which counts only finished ones, and cure nothing: the work is
already done, and a killed worker's unsent scores must be computed again in any case.

A worker that is told to stop no longer causes it: it saves its finished scores, and releases its other claims. But a silent worker
[loses a claim sooner](../short-rounds.md#when-workers-vanish) if a search is waiting for it: after 3 s, not 5 s.

A new breeder also used to repeat, with no fault, a design that had just been saved as `failed` without a key. Agents
[save no such result](../handing-tasks-back.md) any more.

Test: `tests/service/core/test_peer_failures.py`, expected to fail.
