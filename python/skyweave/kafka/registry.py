"""Fetches schemas from a registry that speaks Confluent's protocol, as Rubin's does."""

import base64
import json
import ssl
import threading
import urllib.error
import urllib.request
from http.client import HTTPException

from skyweave import Denied, InvalidInput, Unavailable

_TIMEOUT_SECONDS = 30
_NO_SUCH_SCHEMA = 40403
_MOST_REMEMBERED = 1000


class Registry:
    """It asks about each schema once. Threads may share it."""

    def __init__(
        self,
        url: str,
        user: str | None,
        password: str | None,
        token: str | None,
        authority: str | None,
    ) -> None:
        if not url.startswith(("http://", "https://")) or "@" in url:
            raise InvalidInput("'registry.url' must begin with http:// or https://, and no user")
        self.url, self._context = url.rstrip("/"), ssl.create_default_context(cafile=authority)
        pair = base64.b64encode(f"{user}:{password or ''}".encode()).decode()
        self._sign_in = f"Bearer {token}" if token else user and f"Basic {pair}"
        self._schemas: dict[int, bytes] = {}
        self._lock = threading.Lock()

    def schema(self, number: int) -> bytes | None:
        """The schema that has this `number`, or None if the registry says that there is none.

        Any other failure is raised, because it is no fault of the message that names the schema.
        """
        with self._lock:
            if number not in self._schemas:
                if (schema := self._fetch(number)) is None:
                    return None
                if len(self._schemas) >= _MOST_REMEMBERED:
                    self._schemas.clear()
                self._schemas[number] = schema
            return self._schemas[number]

    def _fetch(self, number: int) -> bytes | None:
        request = urllib.request.Request(address := f"{self.url}/schemas/ids/{number}")
        if self._sign_in:
            request.add_unredirected_header("Authorization", self._sign_in)
        try:
            try:
                reply = urllib.request.urlopen(
                    request, timeout=_TIMEOUT_SECONDS, context=self._context
                )
            except urllib.error.HTTPError as refusal:
                reply = refusal
            with reply:
                status, body = reply.status, reply.read()
        except (OSError, HTTPException) as cause:
            if isinstance(getattr(cause, "reason", None), ssl.SSLCertVerificationError):
                raise Denied(
                    f"{address} is not trusted ({cause}); set registry.authority"
                ) from None
            raise Unavailable(f"cannot reach {address} ({cause})") from None
        said = f"{address} answers {status}"
        if status in (401, 403):
            raise Denied(f"{said}; check the registry's user, password or token")
        if status in (408, 429) or status >= 500:
            raise Unavailable(said)
        try:
            answer = json.loads(body)
            is_absent = status == 404 and answer["error_code"] == _NO_SUCH_SCHEMA
            return None if is_absent else answer["schema"].encode()
        except (ValueError, LookupError, TypeError, AttributeError):
            raise InvalidInput(f"{said}, and not as a registry would; check its url") from None
