"""Nobody can kill or block a server by what they send to its ports, or by what they fail to."""

import hashlib
import hmac
import re
import resource
import shutil
import signal
import ssl
import stat
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pyarrow as pa
import pytest

import skyweave
from tests.local_cluster import BINARY, Cluster, eventually, is_alive
from tests.sharing import by_hand
from tests.sharing.by_hand import Link, dial, field, frame, parcel, prefix, sized, variant
from tests.sharing.crowd import peak_mib

MIB = 1 << 20
STAR = pa.table({"id": [1], "ra": [1.0], "dec": [1.0]})
SMALL = "--nodes=1", "--gateways=1", "--accept-weaker-promise", "--tls"
END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"

# The notes of some calls, as `crates/encoding` writes them.
PING, CATALOGS, CHART = b"\0", b"\3", variant(15, sized(b"stars"))
MORE_ROWS = b"\1"


def ingest_note(key, schema=None):
    schema = schema or STAR.schema.serialize().to_pybytes()
    ingest = sized(b"stars") + sized(key.encode()) + b"\0\0\1" + bytes(11)
    return variant(1, sized(ingest) + sized(sized(schema) + sized(bytes(4))))


@pytest.fixture(scope="module")
def cluster(shared_folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with shared_folder("gate") as folder, Cluster(folder, *SMALL) as cluster, ExitStack() as stack:
        with cluster.connect() as sky:
            sky.ingest("stars", STAR)
            sky.share("stars", skyweave.EVERYONE, write=True)
        # These wait out their deadlines while the other tests run.
        cluster.silent = []
        for process in map(lambda role: one(cluster, role), ["node", "gateway", "ledger"]):
            cluster.silent.append(stack.enter_context(dial(process["address"], "127.0.0.9")))
            cluster.silent[-1].sendall(b"\x16")
        yield cluster


def one(cluster, role):
    return cluster.processes(role=role)[0]


def link_to_gateway(cluster, user, rights="read", **options):
    return Link(one(cluster, "gateway")["address"], cluster.token(user, rights), **options)


def pass_of(cluster, user):
    with link_to_gateway(cluster, user, "curate") as link:
        chart = link.ask(parcel(link.protocol(), CHART))
    return re.findall(rb"@([0-9a-f]{64})", chart)[-1].decode()


def link_to_node(cluster, shown):
    return Link(one(cluster, "node")["address"], shown, is_for_visits=True)


def revoke(cluster, user):
    with Path(cluster.folder, "secrets/gateway/revoked").open("a") as revoked:
        print(user, file=revoked)


def assert_serves(cluster):
    with cluster.connect() as sky:
        assert sky.ingest("stars", STAR, timeout=30).rows == 1


@contextmanager
def growing_less_than(most_mib, process):
    Path(f"/proc/{process['pid']}/clear_refs").write_text("5")
    before_mib = peak_mib(process)
    yield
    assert peak_mib(process) - before_mib < most_mib


@pytest.mark.parametrize("role", ["node", "gateway"])
def test_a_stranger_who_reads_no_refusal_is_hung_up_on(cluster, role):
    path = (by_hand.FLIGHT + "DoExchange").encode()
    first = b"\x83\x87\x44" + sized(path) + b"\x41" + sized(b"localhost")
    again = b"\x83\x87\xbf\xbe"
    process = one(cluster, role)
    with growing_less_than(100, process), Link(process["address"], "") as link:
        link.socket.sendall(frame(by_hand.HEADERS, 5, 1, first))
        with pytest.raises(OSError):
            for start in range(3, 6_000_000, 4000):
                streams = range(start, start + 4000, 2)
                link.socket.sendall(b"".join(frame(by_hand.HEADERS, 5, n, again) for n in streams))


@pytest.mark.parametrize("has_pass", [False, True])
def test_frames_of_one_byte_do_not_fill_a_node(tmp_path, has_pass):
    def crumbs(stream):
        return frame(by_hand.DATA, 0, stream, b"\0")

    # Memory that other tests have freed would hide what this one takes.
    with Cluster(tmp_path, *SMALL) as cluster, ExitStack() as stack:
        assert_serves(cluster)
        node, shown = one(cluster, "node"), pass_of(cluster, "eve") if has_pass else ""
        links = [stack.enter_context(link_to_node(cluster, shown)) for _ in range(60)]
        with growing_less_than(60, node):
            # While the node is paused, the frames pile up as they would if it were busy.
            cluster.send([node], signal.SIGSTOP)
            calls = []
            for link in links:
                calls.append(link.begin("DoExchange"))
                link.socket.sendall(frame(by_hand.DATA, 0, calls[-1], prefix(20_001)))
                link.socket.sendall(crumbs(calls[-1]) * 20_000)
                link.socket.sendall(frame(by_hand.DATA, 1, calls[-1], b"\0"))
            cluster.send([node], signal.SIGCONT)
            for link, call in zip(links, calls, strict=True):
                assert bool(link.finish(call)) == has_pass


def test_silent_strangers_cannot_take_a_servers_files(cluster):
    with ExitStack() as stack:
        for process in [one(cluster, "node"), one(cluster, "gateway")]:
            before = resource.prlimit(process["pid"], resource.RLIMIT_NOFILE)
            resource.prlimit(process["pid"], resource.RLIMIT_NOFILE, (400, before[1]))
            stack.callback(resource.prlimit, process["pid"], resource.RLIMIT_NOFILE, before)
            for _ in range(420):
                with suppress(ConnectionError):
                    stack.enter_context(dial(process["address"])).sendall(b"\x16")
        assert_serves(cluster)


def test_a_gateway_that_starts_gets_into_ports_that_are_full_of_strangers(tmp_path):
    with Cluster(tmp_path, *SMALL) as cluster, ExitStack() as stack:
        cluster.send(gateway := cluster.processes(role="gateway"))
        node, member = one(cluster, "node"), one(cluster, "ledger")
        for pid in [node["pid"], member["pid"]]:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (400, 400))
        for process in [node, member]:
            for number in range(420):
                with suppress(ConnectionError):
                    stranger = dial(process["address"], f"127.0.1.{1 + number % 200}")
                    stack.enter_context(stranger).sendall(b"\x16")
        cluster.start(gateway)
        assert_serves(cluster)


