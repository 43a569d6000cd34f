# Keeping what was stated apart from what was derived

Offers, phases, measured runs and the cases of firmness are variants of a campaign. They were copies with some fields replaced, so every default kept the value that it had before the change.

| Design | Outcome |
| --- | --- |
| Keep the file's document beside the campaign, and parse it again for each variant | Not built. Workers have only the stored campaign, and an offer's joined catalogue may pass the limit of 64 parts in a list. |
| Rebuild from `exclude_unset`, as the code stood | It changed nothing, since filling a default in marked it as set. |
| Keep pydantic's set of stated fields true, and validate those fields again | Taken. `Section.varied` passes on the sections that it does not edit, and a `Campaign` derives its defaults whenever it is made, so no reader can forget to. |

A stored campaign has every value written out, which is how it keeps its meaning when a default changes. All of those read back as stated. So a variant that is made after storing must not need a default again.
Phases and firmness state all that they change. Offers do not: `host_gbps` and a shared switch's `cages` can differ by offer, and are then left out of what is stored.
`tests/campaign/test_variants.py` holds each kind of variant against the edited file, before and after storing.

A section that is varied outside a campaign has no `derived()` values until it is put in one.

## After it is stored

A future is a variant that is made after storing, and does need the defaults again. [Six wrong answers](bugs/a-future-kept-todays-defaults.md) came of guessing them.

| Design | Outcome |
| --- | --- |
| Store the user's file beside the values | Not built. It holds every price a second time, for each file without prices to strip. It names configs and cable lists that a server cannot open. And `run` submits the stored form, so it would have to travel inside that, within the limit of 10,000 values. |
| Store only what was stated | Not built. A campaign would change its meaning with each release's defaults, and workers would have to fit and derive. |
| Leave out every value that equals its default | It cannot tell a stated `routing: spray` from InfiniBand's default. It is now the second reading of a campaign that has no record. |
| Store the names of the fields that were not stated | Taken, as `derived`. It has no amounts, and adds 1.6 kB to `examples/16k.yaml`. |

Reading a stored campaign ignores the record, so scores, reuse and old archives go by the values as before. Equality and `diff` ignore it too. Only `campaign/stated.py` uses it.

People edit a stored campaign and submit it again, which leaves the record stale. So a field is left out only if it then comes out the same, and `auto` counts only while the layouts are those that it gave. That also covers a later release with other defaults.
Fields are put back outermost first, since a changed `gpus` also changes `dp`, which is still a default.

A new `gpu` still replaces the rates that today's cluster states, as the manual has always said. That is the one place where a file of changes differs from pasting its lines into the original.
