# A safe copy of a restored cluster's folder founds the old backup again

Kind: loss. Status: fixed.

Found in testing under stress. The operator copied the folder between `restore` and `found`. After all machines were lost, `found` from that copy exited with 0, and the cluster served without 130 of 167 results.

Cause: Only what `found` wrote showed a founding, so a copy from before it took its own ignorance for a no.

Fix: `restore` writes `unformed.json`, with the inodes of the folder and three of its files. A copy has others, and `found` refuses it unless the operator adds `--never-ran`. Both the refusal and the success give the backup's date, which every backup's zip entry has.
A change time would be surer than inodes, but `chmod -R` alters it, and the operator is told to keep the folder private. The option is needed because a folder may rightly be copied to another machine first, and some file systems keep no inodes.
A disk that is rolled back block by block still passes, since nothing on it differs. Then only the date tells.

Cost: A script that copies the operator's folder before `found` needs the option, and so does a folder that 0.6.0 restored and never founded.

Test: `test_an_early_copy_of_the_operator_s_folder_founds_nothing` in `tests/service/node/test_members.py`.
