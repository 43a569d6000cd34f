"""etcd's own files: the bbolt store, the write-ahead log and Raft's snapshots.

No other package knows their byte layouts.
"""
