PYTHON ?= python3
BIN := .venv/bin
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
# Many tests start a cluster of several processes, so there are fewer test processes than cores.
TEST_PROCESSES ?= $(shell echo $$(( (3 * $$(nproc) + 1) / 4 )))

.PHONY: demo test lint system-packages

demo: .venv/installed
	$(BIN)/dualgap demo

test: lint system-packages
	PATH="$(abspath $(BIN)):$$PATH" $(BIN)/pytest --dist worksteal --numprocesses $(TEST_PROCESSES) --maxprocesses 8

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# The tests run etcd, and open the dashboard in Chromium.
system-packages:
	@command -v etcd >/dev/null && command -v chromium >/dev/null || \
		($(SUDO) apt-get update -qq && $(SUDO) apt-get install -y -qq etcd-server chromium)

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable .
	$(BIN)/python -c "from dualgap.solver.warmup import load_kernels; load_kernels()"
	touch $@

.venv/installed-dev: .venv/installed
	$(BIN)/pip install --quiet --editable ".[dev]"
	touch $@
