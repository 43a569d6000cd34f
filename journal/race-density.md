# A denser fine front, and what held up an ending

## The problem

By screens the whole job's fronts matched 98 to 100% of the reference, but by fresh fine scores only 93 to 99%. We suspected the race, and luck in particular.
