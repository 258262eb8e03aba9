#!/bin/sh
# Installs the wheel given into a new environment outside the checkout, and checks a match there.
set -eu

wheel=${1:?"usage: $0 WHEEL"}
[ "$(wc -c <"$wheel")" -lt 80000000 ] || { echo "$wheel is over 80 MB." >&2; exit 1; }
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

python3 -m venv "$scratch/venv"
PATH=$scratch/venv/bin:$PATH
pip install --quiet --disable-pip-version-check "$wheel"
cd "$scratch"
skyweave synth sky data
skyweave match data/optical data/infrared --radius 1 -o pairs.parquet
skyweave verify data/optical data/infrared pairs.parquet --radius 1
python - <<'PYTHON'
import pyarrow.parquet as pq
import skyweave

with skyweave.open("sky") as sky:
    sky.ingest("infrared", "data/infrared")
    pairs = sky.match("data/optical", "infrared", radius=1).count()
assert pairs == pq.read_metadata("pairs.parquet").num_rows > 0
PYTHON
