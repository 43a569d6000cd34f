# Commits that land late or twice

**Problem.** A commit that times out may land at any later time, even after its repeat has. In 0.3.0 an
import's marker had no guard. A try that landed after the campaign was created marked it as an
unfinished import, and an hour later anybody's `submit --from` cleared it: 256 results became 0, under a
status of `done`.

A test claimed that no transaction could do this. It replayed only transactions that had guards, once, at
the end of a campaign that imported nothing. The random simulation never imported either.

## The rule

Once a transaction has landed, or one of its guards has failed, it must never change anything again.
Every transaction in the service was held against that.

| Write | What a late or second landing did in 0.3.0 | Now |
| --- | --- | --- |
| An import's marker | Had a live campaign erased | Swaps the server's ratchet. Clearing also needs the header to be absent, since stores may hold such markers already. |
| A creation | Made a second campaign, if another server's had been deleted meanwhile | Deletion keeps the idempotency record |
| `done` | Ended a campaign over newer results, if repacking had removed the next batch that it looked for | No new batch is repacked while a `done` is in doubt |
| A token | Brought a revoked one back, if it landed twice | Swaps a ratchet |
| A heartbeat | A dead run replaced its successor, or a forgotten server reappeared | Numbered, and guarded on the last. The first swaps a ratchet. |
| Forgetting a server | Removed one that had come back, as its heartbeats were all alike | The numbers end that |
| Progress notes, with the bookmark | Could land if the notes returned to an earlier value | They hold a revision |
| A summary's part | Restored one part of a deleted checkpoint | Guarded on the draft record |
| Index shards | Restored an older index, which led to the same results | Guarded on the draft record |
| Results, takeovers, merges, cancel, extend, archive, delete, revoking | Nothing: a guard never holds again, or the key is never used again | The same |
| Cable lists and proposals | Nothing: the same bytes, under a guard on the campaign | The same |

The harm to markers, creations, `done`, tokens and heartbeats was reproduced on 0.3.0. That to notes, summaries'
parts and forgetting was found by reading. Two cases were missed by reading, and found by the check below in its first 60 seeds:
the first heartbeat, in three, and the index, in one.

A cancel, an extension or a creation whose caller was told 503 can still land once, later. That is what an
unknown outcome means, and repeating the request settles it.

## Checking it

Landing old transactions again at random moments would rarely hit the moment at which a guard holds again.
So the simulated store asks after every commit what each earlier transaction would do now. Each waits under
one guard that fails, and is looked at only when that key takes that value.

A list of kinds of write would go stale as the first test did. The tests instead parse the service for every call that
makes or sends a transaction, and fail unless they have reached each.

## Choices

**Tombstones or a ratchet.** A tombstone for each thing removed would also stop a late creation, but deletion must work
in a full store, where nothing can be written. Guards on etcd's revisions would not help: an absent key's is always 0.

**The idempotency record stays for ever**, at about 120 bytes a campaign. Expiring it would bring the fault back for a
slower retry. The retry gets 409, since no status exists to give it.

**Summaries** leaked because nothing deleted the one that was replaced, and deleting it was unsafe: a late part could make half a
blob look whole. A prefix of their own would allow one range deletion, but 0.3.0 servers could not read them during an
upgrade. A sweep cannot tell them from cable lists. The draft record costs one small commit for each summary, and leaves at
most one unused summary, after a crash or a race. Those that 0.3.0 leaked [stay until their campaign is archived](bugs/unused-summaries-stay-until-archiving.md).

**Damage.** One bad control record failed every team's list. Looking for its kind showed worse: one bad assignment or
heartbeat stopped every server, since all read them four times a second. Those can be rebuilt, so they now count as vacant.
A control record cannot be, so its campaign is listed as `failed`, and can be deleted.