def test_three_hundred_users_may_call_from_one_address(cluster):
    with ExitStack() as stack:
        token = cluster.token("institute")
        address = one(cluster, "gateway")["address"]
        # All are strangers at once, which none may stay for long. In turn, they would take too long
        # on a busy machine, for each handshake waits for a thread that gives way to all others.
        with ThreadPoolExecutor(50) as pool:
            links = list(pool.map(lambda _: stack.enter_context(Link(address, token)), range(900)))
        calls = [link.start("DoExchange", field(3, bytes(3))) for link in links]
        assert all(
            b"protocol" in link.finish(call) for link, call in zip(links, calls, strict=True)
        )


def endless_nulls():
    """The schema and the batch of a struct whose one field has 2**62 nulls, and may have none."""
    rows = 0x123457
    batch = pa.record_batch({"x": pa.StructArray.from_arrays([pa.nulls(rows)], names=["n"])})
    as_bool, as_null = (
        pa.schema([("x", pa.struct([("n", kind)]))]).serialize().to_pybytes()
        for kind in (pa.bool_(), pa.null())
    )
    # pyarrow will not make such a field. Its flag comes just before the tag of its type.
    [tag] = [at for at in range(len(as_null)) if as_bool[at] != as_null[at]]
    lengths = struct.pack("<q", rows), struct.pack("<q", 1 << 62)
    return as_null[: tag - 1] + b"\0" + as_null[tag:], batch.serialize().to_pybytes().replace(
        *lengths
    )


def repeated_column(columns, name_bytes):
    """A schema all of whose columns are the same bytes."""
    message = struct.pack("<I6HihBxI", 16, 10, 12, 4, 6, 8, 0, 12, 4, 1, 12)
    schema = struct.pack("<4HiII", 8, 8, 0, 4, 8, 4, columns)
    offsets = b"".join(struct.pack("<I", 4 * (columns - at) + 12) for at in range(columns))
    column = struct.pack("<6HiIIB3xHHi", 12, 16, 4, 0, 12, 8, 12, 20, 12, 1, 4, 4, 4)
    flat = message + schema + offsets + column + struct.pack("<I", name_bytes) + b"n" * name_bytes
    flat += bytes(8 - len(flat) % 8)
    return struct.pack("<iI", -1, len(flat)) + flat


