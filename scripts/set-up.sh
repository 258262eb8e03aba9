#!/bin/sh
# Installs whichever of the build's tools are missing, on Debian or Ubuntu. Each argument is one more
# command that is needed, from the package of the same name or the one that follows a colon. An absolute
# path is one of Debian's files, which other systems are not asked for.
set -eu
cd "$(dirname "$0")/.."

has() { command -v "$1" >/dev/null; }

packages=""
has cc && has c++ || packages="$packages build-essential"
python3 -c 'import ensurepip' 2>/dev/null || packages="$packages python3-venv python3-dev"
has cargo || has curl || packages="$packages ca-certificates curl"
for command in "$@"; do
    case $command in
    /*) [ -e "${command%:*}" ] || ! has apt-get ;;
    *) has "${command%:*}" ;;
    esac || packages="$packages ${command#*:}"
done
if [ -n "$packages" ]; then
    has apt-get || { echo "Install the equivalents of:$packages" >&2; exit 1; }
    as_root=$([ "$(id -u)" = 0 ] || echo sudo)
    $as_root apt-get update
    $as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends $packages
    # The package of promtool also brings a server, which nobody asked for.
    case "$packages " in
    *" prometheus "*) [ ! -d /run/systemd/system ] || $as_root systemctl disable --now prometheus ;;
    esac
fi

python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' ||
    { echo "Skyweave needs Python 3.10 or later as python3." >&2; exit 1; }

needed=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
if ! has cargo; then
    curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs |
        sh -s -- -y --no-modify-path --profile minimal -c clippy -c rustfmt --default-toolchain "$needed"
fi
found=$(cargo --version | cut -d' ' -f2)
if ! printf '%s\n' "$needed" "$found" | sort -CV; then
    echo "Skyweave needs Rust $needed or later, and this is $found. Run 'rustup update stable'." >&2
    exit 1
fi
if has rustup && ! { cargo clippy --version && cargo fmt --version; } >/dev/null 2>&1; then
    rustup component add clippy rustfmt
fi
