#!/bin/sh
# Fuzzes with libFuzzer: fuzz.sh SECONDS [TARGET...]. The targets run side by side, a core each.
# Corpora, logs and any input that fails are kept in target/fuzz/TARGET. Move that input into the
# corpus, and every later run begins by trying it.
set -eu

seconds=$1
shift
[ $# -gt 0 ] || set -- parquet csv fits votable parcels requests deliveries statements flight-sql http xmatch
folder=${CARGO_TARGET_DIR:-target}/fuzz
host=$(rustc --print host-tuple)

# These are stable options. Naming the target keeps them from build scripts, which lack libFuzzer.
coverage="-Cpasses=sancov-module"
for option in level=3 inline-8bit-counters pc-table trace-compares; do
    coverage="$coverage -Cllvm-args=-sanitizer-coverage-$option"
done
RUSTFLAGS=$coverage cargo build --release --locked --target "$host" --target-dir "$folder/build" \
    --package skyweave-fuzz --features libfuzzer-sys --config profile.release.opt-level=1 \
    --config profile.release.debug-assertions=true \
    --config 'profile.release.package."*".debug-assertions=false' \
    --config profile.release.overflow-checks=true \
    --config 'profile.release.package."*".overflow-checks=false'

# libFuzzer's main, unlike Rust's, would let a closed socket end the process.
trap '' PIPE

fuzz() {
    mkdir -p "$folder/$1/corpus"
    FUZZ_TARGET=$1 FUZZ_CORPUS=$folder/$1/corpus "$folder/build/$host/release/guided" \
        -max_total_time="$seconds" -timeout=30 -rss_limit_mb=3072 -max_len=65536 \
        -artifact_prefix="$folder/$1/" "$folder/$1/corpus" >"$folder/$1/log" 2>&1 ||
        { echo "$1 failed; see $folder/$1/log"; return 1; }
    echo "$1: $(tail -n 1 "$folder/$1/log")"
}

jobs=
for target; do
    fuzz "$target" &
    jobs="$jobs $!"
done
status=0
for job in $jobs; do
    wait "$job" || status=1
done
exit $status
