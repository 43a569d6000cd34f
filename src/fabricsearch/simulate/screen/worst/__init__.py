"""Find the worst failure. Each is simulated, shown to equal one that is, or bounded by one."""
