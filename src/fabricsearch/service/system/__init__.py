"""What the operating system provides: files, child processes, cores and logging."""
