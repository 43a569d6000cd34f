# A what-if under a cap on power did not name its copy

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of the fixes to futures. An export by its key drew 2,252 W under a cap of 1,500. The sentence on exporting from the copy came only with a cap on the order. It now comes with either. It has no test of its own.
