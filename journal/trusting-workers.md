# Trusting workers, and nodes' disks

## The problem

Three bugs about tokens stayed open in 0.5.0. A [node's folder](bugs/removed-folder-keeps-some-access.md) held the first admin and worker tokens. An
[absent old node](bugs/first-token-outlives-revoking-on-an-absent-old-node.md) took a revoked one. And [any worker's token](bugs/worker-token-reads-and-writes-all.md) could read every team's
prices and save invented scores, which `audit` did not show.

## Hashes in nodes' folders

A server only ever hashed the two tokens, so it is now given the hashes. The folder needed a format that older releases cannot read, which [is now allowed](one-release-at-a-time.md).
Rewriting a folder does not reach its copies, or a machine that died before the upgrade. So the plan lists the nodes that were ever given the tokens, and removing one names the two to revoke.
Revoking them by ourselves would lock out the operator's own clients and workers.

## Invented scores

A server cannot know a score without computing it, and one token can pose as any number of workers. So nothing prevents a lie. It can be confined, and found.

| Option | Why, or why not |
| --- | --- |
| Signed leases, or a record of who was given tasks | Any worker gets a lease by asking. |
| A second worker repeats each score | It doubles the work, and the second may be the first. |
| Servers score a sample again | It finds a share of the lies, and servers would need the kernels. |
| **`audit --rescore`** | A falsely good score reaches a front or the pick, and those are scored again on the buyer's machine. Scores are the same to the bit everywhere, so any difference is a finding. |

It also takes the textbook designs, users' own wirings and every final or failed re-check. A falsely bad score for a vendor's offer would mislead as much as a falsely good one for the pick.
One for a wiring of the search still hides that wiring, and only a sample could find it.

## Tokens that are limited to teams

Every message of a worker passes its server's hub, so the limit is kept there and no partition or breeder knows of it. A worker with no limit pays one test for each frame.

- Routes name only running campaigns, but a user's wiring can be scored in one that has stopped. So the hub reads a campaign's team from its header, once, and holds that frame's messages meanwhile.
- We first dropped messages about other teams' campaigns in silence. A worker would then keep a deleted campaign's tasks for ever. Both now get the answers of a campaign that is gone.
- Pieces of long scores carry the design and the campaign, in notes that servers do not read. So notes pass only between workers with the same teams.
- A server knows a worker by the name that it gives. A limited worker's name gets its teams in front, so that it cannot take another's and hear its tasks.

The price is the shared pool: a limited worker idles while its teams have no work. So no token is limited unless the admin asks.
