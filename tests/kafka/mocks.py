"""A Kafka broker and a schema registry on loopback, and a survey's messages to put in them."""

import ctypes
import io
import json
import threading
import uuid
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import fastavro
from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition, cimpl

PATIENCE_SECONDS = 120

# Kafka's numbers for some kinds of request, and for some errors.
PRODUCE, FETCH, LIST_OFFSETS, METADATA, OFFSET_FETCH, END_TRANSACTION = 0, 1, 2, 3, 9, 26
UNKNOWN_SERVER_ERROR, UNKNOWN_TOPIC, NOT_LEADER, TOO_LARGE, NOT_ENOUGH_REPLICAS = -1, 3, 6, 10, 19

# The Python client starts a mock too, but cannot make, trim or delete its topics.
_library = ctypes.CDLL(cimpl.__file__)


def _call(name, *arguments, gives=ctypes.c_int):
    function = _library[f"rd_kafka_{name}"]
    function.restype = gives
    return function(*(it.encode() if isinstance(it, str) else it for it in arguments))


class Pointer(ctypes.c_void_p):
    """ctypes would turn a plain one into an integer."""


class Broker:
    """It keeps the last 5 MB of each partition."""

    def __init__(self, brokers=1):
        quiet, none = _call("conf_new", gives=Pointer), ctypes.c_size_t(0)
        _call("conf_set", quiet, "log_level", "3", None, none)
        self._client = _call("new", 0, quiet, None, none, gives=Pointer)
        self._mock = _call("mock_cluster_new", self._client, brokers, gives=Pointer)
        self._ask("group_initial_rebalance_delay_ms", 10)
        self.address = _call("mock_cluster_bootstraps", self._mock, gives=ctypes.c_char_p).decode()
        self.settings = {"bootstrap.servers": self.address}

    def close(self):
        _call("mock_cluster_destroy", self._mock)
        _call("destroy", self._client)

    def _ask(self, name, *arguments):
        return _call(f"mock_{name}", self._mock, *arguments)

    def create(self, topic, partitions=1):
        assert self._ask("topic_create", topic, partitions, 1) == 0

    def delete(self, topic):
        assert self._ask("topic_delete", topic) == 0

    def trim(self, topic, partition, before):
        assert self._ask("partition_delete_records", topic, partition, ctypes.c_int64(before)) == 0

    def set_up(self, is_up, broker=1):
        assert self._ask("broker_set_up" if is_up else "broker_set_down", broker) == 0

    def set_error(self, topic, error):
        self._ask("topic_set_error", topic, error)

    def move_leader(self, topic, partition, broker):
        assert self._ask("partition_set_leader", topic, partition, broker) == 0

    def fail(self, request, *errors):
        """Answers the next requests of this kind with these codes."""
        codes, count = (ctypes.c_int * len(errors))(*errors), ctypes.c_size_t(len(errors))
        self._ask("push_request_errors_array", ctypes.c_int16(request), count, codes)

    def stop_failing(self, request):
        self._ask("clear_request_errors", ctypes.c_int16(request))

    def hide_behind(self, port, versions):
        """Sends clients to a proxy, and speaks only these `versions` of some kinds of request."""
        self._ask("broker_set_host_port", 1, "127.0.0.1", port)
        for request, version in versions.items():
            self._ask("set_apiversion", *map(ctypes.c_int16, (request, 0, version)))
        self.settings = {"bootstrap.servers": f"127.0.0.1:{port}"}

    def send(self, topic, values, partitions=1, in_transaction=False, aborts=False):
        """Deals the `values` to the first few partitions. Each lot is stored on its own."""
        own = {"transactional.id": uuid.uuid4().hex} if in_transaction else {}
        producer = Producer(self.settings | own | {"enable.idempotence": True, "log_level": 3})
        if in_transaction:
            producer.init_transactions(PATIENCE_SECONDS)
            producer.begin_transaction()
        for number, value in enumerate(values):
            producer.produce(topic, value, partition=number % partitions)
        assert producer.flush(PATIENCE_SECONDS) == 0
        if in_transaction:
            (producer.abort_transaction if aborts else producer.commit_transaction)(
                PATIENCE_SECONDS
            )

    def consumer(self, group="reader"):
        return closing(Consumer(self.settings | {"group.id": group, "enable.auto.commit": False}))

    def ends(self, topic):
        """For each partition, the offset after its last message."""
        with self.consumer() as consumer:
            found = consumer.list_topics(topic, PATIENCE_SECONDS).topics[topic].partitions
            places = [TopicPartition(topic, number) for number in sorted(found)]
            return [consumer.get_watermark_offsets(it, PATIENCE_SECONDS)[1] for it in places]

    def commit(self, group, topic, offset, note):
        with self.consumer(group) as consumer:
            consumer.commit(offsets=[TopicPartition(topic, 0, offset, note)], asynchronous=False)

    def committed(self, group, topic, partitions=1):
        with self.consumer(group) as consumer:
            places = [TopicPartition(topic, number) for number in range(partitions)]
            return consumer.committed(places, PATIENCE_SECONDS)

    def messages(self, topic):
        """All that the topic has now. It must not have been written in transactions."""
        ends, found = self.ends(topic), []
        with self.consumer() as consumer:
            consumer.assign(
                [TopicPartition(topic, it, OFFSET_BEGINNING) for it in range(len(ends))]
            )
            while len(found) < sum(ends):
                message = consumer.poll(PATIENCE_SECONDS)
                assert message is not None and message.error() is None
                found += [message] * (message.offset() < ends[message.partition()])
        return found


class Registry(ThreadingHTTPServer):
    """It has the `schemas` by their numbers. While there are `failures`, it answers with those."""

    def __init__(self, schemas):
        super().__init__(("127.0.0.1", 0), _Answer)
        self.schemas, self.failures, self.sign_in = schemas, [], None
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def close(self):
        self.shutdown()
        self.server_close()


class _Answer(BaseHTTPRequestHandler):
    def do_GET(self):
        registry, (path, _, number) = self.server, self.path.rpartition("/")
        if self.headers["Authorization"] != registry.sign_in:
            status, body = 401, {"error_code": 401}
        elif registry.failures:
            status, body = registry.failures.pop(), {"error_code": 50001}
        elif path != "/schemas/ids":
            status, body = 404, {"error_code": 404}
        elif (schema := registry.schemas.get(int(number))) is None:
            status, body = 404, {"error_code": 40403}
        else:
            status, body = 200, {"schema": json.dumps(schema)}
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_):
        pass


def record(name, **fields):
    fields = [{"name": field, "type": kind} for field, kind in fields.items()]
    return {"type": "record", "name": name, "fields": fields}


def as_file(schema, *alerts, codec="null"):
    """A message as ZTF sends it."""
    fastavro.writer(message := io.BytesIO(), schema, alerts, codec=codec)
    return message.getvalue()


def as_registered(number, schema, alert):
    """A message as Rubin sends it."""
    fastavro.schemaless_writer(message := io.BytesIO(), schema, alert)
    return b"\0" + number.to_bytes(4, "big") + message.getvalue()
