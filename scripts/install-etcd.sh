#!/bin/sh
# Puts the etcd of Debian's or Ubuntu's etcd-server package into the folder given.
# The package is unpacked and not installed, since installing it starts a system service.
set -eu

destination=${1:?"usage: $0 FOLDER"}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

download() {
    (cd "$scratch" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download etcd-server)
}

if ! command -v apt-get >/dev/null; then
    echo "$0 needs apt-get. Install etcd 3.4.23 or newer and set SKYWEAVE_ETCD to its path." >&2
    exit 1
fi
if ! download; then
    if [ "$(id -u)" -ne 0 ]; then
        echo "Cannot download etcd-server. Run 'sudo apt-get update' and try again." >&2
        exit 1
    fi
    apt-get -qq update
    download
fi
dpkg -x "$scratch"/etcd-server_*.deb "$scratch/package"
install -D "$scratch/package/usr/bin/etcd" "$destination/etcd"
"$destination/etcd" --version | head -n 1
