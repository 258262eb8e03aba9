# Each target installs what it needs. `make build` leaves .venv/bin/skyweave and the Python package.

# It must be the same in a make within a make, for pyo3 is built again whenever it changes.
export PATH := $(PATH)$(if $(findstring $(HOME)/.cargo/bin,$(PATH)),,:$(HOME)/.cargo/bin)

PYTHON := .venv/bin/python
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
TARGET := $(or $(CARGO_TARGET_DIR),target)
RELEASE := $(TARGET)/release

# Every cargo command takes the whole workspace in one profile, so that DataFusion is built once.
CARGO_FLAGS := --workspace --release --locked

# All tests run on one build, which has assertions and overflow checks in our own crates. `make build` has
# neither, for a panic in applying a ledger's entry would stop every gateway. See journal/0760-one-build-for-the-tests.md.
CHECKED := $(foreach check,debug-assertions overflow-checks,\
	--config 'profile.release.$(check)=true' --config 'profile.release.package."*".$(check)=false')

# Asking for examples turns on the features that the tests' dependencies need, as `cargo test` will.
COMPILE := cargo build $(CARGO_FLAGS) --lib --bin skyweave --examples
install_from = install $(1)/lib_native.so python/skyweave/_native.abi3.so && install $(1)/skyweave .venv/bin/skyweave

.PHONY: build quick wheel test simulate audit lint fuzz references demo cluster-demo clean tools
.PHONY: test-compile test-untimed test-rust test-python test-oldest test-nights test-known-issues
.PHONY: test-tools test-builds test-installs test-command test-seeds test-rust-docs test-python-untimed

# Two targets may install the same thing, so only `test` says which can run side by side.
ifeq ($(MAKELEVEL),0)
.NOTPARALLEL:
endif

build: tools .venv/installed
	$(COMPILE)
	$(call install_from,$(RELEASE))

# For daily work. `make quick` is `make build` with less optimisation, and compiles only what an edit touched.
# `make quick CRATE=ledger` runs that crate's tests instead, and `ONLY=objects` those with that in their names.
quick: tools .venv/installed
ifdef CRATE
	cargo test --profile quick --package skyweave-$(CRATE) --package skyweave-python --tests -- $(ONLY)
else
	cargo build --profile quick --workspace --lib --bin skyweave --bin simulate --examples
	$(call install_from,$(TARGET)/quick)
endif

# The wheel in dist/ has the package and the command. On Linux it is linked by zig against glibc 2.17,
# so that it runs on systems much older than the one that built it.
WHEEL_TOOLS := $(TARGET)/wheel-tools
wheel: tools
	python3 -m venv $(WHEEL_TOOLS)
	$(WHEEL_TOOLS)/bin/pip install --quiet --disable-pip-version-check maturin==1.17.3 ziglang==0.15.2
	rm -rf dist
	. $(WHEEL_TOOLS)/bin/activate && maturin build --release --out dist \
		$(if $(filter Linux,$(shell uname)),--zig --compatibility manylinux2014)

# The phases run in turn. It leaves the tests' build in .venv, so run `make build` before you time anything.
test: tools
	@CARGO_TERM_QUIET=true MAKE="$(MAKE)" scripts/phases.sh \
		test-compile test-untimed test-rust test-python test-oldest test-nights test-known-issues

CORES := $(shell getconf _NPROCESSORS_ONLN)
TEST_PROGRAMS := $(TARGET)/test-programs.json

# These two phases fill the machine, so nothing in them has a time limit. The seeds' time is simulated.
test-compile: test-builds test-installs lint
test-untimed: test-seeds test-rust-docs test-python-untimed

# Fault tests have time limits, so from here on the machine must not be full by accident.
test-rust:
	$(PYTHON) scripts/rust_tests.py rest < $(TEST_PROGRAMS)

# Each of pytest's workers has one cluster at a time.
WORKERS ?= $(shell echo $$(( $(CORES) / 5 )))
test-python:
	$(PYTHON) -m pytest -n $(WORKERS) --no-loadscope-reorder --durations=30 -m 'not untimed and not night and not known_issue'