def test_a_schema_that_repeats_its_own_bytes_is_not_decoded(cluster):
    assert pa.ipc.read_schema(pa.py_buffer(repeated_column(3, 2))).names == ["nn"] * 3
    bomb = repeated_column(8000, 64_000)
    with (
        growing_less_than(100, one(cluster, "gateway")),
        link_to_gateway(cluster, "eve", "ingest") as link,
    ):
        protocol = link.protocol()
        assert b"garbled" not in link.ask(parcel(protocol, ingest_note("a", repeated_column(1, 2))))
        assert b"garbled" in link.ask(parcel(protocol, ingest_note("a", bomb)))
        rows = parcel(protocol, MORE_ROWS, bomb + END_OF_STREAM)
        assert b"repeats its own bytes" in link.ask(parcel(protocol, ingest_note("a")), rows)


def test_a_pass_does_not_get_a_long_note_or_schema_decoded(cluster):
    with link_to_node(cluster, pass_of(cluster, "eve")) as link:
        protocol = link.protocol()
        assert b"too large, at over 8 MiB" in link.ask(parcel(protocol, PING + bytes(9 * MIB)))
        # Padding earns a header the right to repeat its own bytes.
        flat = repeated_column(1000, 64_000)[8:] + bytes(17 * MIB)
        padded = struct.pack("<iI", -1, len(flat)) + flat + END_OF_STREAM
        assert b"declares more values" in link.ask(parcel(protocol, PING, padded))


def leave_unfinished(links, method, count, length):
    """Sends all but the last byte of each of `count` messages."""
    almost = prefix(length + 1) + b"\1" * length
    for number in range(count):
        link = links[number % len(links)]
        link.send(link.begin(method), almost)


def test_unfinished_messages_of_a_sender_do_not_fill_a_node(cluster):
    with (
        growing_less_than(600, one(cluster, "node")),
        link_to_node(cluster, pass_of(cluster, "faulty")) as link,
    ):
        leave_unfinished([link], "DoExchange", 30, 30 * MIB)
        assert link.ended
        with link_to_node(cluster, pass_of(cluster, "sound")) as other:
            large = parcel(other.protocol(), PING) + field(2, bytes(30 * MIB))
            assert other.ask(large) == other.ask(parcel(other.protocol(), PING)) != b""


def test_unfinished_messages_of_flight_sql_do_not_fill_a_gateway(cluster):
    with growing_less_than(600, one(cluster, "gateway")), ExitStack() as stack:
        links = [stack.enter_context(link_to_gateway(cluster, "eve")) for _ in range(2)]
        leave_unfinished(links, "DoGet", 200, 4_000_000)
        # The refusals are read on the way to one more call's reply.
        assert links[0].protocol() and len(links[0].ended) > 1


@pytest.fixture(scope="module")
def wide_catalogs(cluster):
    columns = [pa.field(f"c{n}", pa.float32(), metadata={"a": "x" * 16_000}) for n in range(120)]
    with cluster.connect() as sky:
        for number in range(4):
            sky.ingest(f"wide{number}", pa.schema([*STAR.schema, *columns]).empty_table())


@pytest.mark.usefixtures("wide_catalogs")
@pytest.mark.parametrize("method", ["DoExchange", "DoGet"])
def test_lists_of_catalogs_that_are_not_read_do_not_fill_a_gateway(cluster, method):
    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandGetTables"
    with growing_less_than(600, one(cluster, "gateway")), ExitStack() as stack:
        link = stack.enter_context(link_to_gateway(cluster, f"lister{method}"))
        message = {
            "DoExchange": parcel(link.protocol(), CATALOGS),
            "DoGet": field(1, field(1, kind) + field(2, b"\x28\x01")),
        }[method]
        # With a window of one byte, each call's first byte says that its reply has been made.
        link.socket.sendall(frame(by_hand.SETTINGS, 0, 0, struct.pack(">HI", 4, 1)))
        calls = {link.start(method, message) for _ in range(200 if method == "DoGet" else 100)}
        while calls - link.ended - link.replies.keys():
            link.take()
        if method == "DoGet":
            link.socket.sendall(frame(by_hand.WINDOW, 0, 0, struct.pack(">I", 1 << 30)))
            link.socket.sendall(frame(by_hand.SETTINGS, 0, 0, struct.pack(">HI", 4, 8192)))
            while any(len(link.replies.get(call, b"")) < 8192 for call in calls - link.ended):
                link.take()
        assert calls & link.ended
        with cluster.connect("modest") as sky:
            assert len(sky.catalogs()) == 5


