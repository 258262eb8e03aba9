# An image with the command, the Python package and etcd. Run `make wheel` first.
# Debian 12 has the version of etcd that a cluster needs.
FROM python:3.12-slim-bookworm

RUN --mount=target=/source \
    pip install --no-cache-dir /source/dist/*manylinux*"$(uname -m)".whl && \
    /source/scripts/install-etcd.sh /usr/local/bin && \
    rm -rf /var/lib/apt/lists/* && \
    useradd --create-home skyweave && install -d -o skyweave /data

USER skyweave
WORKDIR /data
ENTRYPOINT ["skyweave"]
CMD ["--help"]
