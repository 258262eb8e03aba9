"""Asks through the stock ADBC driver, which knows one gateway at a time."""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from adbc_driver_flightsql import ConnectionOptions, DatabaseOptions, connect
from adbc_driver_manager import AdbcConnection, AdbcStatement, Error

import skyweave

# A frozen gateway is told from a slow one only by waiting, so each round waits twice as long.
FIRST_ATTEMPT_SECONDS = 2
ABANDONED_ATTEMPTS = 32
PASSING_CODES = ["Unavailable", "DeadlineExceeded"]


class Flight:
    def __init__(self, console):
        scheme, gateways = console.url.split("://")
        self.urls = [f"{scheme}://{gateway}" for gateway in gateways.split(",")]
        self.options = {DatabaseOptions.AUTHORIZATION_HEADER.value: f"Bearer {console.token}"}
        # The driver takes 20 s to close a connection to a frozen gateway, so it is left to it.
        self._pool = ThreadPoolExecutor(ABANDONED_ATTEMPTS)
        if console.authority:
            self.options[DatabaseOptions.TLS_ROOT_CERTS.value] = console.authority.read_text()

    def table(self, text, timeout_seconds):
        """Moves on to the next gateway whenever one fails, and raises the client's own errors."""
        deadline, attempt_seconds = time.monotonic() + timeout_seconds, FIRST_ATTEMPT_SECONDS
        message = "no time was left"
        while (left_seconds := deadline - time.monotonic()) > 0:
            seconds = min(left_seconds, attempt_seconds)
            try:
                return self._pool.submit(self._ask, self.urls[0], text, seconds).result(seconds + 1)
            except TimeoutError:
                message = "DeadlineExceeded, and the driver has not returned"
            except (Error, pa.ArrowException, OSError) as error:
                message = str(error)
            if not any(code in message for code in PASSING_CODES):
                raise skyweave.Error(message)
            self.urls.append(self.urls.pop(0))
            attempt_seconds *= 2 ** (1 / len(self.urls))
            time.sleep(0.05)
        raise skyweave.Unavailable(message)

    def _ask(self, url, text, seconds):
        timeouts = (ConnectionOptions.TIMEOUT_QUERY, ConnectionOptions.TIMEOUT_FETCH)
        options = self.options | {each.value: f"{seconds + 0.001:.3f}" for each in timeouts}
        with (
            connect(url, options) as database,
            AdbcConnection(database) as connection,
            AdbcStatement(connection) as statement,
        ):
            statement.set_sql_query(text)
            with pa.RecordBatchReader.from_stream(statement.execute_query()[0]) as reader:
                return reader.read_all()
