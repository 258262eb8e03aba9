# Each target installs what it needs. `make build` leaves .venv/bin/skyweave and the Python package.

export PATH := $(PATH):$(HOME)/.cargo/bin

PYTHON := .venv/bin/python
VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
RELEASE := $(or $(CARGO_TARGET_DIR),target)/release

# Every cargo command takes the whole workspace in one profile, so that DataFusion is built once.
CARGO_FLAGS := --workspace --release --locked

# Tests have assertions and overflow checks in our own crates, on the same builds of the others.
CHECKED := $(foreach check,debug-assertions overflow-checks,\
	--config 'profile.release.$(check)=true' --config 'profile.release.package."*".$(check)=false')

.PHONY: build test simulate audit lint fuzz demo cluster-demo clean tools
.NOTPARALLEL:

# Asking for examples turns on the features that the tests' dependencies need, as `cargo test` will.
build: tools .venv/installed .venv/bin/etcd
	cargo build $(CARGO_FLAGS) --lib --bins --examples
	install $(RELEASE)/lib_native.so python/skyweave/_native.abi3.so
	install $(RELEASE)/skyweave .venv/bin/skyweave

test: export SKYWEAVE_ETCD ?= $(CURDIR)/.venv/bin/etcd
test: lint build
	cargo test $(CARGO_FLAGS) $(CHECKED)
	$(PYTHON) -m pytest

# A range of seeds is summed up, and a single one is replayed with its trace.
SEEDS ?= 0..1000
simulate: tools
	cargo build $(CARGO_FLAGS) $(CHECKED) --bin simulate --examples
	$(RELEASE)/simulate $(SEEDS)

# Partitions between real processes, in network namespaces. It needs Linux, iproute2 and root.
SEED ?= 1
audit: build
	unshare --net $(PYTHON) -m tests.audit partitions --seed $(SEED)

lint: tools .venv/installed
	cargo fmt --all --check
	.venv/bin/ruff check
	.venv/bin/ruff format --check
	cargo clippy $(CARGO_FLAGS) --all-targets -- -D warnings

# `make fuzz FOR_SECONDS=3600 TARGETS="parquet parcels"`. It needs a C++ compiler.
fuzz: tools
	scripts/fuzz.sh $(or $(FOR_SECONDS),600) $(TARGETS)

demo: build
	$(PYTHON) examples/night.py

cluster-demo: build
	.venv/bin/skyweave bench night --local-nodes 20 --racks 5 --scale 0.01 --kill-rack-at 18

clean:
	rm -rf .venv target python/skyweave/_native.abi3.so .pytest_cache .ruff_cache

tools:
	@scripts/set-up.sh

# A cluster's ledger. Skyweave finds it beside its own binary.
.venv/bin/etcd: | .venv/installed
	scripts/install-etcd.sh .venv/bin

# The package is used in place, as an editable install would be.
.venv/installed: requirements-dev.txt | tools
	python3 -m venv .venv
	$(PYTHON) -m pip install --quiet --disable-pip-version-check -r requirements-dev.txt
	cd "$$($(PYTHON) -c 'import site; print(site.getsitepackages()[0])')" && \
		echo "$(CURDIR)/python" > skyweave.pth && mkdir -p skyweave-$(VERSION).dist-info && \
		printf 'Metadata-Version: 2.1\nName: skyweave\nVersion: $(VERSION)\n' > skyweave-$(VERSION).dist-info/METADATA
	touch $@
