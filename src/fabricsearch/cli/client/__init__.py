"""Campaigns as Python sees them: on a service, in a run's folder or in an archive."""
