# A node did not come back if it lost power soon after its folder was copied

Kind: a stop that needed an operator. Status: fixed.

**Found by** a run of the whole job in which the leader lost power, three minutes after `cp` had put its folder there. It had voted and led, but did not start again: `node.json: Input data was truncated`. The folder's files were all empty. The other four nodes finished the job, and nothing was lost.

**Cause.** A node synced all that it wrote, but not the folder that the operator had copied. The fault tests never met this, since their harness syncs a disk after setting it up.

**Fix.** A node syncs its folder's files, the folder and its parent before it starts.

**Test.** `tests/service/node/test_copied_folder.py`. On a virtual machine, one node with the fix and one without were started from fresh copies and lost power together. The first served again, and the second had an empty `node.json`.

**Cost.** About eight syncs at each start.
