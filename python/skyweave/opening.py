"""Opening a store, or reaching a cluster."""

from __future__ import annotations

import os
from functools import partial
from typing import Any

from skyweave import _arguments, _native
from skyweave._arguments import flag, integer, radius_arcsec, text, timeout_seconds
from skyweave._call import Call
from skyweave.errors import InvalidInput
from skyweave.sky import Sky


def open(
    folder: str | os.PathLike[str],
    *,
    rows_per_cell: int | None = None,
    margin: Any = None,
    timeout: float | None = None,
    progress: bool | None = None,
) -> Sky:
    """Opens the embedded store in `folder`, which is made if need be. Other processes may too.

    Args:
        folder: Where the store is kept.
        rows_per_cell: A cell with more rows may split. It tunes speed, and changes no answer.
        margin: The margin of new catalogs, in arcseconds. It changes no answer either.
        timeout: The timeout of the opening, which may have small batches to merge or another
            process to wait for, and of calls that give none.
        progress: Whether calls draw a bar. By default they do on a terminal and in a notebook,
            once they have taken a second.
    """
    progress = None if progress is None else flag("progress", progress)
    timeout = timeout_seconds(timeout)
    with Call("open", timeout, progress=False) as call:
        native = _native.Sky.open(
            _arguments.path("folder", folder),
            None if rows_per_cell is None else integer("rows_per_cell", rows_per_cell, 1, 2**32),
            None if margin is None else radius_arcsec("margin", margin),
            call,
        )
    sky = Sky(native, os.fspath(folder), progress, timeout)
    path = os.path.abspath(_arguments.path("folder", folder))
    reopen = partial(open, path, rows_per_cell=rows_per_cell, margin=margin, timeout=timeout)
    sky._way_to_read = lambda _: reopen
    return sky


def connect(
    url: str | None = None,
    token: str | None = None,
    *,
    authority: str | os.PathLike[str] | None = None,
    timeout: float | None = None,
    progress: bool | None = None,
) -> Sky:
    """Reaches a cluster. Calls move from one of its gateways to another by themselves.

    Nothing is sent until the first call, so that is where a bad token or address shows.

    Args:
        url: Its gateways, as `grpc://host:port,host:port` or with `grpc+tls://`. By default,
            `SKYWEAVE_URL`.
        token: By default, `SKYWEAVE_TOKEN`.
        authority: The PEM file that vouches for the gateways under TLS. By default,
            `SKYWEAVE_AUTHORITY`, or else the system's authorities.
        timeout: The timeout of calls that give none.
        progress: As for `open`.
    """
    url = os.environ.get("SKYWEAVE_URL") if url is None else url
    token = os.environ.get("SKYWEAVE_TOKEN") if token is None else token
    authority = os.environ.get("SKYWEAVE_AUTHORITY") if authority is None else authority
    if url is None:
        raise InvalidInput("no cluster is named; give url, or set SKYWEAVE_URL")
    progress = None if progress is None else flag("progress", progress)
    native = _native.Sky.connect(
        text("url", url),
        text("token", token) if token else None,
        _arguments.path("authority", authority) if authority else None,
    )
    sky = Sky(native, url, progress, timeout_seconds(timeout))
    authority = os.path.abspath(_arguments.path("authority", authority)) if authority else None
    sky._way_to_read = lambda answer: partial(
        connect, url, answer.token_to_read(token), authority=authority
    )
    return sky
