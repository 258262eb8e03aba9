# Each target installs what it needs. `make build` leaves .venv/bin/skyweave and the Python package.

# It must be the same in a make within a make, for pyo3 is built again whenever it changes.
export PATH := $(PATH)$(if $(findstring $(HOME)/.cargo/bin,$(PATH)),,:$(HOME)/.cargo/bin)

PYTHON := .venv/bin/python
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
TARGET := $(or $(CARGO_TARGET_DIR),target)
RELEASE := $(TARGET)/release

# Every cargo command takes the whole workspace in one profile, so that DataFusion is built once.
CARGO_FLAGS := --workspace --release --locked

# Tests have assertions and overflow checks in our own crates, on the same builds of the others.
CHECKED := $(foreach check,debug-assertions overflow-checks,\
	--config 'profile.release.$(check)=true' --config 'profile.release.package."*".$(check)=false')

# Asking for examples turns on the features that the tests' dependencies need, as `cargo test` will.
COMPILE := cargo build $(CARGO_FLAGS) --lib --bin skyweave --examples

.PHONY: build quick wheel test simulate audit lint fuzz references demo cluster-demo clean tools
.PHONY: test-tools test-builds test-installs test-seeds test-rust-docs

# Two targets may install the same thing, so only `test` says which can run side by side.
ifeq ($(MAKELEVEL),0)
.NOTPARALLEL:
endif

build: tools .venv/installed
	$(COMPILE)
	install $(RELEASE)/lib_native.so python/skyweave/_native.abi3.so
	install $(RELEASE)/skyweave .venv/bin/skyweave

# For daily work. `make quick` is `make build` with less optimisation, and compiles only what an edit touched.
# `make quick CRATE=ledger` runs that crate's tests instead, and `ONLY=objects` those with that in their names.
quick: tools .venv/installed
ifdef CRATE
	cargo test --profile quick --package skyweave-$(CRATE) --package skyweave-python --tests -- $(ONLY)
else
	cargo build --profile quick --workspace --lib --bin skyweave --bin simulate --examples
	install $(TARGET)/quick/lib_native.so python/skyweave/_native.abi3.so
	install $(TARGET)/quick/skyweave .venv/bin/skyweave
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

# Fault tests have time limits, so the machine must not be full by accident. Only the seeds run beside
# the compiler, for their time is simulated. Each of pytest's workers has one cluster at a time.
# The audit's nights come afterwards, and have the cores and the disk to themselves.
# The known issues come last. They are expected to fail. Only the light ones run, a few at a time.
WORKERS ?= $(shell echo $$(( $$(getconf _NPROCESSORS_ONLN) / 5 )))
TEST_PROGRAMS := $(TARGET)/test-programs.json
test: tools
	CARGO_TERM_QUIET=true $(MAKE) --no-print-directory -j test-builds test-installs lint
	CARGO_TERM_QUIET=true $(MAKE) --no-print-directory -j test-seeds test-rust-docs
	$(PYTHON) scripts/rust_tests.py rest < $(TEST_PROGRAMS)
	$(PYTHON) -m pytest -n $(WORKERS) --no-loadscope-reorder --durations=30 -m 'not night and not known_issue'
	$(PYTHON) -m pytest --durations=5 -m night tests
	$(PYTHON) -m pytest -m known_issue tests/known_issues

# What runs side by side is quiet, so that a failure is easy to find on the screen.
# Tests are built first, to fill the cores that DataFusion leaves idle.
test-builds: tools
	mkdir -p $(TARGET)
	cargo test $(CARGO_FLAGS) $(CHECKED) --no-run --message-format json-render-diagnostics > $(TEST_PROGRAMS)

# The seeds take the cores that the second build leaves idle.
test-seeds:
	nice $(PYTHON) scripts/rust_tests.py seeds < $(TEST_PROGRAMS)

# `build` leaves the command without assertions in $(RELEASE), so the tests' own is put back.
test-rust-docs: build
	$(MAKE) --no-print-directory test-builds
	cargo test $(CARGO_FLAGS) $(CHECKED) --doc

test-installs: test-tools .venv/installed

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

# Other people's clients, which only the tests run.
test-tools: tools
	@scripts/set-up.sh ps:procps stilts chromium chromedriver:chromium-driver \
		/usr/share/java/starlink-ecsv.jar:starlink-ecsv-java

# The package is used in place, as an editable install would be.
.venv/installed: requirements-dev.txt | tools
	python3 -m venv .venv
	$(PYTHON) -m pip install --quiet --disable-pip-version-check -r requirements-dev.txt
	cd "$$($(PYTHON) -c 'import site; print(site.getsitepackages()[0])')" && \
		echo "$(CURDIR)/python" > skyweave.pth && mkdir -p skyweave-$(VERSION).dist-info && \
		printf 'Metadata-Version: 2.1\nName: skyweave\nVersion: $(VERSION)\n' > skyweave-$(VERSION).dist-info/METADATA
	touch $@
