# Spraying by the capacity ahead

Split by the next link alone, one missing cable of 32 doubled a transfer from 0.100 to 0.201 s. Weighed, it takes 0.104 s.

## Cost

An exact screen takes half as long again.
