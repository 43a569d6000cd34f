# Where the manual promised less than the requirements, or contradicted itself

A reading of 0.4.0's manual against the requirements found ten places where it promised less, and fourteen where two pages disagreed. This is what became of each.

## Less than the requirements

| The requirements ask | 0.4.0 gave | Now |
| --- | --- | --- |
| A wiring is scored at most once | It may be computed twice after a fault | [No design can do better](bugs/wiring-computed-twice-after-a-fault.md). It is saved once, and the repeat with no fault is gone. "Once" is for each stage, since the requirements themselves ask for two. |
| A repeated request gets the stored score | Only until the campaign is archived or deleted, and not from `evaluate` | Kept. Archiving and deleting are the user's own requests to drop results, and `evaluate` is no request to a campaign. It gives the same bits. |
| Results survive any minority's crash | Only with one old or empty disk at a time | Any crash is survived. Disks that forget are more than crashes, and [these cases](keeping-a-member-s-identity.md) cannot be told from sound ones. |
| Campaigns resume after any crash | Two of three may wait for ever | [No safe rule can go on](bugs/majority-waits-for-ever.md), unless disks are trusted never to forget. The requirements let progress stall. |
| The same | An upgrade ends a running campaign, and damage or a full store stops it | Damage on a minority is [repaired](two-copies.md). A full store only makes campaigns wait. A front must not mix two simulators' scores, so to resume a campaign across a new simulator we would have to ship the old one, whose scores are known to be wrong. It keeps its results, and `--from` carries its front over. |
| Results are never wrong | Workers are trusted, damage may be fetched, and a small machine saves `failed` | Fetches are [compared](two-copies.md), and [no fault is saved](handing-tasks-back.md). A worker that lies about its own task could be caught only by scoring everything twice on machines that do not collude. |
| No good wiring is missed | The search can miss them | [Still so](bugs/plain-wirings-left-to-chance.md). Only scoring the whole space would rule it out. |
| The same, for the re-checked front | It lacks wirings beyond the band | [In part](bugs/fine-front-lacks-screened-wirings.md) |
| Every single switch is failed | The screen failed none if one lost servers, and the fine stage a few | The screen fails them all. The fine stage [does in part](bugs/worst-failure-never-tried.md). |
| Hundreds of workers | The last commit was not run on them | Not run. We had one machine. |

## Contradictions

| Two pages disagreed on | Now |
| --- | --- |
| Whether a majority always resumes | `resumes` names the one wait, which cannot be avoided. |
| Which errors a valid request gets | `refuses` lists them. None can be a success: there is no room, or no right answer to give. |
| Whether positions hold for any clocks | They do, but for [two restores of one backup](bugs/two-restores-share-positions.md). |
| How the first tokens are changed | They are revoked like any other. |
| How soon a worker's token is refused | Once revoking has returned, as for the other roles. |
| Whether a cable list can hold links between GPUs, or a choice of parts | It cannot, and the manual says so. Adding either would be a feature. |
| Whether textbook builds are always screened, and the budget always spent | `baselines` holds unless the user has turned the builds off. `no_waste` speaks of campaigns that end on their budget. |
| Whether five nodes survive two losses after a slow disk | They do. A slow disk keeps its vote. |
| What a backup from a disk holds | All that its node had received, which is all that any tool could take from it. |
| Whether old campaigns can be extended | While an old server is left. operations.md has the one table. |
| Whether the screen fails every switch | It does. |
| Whether a wiring that is given up is proved beaten | screen.md says which bounds are proved and which are checked, and no other page claims more. |
| Whether the pick is at most 1.25 times the fastest | With a GPU price it has the least training cost however slow it is, and the report says by how much. |
| How long a server waits | The figures are of different waits: a read of the store, and a home or mirror that is silent. |
