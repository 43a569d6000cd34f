# Handing tasks back

An agent gave a task three tries, and then saved `failed`, which stands for good. All three were on one machine, so a small, stalled or
damaged machine took sound wirings off the front.

## Options

| Option | Why not |
| --- | --- |
| Save `failed` only for an error that Python raised | A damaged file raised `EOFError`. No kind of crash shows by itself whose fault it is. |
| Save `failed` once three machines agree | A cluster of like machines agrees on being too small. `run` has one machine. |
| Let a later score replace `failed` | A saved result would change, against `durable` and `saved_once`. |
| **Save nothing, and name the wiring** | Chosen. |

`service/common/tries.py` decides who tries next, for breeders and for users' evaluations alike. The wirings that are left out are in
the campaign's notes, so a successor still names them, and tries them again. The log still takes `failed` from other programs that speak
the worker protocol, and old logs hold it.

## What went wrong on the way

- The first list of waiting tasks could hold one design twice, when a successor both inherited it and proposed it. Seed 153 of the
  simulation found that. It is now a table by stage and design, and the search is not given a task that it already has.
- The wirings to try again first shared the textbook builds' queue, which may pass the budget. A campaign of 50 saved 607.
- A worker that is too small for everything would have had 20,000 wirings left out, and the campaign would have ended as `exhausted`.
  It ends as `failed` once the list reaches 128 KiB, and can be extended.

## Cost

A later try of a hung step used to get a twentieth of the limit. On another machine that would give up a sound wiring which needs over
3 s, so each try gets the whole limit. A wiring that hangs everywhere holds its campaign for 180 s, where it was 75 s.

A wiring that cannot be scored is tried again by each new breeder, where it used to be tried by one.

## Changed tests

Four tests asked for a saved `failed`. They ask instead that nothing be saved, and that exactly the fatal wirings be named. The two on
how long a hang holds a campaign allow two more whole limits, for the reason above. The simulation allows no `failed` at all. The test of
the shorter limit went with that limit.
