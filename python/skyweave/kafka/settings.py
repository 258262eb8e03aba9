"""Reads the TOML file of a consumer or a publisher, and refuses whatever is wrong in it."""

import difflib
import inspect
import os
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import skyweave
from skyweave import InvalidInput, _batch, _motion, association
from skyweave._tables import Names
from skyweave.kafka.registry import Registry

if sys.version_info >= (3, 11):
    import tomllib
else:
    import tomli as tomllib

TIMEOUT_SECONDS = 60.0
"""How long any one call may take, before the job begins again."""

Kafka = dict[str, Any]
"""Settings of librdkafka, under its own names."""

_INGEST_OPTIONS = "id ra dec frame null epoch pm error ellipse pm_error"
_REQUIRED = object()


@dataclass(frozen=True)
class Store:
    """An embedded store's folder, or else a cluster."""

    folder: str | None
    url: str | None
    token: str | None
    authority: str | None

    def open(self) -> skyweave.Sky:
        """Opens it, or connects to it."""
        if self.folder is not None:
            return skyweave.open(self.folder, timeout=TIMEOUT_SECONDS, progress=False)
        return skyweave.connect(
            self.url, self.token, authority=self.authority, timeout=TIMEOUT_SECONDS, progress=False
        )


@dataclass(frozen=True)
class Consuming:
    """What `skyweave kafka consume` is to do. `ingest` has the arguments of `Sky.ingest`."""

    store: Store
    catalog: str
    topics: list[str]
    kafka: Kafka
    registry: Registry | None
    bad_topic: str | None
    bad_kafka: Kafka
    detection: str | None
    keep: list[str]
    wait_seconds: float
    ingest: dict[str, Any]


@dataclass(frozen=True)
class Publishing:
    """What `skyweave kafka publish` is to do."""

    store: Store
    catalog: str
    topic: str
    removals_topic: str | None
    kafka: Kafka
    since: int | None
    columns: list[str] | None


class _Section:
    """A table of the file. Each setting is taken out of it, so that what is left is a mistake."""

    def __init__(self, values: dict[str, Any], prefix: str = "") -> None:
        self._values, self._prefix, self._known = dict(values), prefix, list[str]()

    def take(self, name: str, kind: Any, default: Any = None) -> Any:
        self._known.append(name)
        if name not in self._values:
            if default is _REQUIRED:
                raise InvalidInput(f"'{self._prefix}{name}' is missing; add it")
            return default
        value = self._values.pop(name)
        is_flag_for_number = isinstance(value, bool) and kind in (int, int | float)
        if not isinstance(value, kind) or is_flag_for_number or value == "":
            words = {str: "some text", bool: "true or false", dict: "a table", int: "an integer"}
            raise InvalidInput(f"'{self._prefix}{name}' must be {words.get(kind, 'a number')}")
        return value

    def names(self, name: str, default: Any = None) -> Any:
        given = self.take(name, object, default)
        names = [given] if isinstance(given, str) else given
        is_sound = isinstance(names, list) and all(it and isinstance(it, str) for it in names)
        if given is not default and not (is_sound and (names or default == [])):
            raise InvalidInput(f"'{self._prefix}{name}' must be a name or a list of names")
        return names

    @contextmanager
    def section(self, name: str) -> Iterator["_Section"]:
        yield (inner := _Section(self.take(name, dict, {}), f"{name}."))
        inner.check_nothing_is_left()

    def check_nothing_is_left(self) -> None:
        for name in self._values:
            near = difflib.get_close_matches(name, self._known, 1) or self._known
            raise InvalidInput(f"there is no setting '{self._prefix}{name}'; try {', '.join(near)}")


def of_consumer(path: str) -> Consuming:
    """The settings in the file at `path`."""
    with _file(path) as file:
        catalog, kafka = file.take("catalog", str, _REQUIRED), _kafka(file)
        with file.section("registry") as given:
            url, *sign_in = (
                given.take(name, str) for name in ("url", "user", "password", "token", "authority")
            )
        if url is None and any(sign_in):
            raise InvalidInput("'registry.url' is missing; add it")
        with file.section("bad_messages") as bad:
            bad_topic, bad_kafka = bad.take("topic", str), _kafka(bad, kafka)
        topics = file.names("topics", _REQUIRED)
        for pattern in (it for it in topics if it.startswith("^")):
            _check_pattern(pattern)
        if bad_topic and bad_kafka is kafka and any(_covers(it, bad_topic) for it in topics):
            raise InvalidInput(f"'{bad_topic}' is among the topics that are read; choose another")
        wait_seconds = file.take("wait_seconds", int | float, 0.25)
        if not 0 < wait_seconds <= 60:
            raise InvalidInput("'wait_seconds' must be above 0, and at most 60")
        return Consuming(
            store=_store(file),
            catalog=catalog,
            topics=topics,
            kafka={"group.id": f"skyweave-consume-{catalog}"} | kafka,
            registry=url and Registry(url, *sign_in),
            bad_topic=bad_topic,
            bad_kafka=bad_kafka,
            detection=file.take("detection", str),
            keep=file.names("keep", []),
            wait_seconds=wait_seconds,
            ingest=_ingest(file),
        )


