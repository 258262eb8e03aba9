"""Asks through the stock ADBC driver, which knows one gateway at a time."""

import threading
import time
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager, suppress

import pyarrow as pa
from adbc_driver_flightsql import ConnectionOptions, DatabaseOptions, connect
from adbc_driver_manager import AdbcConnection, AdbcStatement, Error

import skyweave
from tests.audit.record import PATIENT_SECONDS

# A frozen gateway cannot be told from a slow statement, so the next is asked as well, not instead.
FIRST_WAIT_SECONDS = 2
# A hasty call is there to be ended by the driver's own timeout, so it waits for that.
HASTY_GRACE_SECONDS = 1
PASSING_CODES = ["Unavailable", "DeadlineExceeded"]


class Flight:
    def __init__(self, console):
        scheme, gateways = console.url.split("://")
        self.urls = [f"{scheme}://{gateway}" for gateway in gateways.split(",")]
        self.options = {DatabaseOptions.AUTHORIZATION_HEADER.value: f"Bearer {console.token}"}
        if console.authority:
            self.options[DatabaseOptions.TLS_ROOT_CERTS.value] = console.authority.read_text()

    def table(self, text, timeout_seconds):
        """The first answer of any gateway, or one of the client's own errors."""
        attempts = {}
        try:
            return self._race(attempts, text, timeout_seconds)
        finally:
            for attempt in attempts.values():
                attempt.stop()

    def _race(self, attempts, text, timeout_seconds):
        """Keeps in `attempts` those that are under way, at most one for each gateway."""
        deadline, wait_seconds = time.monotonic() + timeout_seconds, FIRST_WAIT_SECONDS
        end = deadline + (HASTY_GRACE_SECONDS if timeout_seconds < PATIENT_SECONDS else 0)
        message = "DeadlineExceeded, and the driver has not returned"
        while (now := time.monotonic()) < (end if attempts else deadline):
            idle = [url for url in self.urls if url not in attempts]
            if idle and now < deadline:
                self.urls.remove(idle[0])
                self.urls.append(idle[0])
                attempts[idle[0]] = _Attempt(idle[0], self.options, text, deadline - now)
            urls = {attempt.answer: url for url, attempt in attempts.items()}
            for answer in wait(urls, min(wait_seconds, end - now), FIRST_COMPLETED).done:
                url = urls[answer]
                del attempts[url]
                try:
                    table = answer.result()
                except (Error, pa.ArrowException, OSError) as error:
                    message = str(error)
                    if not any(code in message for code in PASSING_CODES):
                        raise skyweave.Error(message) from None
                    time.sleep(0.05)
                else:
                    self.urls.remove(url)
                    self.urls.insert(0, url)
                    return table
            wait_seconds *= 2 ** (1 / len(self.urls))
        raise skyweave.Unavailable(message)


class _Attempt:
    """One statement on one gateway."""

    def __init__(self, url, options, text, seconds):
        timeouts = (ConnectionOptions.TIMEOUT_QUERY, ConnectionOptions.TIMEOUT_FETCH)
        options = options | {each.value: f"{seconds + 0.001:.3f}" for each in timeouts}
        self.answer, self._changed = Future(), threading.Condition()
        self._statement, self._is_stopped = None, False
        threading.Thread(target=self._ask, args=(url, options, text)).start()

    def stop(self):
        """Returns once the statement has ended, or can no longer begin.

        The driver is slow to open or close a connection to a frozen gateway, which is left to it.
        """
        with self._changed:
            self._is_stopped = True
            # A cancelling is lost if it comes just before the driver begins.
            while self._statement is not None:
                with suppress(Error):
                    self._statement.cancel()
                self._changed.wait(0.05)

    def _ask(self, url, options, text):
        with (
            self._reporting(),
            connect(url, options) as database,
            AdbcConnection(database) as connection,
            AdbcStatement(connection) as statement,
            self._reporting(),
        ):
            statement.set_sql_query(text)
            with self._changed:
                if self._is_stopped:
                    return
                self._statement = statement
            try:
                with pa.RecordBatchReader.from_stream(statement.execute_query()[0]) as reader:
                    table = reader.read_all()
            finally:
                with self._changed:
                    self._statement = None
                    self._changed.notify()
            self.answer.set_result(table)

    @contextmanager
    def _reporting(self):
        """Hands an error to the caller, who need not wait for the connection to close."""
        try:
            yield
        except Exception as error:  # noqa: BLE001
            if not self.answer.done():
                self.answer.set_exception(error)
