"""The work that commands do on this machine, with no cluster."""