def of_publisher(path: str) -> Publishing:
    """The settings in the file at `path`."""
    with _file(path) as file:
        catalog = file.take("catalog", str, _REQUIRED)
        if ((since := file.take("since", int)) or 0) < 0:
            raise InvalidInput("'since' must be a version, or 0 for the beginning")
        return Publishing(
            store=_store(file),
            catalog=catalog,
            topic=file.take("topic", str, _REQUIRED),
            removals_topic=file.take("removals_topic", str),
            kafka={"group.id": f"skyweave-publish-{catalog}"} | _kafka(file),
            since=since,
            columns=file.names("columns"),
        )


@contextmanager
def _file(path: str) -> Iterator[_Section]:
    try:
        yield (file := _Section(_with_variables(tomllib.loads(Path(path).read_text("utf-8")))))
        file.check_nothing_is_left()
    except (OSError, UnicodeError, tomllib.TOMLDecodeError, InvalidInput) as cause:
        raise InvalidInput(f"{path}: {cause}") from None


def _with_variables(value: Any) -> Any:
    """A text that is just `${NAME}` stands for that variable, so that no secret is in the file."""
    if isinstance(value, dict):
        return {name: _with_variables(inner) for name, inner in value.items()}
    if not (isinstance(value, str) and (found := re.fullmatch(r"\$\{(\w+)\}", value))):
        return value
    if found[1] not in os.environ:
        raise InvalidInput(f"the variable {found[1]} is not set; set it")
    return os.environ[found[1]]


def _store(file: _Section) -> Store:
    folder, url = file.take("store", str), file.take("url", str)
    if folder is None and url is None:
        folder, url = (os.environ.get(f"SKYWEAVE_{name}") or None for name in ("STORE", "URL"))
    if (folder is None) == (url is None):
        raise InvalidInput("name one store, by 'store' for a folder or by 'url' for a cluster")
    return Store(folder, url, file.take("token", str), file.take("authority", str))


def _kafka(section: _Section, default: Any = _REQUIRED) -> Kafka:
    def flat(prefix: str, table: dict[str, Any]) -> Iterator[tuple[str, Any]]:
        # TOML makes tables of a name with dots, unless it is in quotes.
        for name, value in table.items():
            if isinstance(value, dict):
                yield from flat(f"{prefix}{name}.", value)
            else:
                yield prefix + name, ",".join(map(str, value)) if isinstance(value, list) else value

    if (given := section.take("kafka", dict, default)) is default:
        return default
    if "bootstrap.servers" not in (kafka := dict(flat("", given))):
        raise InvalidInput("'kafka' names no broker; add bootstrap.servers")
    return kafka


def _check_pattern(pattern: str) -> None:
    """librdkafka reads it as POSIX does, where Python's additions silently match no topic."""
    try:
        re.compile(pattern)
    except re.error as cause:
        raise InvalidInput(f"'{pattern}' is not a pattern ({cause}); mend it") from None
    if found := re.search(r"\\(?![wWsSbB])[A-Za-z]|\\[A-Za-z](?=[^\[]*\])|\(\?", pattern):
        raise InvalidInput(
            f"Kafka cannot read the '{found[0]}' in the pattern '{pattern}'; "
            "write [0-9] for a digit, and plain brackets for a group"
        )


def _covers(subscription: str, topic: str) -> bool:
    return bool(re.match(subscription, topic)) if subscription[0] == "^" else subscription == topic


def _ingest(file: _Section) -> dict[str, Any]:
    """A table has the arguments of a `Match`, `Within` or `Associate`. A value is the first."""
    options = {name: file.take(name, object) for name in _INGEST_OPTIONS.split()}
    options["evolve"] = file.take("evolve", bool, True)
    options["match"] = {
        name: _made(f"match.{name}", skyweave.Match, given)
        for name, given in file.take("match", dict, {}).items()
    }
    for name, given in file.take("within", dict, {}).items():
        if name in options["match"]:
            raise InvalidInput(f"'{name}' is in both 'match' and 'within'; rename one")
        arguments = given if isinstance(given, dict) else {"level": given}
        options["match"][name] = _made(f"within.{name}", skyweave.Within, arguments)
    options["associate"] = _made("associate", skyweave.Associate, file.take("associate", object))
    id, ra, dec, frame, null, *motion = (options[name] for name in _INGEST_OPTIONS.split())
    Names.checked(id, ra, dec, None, frame, None, null, None)
    _motion.declared("", *motion)
    _batch.matches(options["match"], None)
    association.asked(options["associate"])
    return options


def _made(name: str, kind: Callable[..., object], given: Any) -> object:
    if not isinstance(given, dict):
        return given
    section, arguments = _Section(given, f"{name}."), {}
    parameters = inspect.signature(kind).parameters
    for argument in parameters:
        if (value := section.take(argument, object)) is not None:
            is_prior = argument == "prior"
            arguments[argument] = (
                _made(f"{name}.prior", skyweave.Prior, value) if is_prior else value
            )
    section.check_nothing_is_left()
    for argument, parameter in parameters.items():
        if parameter.default is parameter.empty and argument not in arguments:
            raise InvalidInput(f"'{name}.{argument}' is missing; add it")
    try:
        return kind(**arguments)
    except InvalidInput as cause:
        raise InvalidInput(f"'{name}' is wrong: {cause}") from None