def test_one_senders_idle_batches_leave_places_for_others_and_end_when_it_is_revoked(cluster):
    def replies(calls):
        return [link.finish(call) for link, call in calls if call in link.ended]

    with ExitStack() as stack:
        calls = []
        for _ in range(2):
            link = stack.enter_context(
                link_to_gateway(cluster, "idle", "ingest", is_for_visits=True)
            )
            protocol = link.protocol()
            for _ in range(160):
                begin = parcel(protocol, ingest_note(f"idle {len(calls)}"))
                calls.append((link, link.begin("DoExchange")))
                link.send(calls[-1][1], prefix(len(begin)) + begin)
            # The gateway may take calls in any order, so the refusals are counted.
            while len(replies(calls)) < len(calls) - 128:
                link.take()
        assert [b"overloaded" in reply for reply in replies(calls)] == [True] * (320 - 128)
        assert_serves(cluster)
        revoke(cluster, "idle")
        assert sum(b"is revoked" in link.finish(call) for link, call in calls) == 128


def is_taken(cluster, shown):
    with link_to_node(cluster, shown) as link:
        return b"protocol" in link.ask(field(3, bytes(3)))


def test_revoking_a_user_voids_their_pass_and_no_other(cluster):
    passes = [pass_of(cluster, user) for user in ["gone", "staying"]]
    assert all(is_taken(cluster, shown) for shown in passes)
    revoke(cluster, "gone")
    eventually(lambda: not is_taken(cluster, passes[0]), 30)
    assert is_taken(cluster, passes[1])


def test_gateways_of_one_name_do_not_undo_each_others_revocations(cluster, tmp_path):
    """On real machines all gateways listen at 0.0.0.0:7100, which is then also their name."""
    shown, gateway = pass_of(cluster, "half-gone"), one(cluster, "gateway")
    secrets = shutil.copytree(Path(cluster.folder, "secrets"), tmp_path / "secrets")
    (secrets / "gateway/revoked").write_text("half-gone")
    line = [BINARY, "gateway", "--name", gateway["name"], "--dir", tmp_path / "twin"]
    line += ["--secrets", secrets, "--listen=127.0.0.1:0", "--http=127.0.0.1:0"]
    line += ["--ledger", one(cluster, "ledger")["address"], "--accept-weaker-promise"]
    with subprocess.Popen([*line, "--nodes", one(cluster, "node")["address"]]) as twin:
        try:
            eventually(lambda: not is_taken(cluster, shown), 60)
            # Each gateway greets the node every second.
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                assert not is_taken(cluster, shown)
        finally:
            twin.kill()


def test_no_pass_is_taken_where_gateways_relay_every_visit(cluster, tmp_path):
    def forged(cluster):
        key = Path(cluster.folder, "secrets/node/seal.key").read_bytes()
        return "0" * 24 + hmac.new(key, b"\0\2" + b"0" * 24, hashlib.sha256).hexdigest()[:40]

    assert is_taken(cluster, forged(cluster))
    with Cluster(tmp_path, *SMALL, "--relay-visits") as relaying:
        assert_serves(relaying)
        assert not is_taken(relaying, forged(relaying))


def test_a_servers_files_are_closed_to_the_machines_other_users(cluster):
    folder = Path(one(cluster, "node")["dir"])
    paths = [folder, Path(one(cluster, "gateway")["dir"]), *folder.rglob("*")]
    assert len(paths) > 3
    for path in paths:
        with suppress(FileNotFoundError):
            assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), path


