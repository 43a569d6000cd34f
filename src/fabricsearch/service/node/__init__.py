"""A node: the supervisor of one etcd member and its servers."""
