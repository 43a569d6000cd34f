"""The node's process, which runs its etcd member and its servers."""
