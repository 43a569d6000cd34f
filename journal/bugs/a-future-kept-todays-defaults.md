# A future kept today's defaults, fitted rates and derived layouts

Kind: wrong answers. Status: fixed.

Models acting as testers and as a reviewer of 0.8.0 found these, each with a file of changes.

| Change | What happened |
| --- | --- |
| A 400G NIC is added | `host_gbps` stayed at 200, so a regret of 95.3% showed as 0. |
| The switches become Ethernet | They still sprayed. |
| A model under `parallel: auto` grows | It kept the small model's layouts, and was 7% too fast. |
| A calibrated campaign gets B200s | The job kept its fitted rate: its step fell by 3.1%, and not by 48.7%. |
| `max_cost: null` | The limit stayed. |
| A job gets a preset and a batch | It counted as complete, so its layout and all other jobs were dropped. |

Cause: a stored campaign has every value written out, and so reads as if all had been stated. `as_stated` guessed for a fixed list of eleven fields.

Fix: a campaign is stored with [a record of what was derived](../stated-and-derived.md#after-it-is-stored), and the changes are laid over the rest. A fitted rate follows the GPU's in proportion.
A blank removes a value. A job that has a layout today is complete only if it states one. The answer says which rates followed, which did not, and which jobs are gone.
Without a record, the future is worked out under both readings, and refused with the fields in which they differ.

A model's `config` is not stored, but one of its sizes follows `seq_len`: the window that stands for chunked attention. So the record has the chunks' size too. Without a record, that window counts as stated, and layouts that `auto` gave count as listed.

Test: `tests/campaign/test_stated.py` holds random changes against random files that were edited by hand.

Cost: `examples/16k.yaml` is stored in 7,457 bytes for 5,815, and is read in 21 ms for 12. A future of it is read in 6 ms for 23. Releases up to 0.8.0 do not know the new field.
