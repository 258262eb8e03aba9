"""What the rivals of a rough night sent and got, and what its operator saw."""

from dataclasses import dataclass, field

from tests.audit.record import Call, Record

# What a name holds at one version: by batch, its number of rows. It is None if the name is free.
State = dict[int, int] | None


@dataclass(kw_only=True)
class Move(Call):
    """An "ingest", a "retract", a "drop" or a "save" of a name that several clients contest."""

    verb: str
    name: str
    key: str = ""
    # All that the key holds once this has taken effect, which for a part is its whole load.
    batches: dict[int, int] = field(default_factory=dict)
    part: int | None = None
    parts_awaited: int = 0
    # The error that it deserves, if its token or its rows are bad.
    owed_error: str | None = None


@dataclass(kw_only=True)
class Census(Call):
    """A list of the catalogs, with the number of rows in each."""

    rows: dict[str, int] = field(default_factory=dict)


@dataclass(kw_only=True)
class Download(Call):
    """A table read over HTTP/1.0, which has no mark for its end but an orderly close."""

    owed_rows: int
    rows: int = 0


@dataclass
class Checkup:
    """What `health` said while these nodes and members of the ledger were down."""

    down: list[str]
    named: list[str]
    is_healthy: bool
    unreachable_segments: int


@dataclass
class RoughRecord(Record):
    moves: list[Move] = field(default_factory=list)
    # For each contested name, its state at every version from 0 on, as read at dawn.
    states: dict[str, list[State]] = field(default_factory=dict)
    censuses: list[Census] = field(default_factory=list)
    downloads: list[Download] = field(default_factory=list)
    checkups: list[Checkup] = field(default_factory=list)
    # For each restore, the exit codes of its runs.
    restores: list[list[int]] = field(default_factory=list)
    # What nodes did to disks that were not their own.
    touched_disks: list[str] = field(default_factory=list)
    # By process, the most memory that it had, not counting files.
    peak_mib: dict[str, int] = field(default_factory=dict)
