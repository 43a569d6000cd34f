apiVersion: v2
name: fabricsearch
description: Stateless servers over PostgreSQL, and workers that scale with the backlog
type: application
version: 0.9.0
appVersion: 0.9.0
