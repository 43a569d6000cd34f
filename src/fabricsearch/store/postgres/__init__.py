"""The store on PostgreSQL. Start at `store.py`, and see journal/postgresql.md."""
