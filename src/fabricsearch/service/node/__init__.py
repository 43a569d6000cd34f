"""A node: the supervisor of one etcd member and its servers.

Its packages import only from those before them: `policy`; `etcd_files` and `host`; `peers` and
`storage`; `catch_up` and `scrub`; `supervise`.
"""
