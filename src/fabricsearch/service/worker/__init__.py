"""The worker agent: its decisions, and its connections to the servers.

An agent holds no more re-checks than it has evaluators, but a team that is owed time may hold its
share of them.
"""
