"""The distributed system: three programs, and what they share.

- `server` answers the API, commits results and runs the searches.
- `worker` scores wirings on a machine's cores.
- `node` supervises etcd and a machine's servers, and has the operator's commands.
- `log`, `wire`, `pool`, `common` and `system` serve more than one of them.
"""
