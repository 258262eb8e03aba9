#!/bin/sh
# Makes each target in turn, stops at the first that fails, and ends by saying how long each took.
set -eu
cd "$(dirname "$0")/.."

report=""
status=0
began=$(date +%s)
for target in "$@"; do
    echo "== $target"
    start=$(date +%s)
    "${MAKE:-make}" --no-print-directory -j "$target" || status=$?
    report="$report$(printf '\n%6d s  %s' $(($(date +%s) - start)) "$target")"
    if [ $status != 0 ]; then
        report="$report FAILED"
        break
    fi
done
printf '%s\n%6d s  in all\n' "$report" $(($(date +%s) - began))
exit $status
