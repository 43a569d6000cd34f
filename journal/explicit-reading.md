# An explicit reading of a vendor's file

**Problem.** The reader of sheets caused 72 of the project's 206 wrong answers, and five of its bugs were still open. It had about 145 patterns and 105 refusals, and knew "two" in
about ten languages. It still refused sound files, once the plain list of one of our own front members. [Its design](reading-on-evidence.md) let a cell pass unless a rule found it
suspicious, so each list of words traded a misreading for a refusal. Two of the open bugs were pairs of files that are equal byte for byte and mean different wirings. No reader can settle those.

## Options

| Option | Why not, or what it gave |
| --- | --- |
| More words | Measured in 0.5.0: of 78 new misleading files it misread 5, and of 150 sound ones it refused 47. |
| A closed schema, as NetBox's import has: any unknown cell blocks | Not built. Every title and every column of labels would need a mapping. |
| Show the counts, and ask "OK?" | Not built. Whoever is shown "3 spines" presses Enter, so `expect` is left blank. |
| Require the counts | Not built. A dump of one's own fabric has no quote, and every script would break. A mark that keeps the list out of verdicts is as safe. |
| **Account by position, ask once, and take the counts from outside** | Chosen |

## What it rests on

- **Ask about what counts cannot see, and leave the rest to them.** Lost, pasted and withdrawn rows change the counts. The order of hosts and NICs, a speed and a moved cable do not.
- **A mark that the cluster needs is no status.** A value, colour or heading on all the cables of some GPU cannot mean "removed", whatever it says. This one rule passes bands,
  installers and lengths, and replaced `marks`, `other_columns` and most of `looks`.
- **The form of a port is a column too.** `swp*` beside `port-channel*`, `swp*.*` or `swp* (spare)` sets rows apart, which replaced the lists of bonds, subinterfaces and fibres.
- **Two permutations settle the NICs.** A swap and a rotation generate every order, so three keys tell whether any order matters. That holds only with one port a GPU. With
  several, a swap within a GPU changes nothing while the pairing still matters, so those are asked unless the names give the GPU or all the cables are alike.
- **A question does not stop the reading.** It goes on with the proposed answer, so one pass asks everything.
- **Words only propose.** They are all in `importing/hints.py`, and a test deletes them before it applies a complete mapping to a sheet. A DOT file still uses them to find its speed's attribute.
- **The mark is kept beside the log.** A key has one result, and the counts may come later, so it is a field of the proposal's note. A list with no note counts as unchecked,
  since a caller who leaves mid-score has saved a result and no note. A converted list also carries its counts, so an edited copy blocks.

## Results

| | 0.5.0 | Now |
| --- | --- | --- |
| Lines that read files, with the stored lists' reader | 6,845 | 4,877, with ibnetdiscover, containerlab, NetBox's exports and the drafts |
| 16,384 GPUs: our cable list | 8.1 s | 3.5 s |
| The same as DOT, a vendor's CSV and a workbook | 6.7, 4.8 and 5.5 s | 4.9, 3.4 and 4.9 s |

The times are one run each of `python -m benchmarks.sheets 16384`, side by side on a busy machine. Speed was no aim.

- The old tests' files, 647 cases with the random offers, give the right key or block once the true counts are given. So they do for a user who confirms unread every answer that the counts can check.
- Of 112 misleading files that had been written for 0.4.0 and 0.5.0, sent with no counts, 34 read rightly and 75 are asked about or refused. Three are read wrongly, with the mark and a note on the odd switch,
  and their counts block them. All three are plain lists whose "switch" is `unused` or names four spines. Refusing those would mean judging names again.
- Of 122 variants of two files as people save them, 103 gave the clean key. The other 19 had a damaged cell or no rows, and were stopped with the line or the cause.
- Public files: of containerlab's 155 examples, 138 parse to the links that they list and 17 are templates, which are refused as such. NVIDIA topograph's dump of 40 switches is refused for 69 adapters
  that name no host, and reads once those are ignored. No real vendor's workbook has been tried.

## What it costs

- Files that 0.5.0 cleaned by itself now need one confirmation: management rows, `Status: Removed`, a sheet of uplinks beside one of hosts, a speed that only a part's description gives.
- A mistyped switch in a plain list is pointed out, and no longer refused.
- A file that needs the page's form is read twice before the form shows, and a command's file is read again by the server.
- While a campaign runs, or once it is archived, the pick is chosen among its kept contenders. An unchecked list can have displaced one of those.

## Wrong guesses

- That among several sets of devices that fit the campaign, the hosts have the fewest cables. In a random wiring six top switches had fewer, and were ranked as hosts with no question. Now it asks.
- That a row is a header if its two names are words. `spine,none` in a plain list began a second table.
- That only a name's last letter counts its peers. The real dump has `a09-` and `b09-` for racks, and half its leaves were called odd.
- That a plain list may be rewritten to carry its notes. That lost its other columns, so the notes now go above its own text.
