"""A node on its machine: its folder, certificates, ports and child processes."""