def test_a_token_is_never_sent_to_another_machine_in_the_clear():
    with pytest.raises(skyweave.InvalidInput, match=r"in the clear.*grpc\+tls://"):
        skyweave.connect("grpc://127.0.0.1:1,192.0.2.1:7100", token="secret")


def test_a_connection_that_shows_no_credentials_is_closed_in_time(cluster):
    for link in cluster.silent:
        with suppress(ConnectionError):
            assert link.recv(1) == b""


def overlapping_views():
    text = "é".encode() * MIB
    view = struct.pack("<I4sII", len(text), text[:4], 0, 0)
    buffers = [None, pa.py_buffer(view * 1000), pa.py_buffer(text)]
    views = pa.Array.from_buffers(pa.string_view(), 1000, buffers)
    return [pa.record_batch({"a": pa.nulls(1000), "b": pa.StructArray.from_arrays([views], ["c"])})]


def batches_of_one_wide_dictionary():
    wide = pa.StructArray.from_arrays([pa.nulls(1)] * 2000, [str(n) for n in range(2000)])
    return [pa.record_batch({"a": pa.DictionaryArray.from_arrays([0], wide)})] * 500


@pytest.mark.parametrize("batches", [overlapping_views, batches_of_one_wide_dictionary])
def test_a_small_message_that_is_costly_to_decode_is_refused(cluster, batches):
    batches, arrow = batches(), pa.BufferOutputStream()
    with pa.ipc.new_stream(arrow, batches[0].schema) as writer:
        for batch in batches:
            writer.write_batch(batch)
    with link_to_node(cluster, pass_of(cluster, "eve")) as link:
        ping = parcel(link.protocol(), PING, arrow.getvalue().to_pybytes())
        assert b"declares more values" in link.ask(ping)


def test_a_column_that_declares_endless_nulls_is_refused(cluster):
    schema, batch = endless_nulls()
    arrow = schema + batch + END_OF_STREAM
    with link_to_gateway(cluster, "eve", "read,ingest") as link:
        protocol = link.protocol()
        assert link.ask(parcel(protocol, PING, arrow)) == link.ask(parcel(protocol, PING))
        rows = parcel(protocol, MORE_ROWS, arrow)
        assert b"declares more values" in link.ask(parcel(protocol, ingest_note("a")), rows)
        kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandPreparedStatementQuery"
        descriptor = field(1, b"\x08\x02" + field(2, field(1, kind)))
        bound = link.start("DoPut", descriptor + field(2, schema[8:]), field(2, batch[8:]))
        assert link.finish(bound) == b""
    with link_to_node(cluster, pass_of(cluster, "eve")) as link:
        assert b"declares more values" in link.ask(parcel(protocol, PING, arrow))
    assert_serves(cluster)


def test_a_certificate_whose_key_is_of_no_known_kind_does_not_reach_the_ledger(cluster, tmp_path):
    subprocess.run([BINARY, "secrets", tmp_path / "own"], check=True, capture_output=True)
    own, key = (tmp_path / f"own/authority/ledger.{ending}" for ending in ["pem", "key"])
    known, unknown = bytes.fromhex("2a8648ce3d0201"), bytes.fromhex("2a8648ce3d027f")
    odd = ssl.PEM_cert_to_DER_cert(own.read_text()).replace(known, unknown)
    (tmp_path / "chain").write_text(own.read_text() + ssl.DER_cert_to_PEM_cert(odd))
    context = by_hand.unverified_tls()
    context.set_ciphers("DEFAULT:@SECLEVEL=0")
    context.load_cert_chain(tmp_path / "chain", key)
    member = one(cluster, "ledger")
    line = Path(cluster.folder, "cluster.json").read_text()
    peer_address = re.search(rf'{member["address"]}",\s*"second_address":\s*"([^"]+)', line)[1]
    for address in [member["address"], peer_address]:
        # In TLS 1.3 the chain has been sent once the caller's handshake is over.
        refusals = ssl.SSLError, ConnectionError
        with context.wrap_socket(dial(address)) as link, pytest.raises(refusals):
            link.recv(1)
    assert is_alive(member)
    assert_serves(cluster)
