"""A server answers the API, owns partitions and campaigns, and forks their breeders.

`main` is a cluster's server, and `embedded` the one that `run` starts over SQLite.
"""
