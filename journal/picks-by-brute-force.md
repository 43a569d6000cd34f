# Picks and fronts, held against scoring every wiring

## Ties

On the 64 GPUs of the find, all 322 wirings got fine scores. The rule for ties left one of 16 settled picks with a regret of 4.15%.
