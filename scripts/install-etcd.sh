#!/bin/sh
# Puts the version of etcd that Skyweave has been tested with into the folder given.
# It is the one that SKYWEAVE_ETCD names, or else that of the system's etcd-server package.
# The package is unpacked and not installed, since installing it starts a system service.
set -eu

destination=${1:?"usage: $0 FOLDER"}
launcher=$(dirname "$0")/../crates/launcher/src/ledger_member/etcd.rs
tested=$(sed -n 's/^const TESTED_VERSION: &str = "\(.*\)";/\1/p' "$launcher")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

refuse() {
    echo "$1 A cluster needs exactly etcd $tested, which is the version in Debian 12." >&2
    echo "Get it from https://github.com/etcd-io/etcd/releases/tag/v$tested, and set SKYWEAVE_ETCD to its path." >&2
    exit 1
}

download() {
    (cd "$scratch" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download etcd-server)
}

etcd=${SKYWEAVE_ETCD:-}
if [ ! -x "$etcd" ]; then
    command -v apt-get >/dev/null || refuse "This system has no apt-get."
    if ! download; then
        if [ "$(id -u)" -ne 0 ]; then
            echo "Cannot download etcd-server. Run 'sudo apt-get update' and try again." >&2
            exit 1
        fi
        apt-get -qq update
        download
    fi
    dpkg -x "$scratch"/etcd-server_*.deb "$scratch/package"
    etcd=$scratch/package/usr/bin/etcd
fi

# On an ARM processor etcd does nothing at all without this setting.
found=$(ETCD_UNSUPPORTED_ARCH=arm64 "$etcd" --version | sed -n 's/^etcd Version: //p')
[ "$found" = "$tested" ] || refuse "The etcd that was found is of version ${found:-unknown}."
[ "$etcd" -ef "$destination/etcd" ] || install -D "$etcd" "$destination/etcd"
echo "Installed etcd $found in $destination."
