"""Fault tests from outside: load, a record of what was sent and told, and a checker.

Nothing here imports `fabricsearch`. It knows the commands, the HTTP API and the worker protocol
as the docs describe them.
"""
