"""When a member may run, from what the nodes report. No I/O."""
