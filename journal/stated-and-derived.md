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