# Tables from other libraries, with the oldest versions of those that the package supports.
OLDEST := $(TARGET)/oldest
test-oldest:
	python3 -m venv $(OLDEST)
	$(OLDEST)/bin/pip install --quiet --disable-pip-version-check -r requirements-oldest.txt \
		$$(grep ^pytest requirements-dev.txt)
	PYTHONPATH=python $(OLDEST)/bin/python -m pytest tests/test_libraries.py tests/files/test_datasets.py

# The audit's nights have the cores and the disk to themselves.
test-nights:
	$(PYTHON) -m pytest --durations=5 -m night tests

# The known issues are expected to fail. Only the light ones run, a few at a time.
test-known-issues:
	$(PYTHON) -m pytest -m known_issue tests/known_issues

# Tests are built first, to fill the cores that DataFusion leaves idle.
test-builds: tools
	mkdir -p $(TARGET)
	cargo test $(CARGO_FLAGS) $(CHECKED) --no-run --message-format json-render-diagnostics > $(TEST_PROGRAMS)

test-installs: test-tools .venv/installed

# The tests' build has compiled everything that this needs, but for the Python module.
test-command: tools .venv/installed
	$(COMPILE) $(CHECKED)
	$(call install_from,$(RELEASE))

test-seeds:
	nice $(PYTHON) scripts/rust_tests.py seeds < $(TEST_PROGRAMS)

test-rust-docs: test-command
	cargo test $(CARGO_FLAGS) $(CHECKED) --doc

test-python-untimed: test-command
	$(PYTHON) -m pytest -n $(CORES) --durations=10 -m untimed tests

# A range of seeds is summed up, and a single one is replayed with its trace.
SEEDS ?= 0..1000
simulate: tools
	cargo build $(CARGO_FLAGS) $(CHECKED) --bin simulate --examples
	$(RELEASE)/simulate $(SEEDS)

# Every audited night, with partitions and full disks too. It needs Linux, iproute2, Python 3.11 and root.
SEED ?= 1
audit: test-tools build
	$(PYTHON) -m tests.audit.replaced_machine
	$(PYTHON) -m tests.audit.whole --seed $(SEED)
	$(PYTHON) -m tests.audit.lasting.whole --seed $(SEED)

# Clippy has a folder of its own, so that it neither waits for a build nor holds one up.
lint: tools .venv/installed
	cargo fmt --all --check
	.venv/bin/ruff check
	.venv/bin/ruff format --check
	.venv/bin/mypy
	nice cargo clippy $(CARGO_FLAGS) --target-dir $(TARGET)/lint --all-targets -- -D warnings

# `make fuzz FOR_SECONDS=3600 TARGETS="parquet parcels"`. It needs a C++ compiler.
fuzz: tools
	scripts/fuzz.sh $(or $(FOR_SECONDS),600) $(TARGETS)

references: build
	$(PYTHON) scripts/references.py
	$(PYTHON) scripts/journal_index.py

demo: build
	$(PYTHON) examples/night.py

cluster-demo: build
	$(PYTHON) examples/lost_rack.py

clean:
	rm -rf .venv dist target python/skyweave/_native.abi3.so .mypy_cache .pytest_cache .ruff_cache

tools:
	@scripts/set-up.sh

# Other people's clients, which only the tests run. Of Prometheus, they need only `promtool`.
test-tools: tools
	@scripts/set-up.sh ps:procps stilts chromium chromedriver:chromium-driver promtool:prometheus \
		/usr/share/java/starlink-ecsv.jar:starlink-ecsv-java

# The package is used in place, as an editable install would be.
.venv/installed: requirements-dev.txt | tools
	python3 -m venv .venv
	$(PYTHON) -m pip install --quiet --disable-pip-version-check -r requirements-dev.txt
	cd "$$($(PYTHON) -c 'import site; print(site.getsitepackages()[0])')" && \
		echo "$(CURDIR)/python" > skyweave.pth && mkdir -p skyweave-$(VERSION).dist-info && \
		printf 'Metadata-Version: 2.1\nName: skyweave\nVersion: $(VERSION)\n' > skyweave-$(VERSION).dist-info/METADATA
	touch $@
