# Checking what is saved

## The problem

A stress test of 0.5.0 [hung](bugs/undecodable-result-fails-its-owner-for-ever.md). Its results had random bytes for `needs`. A partition checked only the key, the simulator and the three scores, and saved them.
The campaign's last summary weighs every result for the pick, and raised. A failing owner passes its campaign on, so that one went round the servers 255 times in nine minutes.

A saved record stays. So anything that can be saved and later raises is a hang for ever.

## What can be saved, and by whom

| Record | From | Found |
| --- | --- | --- |
| A result | A worker | `needs`; any count or time, as JSON has integers of any size and MessagePack does not; a genome with no meaning; a cable list's hash that is no hash, which stops its archive |
| The breeder's notes | Workers' reports | [A long `problem`, and a `cpu_s` that sums to infinity](bugs/long-report-fails-its-owner-for-ever.md) |
| The bookmark | Results | Nothing more. It has at most 1,024 genomes, and no cable list. |
| Names, tokens, receipts | Users | Nothing. Each has a limit on its length. |
| The input | A user | A search that raises already ends its campaign. Weighing did not. |

## Three layers

1. **Check every field before saving.** A test puts each of 14 odd values in each place of a real result, `needs` and the genome included. Whatever is accepted must then be bred from, handed over, weighed and shown.
   It found a field that we had passed over, `position`.
2. **Readers get by without what older releases let in.** `needs` that cannot be read count as none. If weighing raises all the same, the summary keeps its fronts and no contenders.
3. **An owner that keeps failing ends the campaign, and says why.** That takes three errors in a minute on one server, other than of files, pipes, memory or the store. Those still pass the campaign on, since
   [ending it for them](bugs/breeders-that-die-before-reading-the-log.md) would stop one that finishes by itself. Its results stay, and `extend` tries again.

The third alone would have ended the hang, but each such campaign would then have failed, and could not be archived.

## What the check costs

On 107 real results for 64 GPUs, the best of seven runs on one core:

| Way | µs a result |
| --- | --- |
| Loops in Python over ranges of fields | 27.6 |
| **A struct with bounds, converted by msgspec** | **12.3**: 7.0 for the genome, 2.3 for the numbers, 1.3 for `needs` |
| Bounds on `Result` itself | Not built. It would be nearly free, but a stored result that breaks one could never be read again. |

The service spends about 980 µs on a result in all.

A report is cut to length, and not refused. Refusing closes the connection, and an honest worker would send the same long message again.
