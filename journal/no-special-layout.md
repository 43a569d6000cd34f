# A list of layouts in which none is special

## The problem

A job with several layouts was stored as `parallel` and `other_layouts`, and about 60 lines read `parallel`. Most run after a layout has been chosen, but nothing told them from those that run before.
Three testers each found [another that had forgotten the rest](bugs/the-first-layout-stood-for-all.md).

## Options

| Design | Outcome |
| --- | --- |
| Mend each reader | Not taken. The next reader would repeat the mistake in silence. |
| Sort the list as it is read | Reordering then changes nothing, but the first of the sorted list is as wrong as any. Messages would also name other places than the file has. |
| One field `layouts`, written as the two stored ones | Not built. It needs its own reader, writer and schema, and archives for older releases exclude fields by name. |
| A second type for a job in one layout | Not built. The type checker would find every reader, but each `Campaign` that the simulators take would need a twin too. |
| Keep the two stored fields, and make `parallel` a property that raises if there are several | Taken. The stored format is unchanged, and every test with a list now finds a forgetful reader. |

`first_layout` and `other_layouts` are only the storage. Functions that have an answer for a whole list give it: `check_workload` checks each layout, `experts_leave_servers` says whether any does, and `server_layout` takes the one that needs most servers.
Ties go by `Parallel.sort_key`, and `differences` ignores the order, so a reordered list reuses every score.

## Measurements

A measurement was documented as being of the first layout. I thought of taking the listed layout that agrees with the fields which it states. But `{ep: 64}` would then silently mean another `pp` than it did under 0.8.0.
So it must state each field in which the layouts differ, and the refusal names them.
