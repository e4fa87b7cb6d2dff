PYTHON ?= python3
BIN := .venv/bin
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
COMPILED := .venv/bytecode .venv/solver-kernels .venv/data-kernels
# This also works while pip reinstalls the package with the development tools.
SOURCE_PYTHON := PYTHONPATH=src $(BIN)/python
PYTEST := PATH="$(abspath $(BIN)):$$PATH" $(BIN)/pytest --dist worksteal
# Some tests only wait for a timeout, so there are more test processes than cores.
TEST_PROCESSES ?= $(shell echo $$(( 5 * $$(nproc) / 4 )))
# A fault test's cluster needs two cores. On one, its readers leave little CPU time for rounds.
FAULT_TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) + 1) / 2 )))
UNIT_TEST_PACKAGES := formats membership model node operations protocol rows runtime scheduling \
	scoring server solver storage synthetic training transport worker

# Debian 12 installs etcd 3.4, and some tests also run 3.5.
export ETCD_35_DIRECTORY ?= $(abspath .venv/etcd/usr/bin)

# Otherwise every test process compiles every test module.
unexport PYTHONDONTWRITEBYTECODE
MAKEFLAGS += --no-print-directory

.PHONY: demo test test-unit lint references system-packages

demo: .venv/installed
	@$(MAKE) --jobs $(COMPILED)
	$(BIN)/dualgap demo

test: .venv/installed
	@$(MAKE) --jobs $(COMPILED) system-packages $(ETCD_35_DIRECTORY)/etcd $(BIN)/promtool $(BIN)/helm lint
	$(PYTEST) --numprocesses $(TEST_PROCESSES) --maxprocesses 16 --ignore tests/faults
	$(PYTEST) --numprocesses $(FAULT_TEST_PROCESSES) --maxprocesses 8 tests/faults

test-unit: .venv/installed-dev
	@$(MAKE) --jobs $(COMPILED) system-packages
	$(PYTEST) --numprocesses $$(nproc) -m "not slow" $(addprefix tests/,$(UNIT_TEST_PACKAGES))

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# A test fails if docs/cli-reference.md or docs/python-reference.md differs from the source.
references: .venv/installed-dev
	$(BIN)/python docs/write_references.py docs

# The tests run etcd, curl and the Java example, and open the dashboard in Chromium.
system-packages:
	@command -v etcd >/dev/null && command -v chromium >/dev/null && command -v javac >/dev/null && \
		command -v curl >/dev/null && \
		test -e /usr/share/java/lz4-java.jar && test -e /usr/share/java/gson.jar || \
		($(SUDO) apt-get update -qq && $(SUDO) apt-get install -y -qq etcd-server chromium curl \
			default-jdk-headless liblz4-java libgoogle-gson-java)

$(ETCD_35_DIRECTORY)/etcd: | system-packages
	.ci/unpack-package .venv/etcd etcd-server

# It tests the alert rules. Debian 12 has it only in a package that starts a Prometheus server.
$(BIN)/promtool: | system-packages
	.ci/unpack-package .venv/promtool promtool
	ln -sf ../promtool/usr/bin/promtool $@

# Debian has no Helm. Without it and without micromamba, the tests of the chart are skipped.
$(BIN)/helm: | .venv/installed
	@if helm=$$(command -v helm); then ln -sf "$$helm" $@; \
	elif command -v micromamba >/dev/null; then \
		micromamba create --quiet --yes --prefix $(abspath .venv/helm) --channel conda-forge kubernetes-helm && \
		ln -sf ../helm/bin/helm $@; \
	else echo "install helm or micromamba to test the Helm chart"; fi

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --editable .
	touch $@

.venv/installed-dev: .venv/installed
	$(BIN)/pip install --quiet --no-compile --editable ".[dev]"
	touch $@

# pip would compile on one core, and would omit src. Like pip, this ignores invalid files.
.venv/bytecode: .venv/installed
	-$(BIN)/python -m compileall -qq -j 0 -x /tests/ src .venv/lib
	touch $@

.venv/solver-kernels: .venv/installed
	$(SOURCE_PYTHON) -m dualgap.cluster.compiler_process
	touch $@

# Otherwise each parser process of each concurrent import compiles these kernels itself.
.venv/data-kernels: .venv/installed
	$(SOURCE_PYTHON) -m dualgap generate $@.sample --rows 100 --partitions 1 --format libsvm
	$(SOURCE_PYTHON) -c "from dualgap.formats.readers import ReadOptions, read_rows; \
		list(read_rows('$@.sample/part-00000.libsvm', ReadOptions()))"
	touch $@
