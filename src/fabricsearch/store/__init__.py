"""The ordered, fenced log, over etcd or SQLite."""
