PYTHON ?= python3
BIN := $(CURDIR)/.venv/bin
ETCD_DIR := $(CURDIR)/.tools/etcd
export PATH := $(BIN):$(PATH):$(ETCD_DIR)/usr/bin
# Packages are installed without bytecode, so Python must keep what it compiles on first import.
unexport PYTHONDONTWRITEBYTECODE

# The demo's budget grows with the cores, from 200 on two to 20,000 on 32.
# About the first 100 evaluations go to textbook designs.
CORES := $(shell $(PYTHON) -c 'import os; print(len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count())')
DEMO_EVALUATIONS ?= $(shell $(PYTHON) -c 'print(max(200, 660 * $(CORES) - 1120))')

.PHONY: demo install wheel test test-quick test-slow test-all lint etcd postgresql pins clean

demo: install
	$(BIN)/fabricsearch run examples/16k.yaml --out out/demo --evaluations $(DEMO_EVALUATIONS)

install: .venv/installed

# With the kernels for both kinds of x86-64, so that workers start without compiling.
wheel: install
	scripts/build-wheel dist

PYTEST := $(BIN)/pytest -n auto --dist loadgroup --no-loadscope-reorder

# mypy has one core, so the tests run beside it.
test: .venv/installed-dev etcd postgresql
	$(MAKE) --no-print-directory --jobs 2 lint test-quick

test-quick: .venv/installed-dev etcd postgresql
	$(PYTEST) -m 'not slow'

# The service, real clusters, faults and the longer numerical tests: see tests/slow.txt.
test-slow: .venv/installed-dev etcd postgresql
	$(PYTEST) -m slow

test-all: test
	$(MAKE) test-slow

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

etcd:
	@command -v etcd >/dev/null || scripts/unpack-etcd $(ETCD_DIR)

postgresql:
	@command -v initdb >/dev/null || [ -n "$(wildcard $(addsuffix usr/lib/postgresql/*/bin/initdb,/ .tools/postgresql/))" ] \
		|| scripts/unpack-postgresql .tools/postgresql

# Pin the versions that are installed now.
pins: .venv/installed-dev
	$(BIN)/pip freeze --exclude-editable > constraints.txt

clean:
	rm -rf .venv .tools out

.venv/installed-dev: EXTRAS := [dev]
.venv/installed .venv/installed-dev: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --constraint constraints.txt --editable '.$(EXTRAS)'
	touch $(sort .venv/installed $@)
