"""Reads a table slowly over HTTP/1.0, and takes an orderly close for its end, as nginx does."""

import socket
import ssl
import time
from urllib.parse import urlencode

import skyweave

BYTES_PER_SECOND = 2_000_000
CHUNK_BYTES = 1 << 15
SILENCE_SECONDS = 15


def count_rows(address, console, query):
    form = urlencode({"LANG": "ADQL", "RESPONSEFORMAT": "csv", "QUERY": query})
    request = f"GET /tap/sync?{form} HTTP/1.0\r\nHost: {address[0]}\r\n"
    request += f"Authorization: Bearer {console.token}\r\n\r\n"
    try:
        reply = b"".join(_exchange(address, console.authority, request.encode()))
    except OSError as error:
        raise skyweave.Unavailable(repr(error)) from None
    head, _, body = reply.partition(b"\r\n\r\n")
    if head.split()[1:2] != [b"200"]:
        raise skyweave.Unavailable(repr(reply[:300]))
    return body.count(b"\n") - 1


def _exchange(address, authority, request):
    """TLS is done in memory, for Python's own sockets can mistake a reset for an orderly close."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=authority)
    tls = context.wrap_bio(incoming, outgoing, server_hostname=address[0])
    with socket.socket() as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CHUNK_BYTES)
        link.settimeout(SILENCE_SECONDS)
        link.connect(address)
        while True:
            try:
                request = request[tls.write(request) :] if request else request
                if not (chunk := tls.read(CHUNK_BYTES)):
                    return
                yield chunk
            except ssl.SSLZeroReturnError:
                return
            except ssl.SSLWantReadError:
                if outgoing.pending:
                    link.sendall(outgoing.read())
                if not (chunk := link.recv(CHUNK_BYTES)):
                    return
                incoming.write(chunk)
                time.sleep(len(chunk) / BYTES_PER_SECOND)
