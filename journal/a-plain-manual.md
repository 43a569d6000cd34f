# A plain manual, and why it is no shorter

**The problem.** A review of 0.7.0 quoted sentences that a newcomer could not follow, and set an aim of 40,000 words for the README and `docs/`, with no fact lost.

| By `wc -w` | Words | Without tables' bars and other marks |
| --- | --- | --- |
| 0.7.0 | 40,051 | 36,603 |
| With this release's features | 45,983 | 42,091 |
| After the rewrite, and a few more features | 46,700 | 42,700 |

**The aim is missed.** We had guessed that repeats and stale figures made up much of the excess. They were a few hundred words. The hard sentences were hard because they were too short:
one clause stood for a rule, its exception and its reason. Writing them out took more words than the repeats gave back.

| Option | Words | Chosen |
| --- | --- | --- |
| Write the hard sentences out, and drop settings that only the code needs | About as many as before | Yes |
| Gather the notes on earlier releases in `docs/old-data.md` | 100 more, and eight pages no longer stop for them | Yes |
| Drop the stored formats and the worker protocol | Some 2,500 fewer, by estimate | No. Outside workers and readers of old stores need them. |
| Move the pages for developers out of `docs/` | Some 7,000 fewer, by estimate | No. It changes only the count. |

**The changelog's breaks** were found by comparing 0.7.0's and today's OpenAPI schema, campaign schema, command options and client signatures, and then the two manuals. No route, field or option had gone.
The entry had lacked the new format of folders and archives, the new dependencies, the new columns, and what outside workers must do. Three refusals had stood among the features, with no upgrade step.

**The recipes** in `docs/extending.md` were tried with a direct reduce-scatter and with GPipe. Each needs a class in a new file, its entry in a table and its name in the campaign's type: three files.
For the trial the classes were entered at run time, and the screen, fine and final stages all scored `examples/256.yaml`'s fat tree with them. A store was not tried. PostgreSQL's has its own package, and is named in three other files.

**Kept, against the review's advice.** An earlier release's campaign is still archived in that release's format, since only that release can rescore it.
The code still says `put_off`, `rivals`, `wish`, `pace` and `era`. Several are in the worker protocol or in stored keys, so the glossary gives both names.
