# An image with the command and the Python package. Run `make wheel` first.
FROM python:3.12-slim-bookworm

RUN --mount=target=/source \
    pip install --no-cache-dir /source/dist/*manylinux*"$(uname -m)".whl && \
    useradd --create-home skyweave && install -d -o skyweave /data

USER skyweave
WORKDIR /data
ENTRYPOINT ["skyweave"]
CMD ["--help"]
