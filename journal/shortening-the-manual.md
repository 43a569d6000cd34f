# Shortening the manual

## The problem

`wc -w docs/*.md` gave 50,549, against an aim of 36,000 with four new pages. Much of it retold single modules,
and a search for radix, bisection or backpressure found nothing. There was no glossary, and no page followed a result through the code.

## What each change gave

| Page | Before | After | How |
| --- | --- | --- | --- |
| model | 6,721 | 1,890 | 3,060 words of validation moved beside their scripts, and about 1,200 of formulas to docstrings |
| screen | 3,578 | 1,360 | 965 words of checks moved likewise. Its account of the algorithm was already in docstrings. |
| report | 3,693 | 1,862 | The ranking's inner rules and the pages' visible behaviour went. |
| campaign | 4,228 | 2,862 | Related fields share a row, and defaults are stated once. |
| service | 5,063 | 3,769 | Scheduling constants stand only at their definitions. Formats and the protocol stay whole. |
| fabric | 3,375 | 2,228 | Repeats of the campaign's limits and the exports' names went. |
| search | 2,982 | 1,919 | Tuning stands only in the code. |
| api | 3,662 | 2,710 | Every route and field stays, in fewer words. |
| operations, and the new runbook | 4,420 | 3,518 | Numbered steps, and failures by symptom |
| architecture, and the new recipes | 2,234 | 1,519 | Lists of files moved to packages' docstrings. |
| commands, exports | 4,021 | 2,672 | Repeats of each other and of `--help` went. |
| glossary | 0 | 665 | |

So about a third of what left `docs/` was moved, and not cut. `wc` also counts a table's bars as words, so each table that became a list flatters these figures a little.

## Options that lost

- **Cutting every page in proportion.** The promises are checked word by word, and the tutorial is the only page that explains. Both keep their length.
- **Generating the fields' reference from the schema.** A buyer should read the defaults before installing anything.
- **Replacing "wiring", "screen" and "breeder" by standard terms.** Output, stored records and the protocol use them. The glossary gives the standard term beside each.

## What running it showed

The example of `--nics` named eight NICs for an arbitrary key, and was refused on the tutorial's own pick, which has two ports a GPU.
The search benchmark's command had two options that no longer existed. `cluster trust` lapses after ten minutes, which no page said.
