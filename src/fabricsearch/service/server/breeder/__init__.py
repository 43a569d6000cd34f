"""The owner of a campaign: it leases out what the search proposes, and writes `done`."""
