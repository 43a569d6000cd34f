# With a twentieth of a core, a server's health checks and requests time out

Kind: broken promise. Status: open.

Found by the author of [the fix for starved machines](saving-stops-on-starved-machines.md). With a twentieth of a core for each server, a read takes about 3 s, where 0.4.0 took 1.5 s.
A health check that waits 3 s then mostly fails, so a fault test can break `resumes`. No lost result or wrong answer was seen.

Cause: A read needs [two copies](../two-copies.md), and such a server is slow at everything.

[Ending the reads whose callers have left](reads-go-on-for-callers-who-left.md) was tried, and did not help the health checks: 2 of 18 came within 3 s.

It has no test. Whether a check comes in time depends on the machine, so a strict one would fail now and then.
