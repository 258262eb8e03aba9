"""The clients of a night of large visits."""

import bisect

from tests.audit.direct.senders import Sender, SenderRecorder
from tests.audit.direct.workload import DirectSurvey, Observer, Saver
from tests.audit.load import Load
from tests.audit.nemesis import wait_for
from tests.audit.record import PATIENT_SECONDS, Drop, Ingest
from tests.audit.recorder import Recorder

REST_SECONDS = 0.3
ROUNDS_UNDER_A_FAULT = 3
# Each role has its haste. A fault is held until these have got on.
STEADY = [(Observer.write, haste) for haste in (0, 0, 0.4, 0.8)]
STEADY += [(Observer.read, 0), (Observer.read, 0.5), (Observer.change, 0)]
STRUCK = [Observer.write_and_die, Observer.write_and_stall, Observer.write_and_stall]
SHARING = [(Observer.write_shared, 0)] * 3 + [(Observer.drop_shared, 0)]


class DirectLoad(Load):
    def __init__(
        self,
        console,
        record,
        random,
        prefix="",
        rest_seconds=REST_SECONDS,
        *,
        is_sharing=False,
        has_sql=True,
    ):
        self.record, self.rest_seconds = record, rest_seconds
        self.survey = DirectSurvey(random, prefix, is_sharing)
        self.recorder = Recorder(console.connect(), record)
        self.clients, self.roles = [], []

        def add(role, recorder, haste):
            name, other = f"client_{len(self.clients)}", Recorder(console.connect(), record)
            generator = random.spawn(1)[0]
            self.clients.append(Observer(name, recorder, other, self.survey, generator, haste))
            self.roles.append(role)

        for number, (role, haste) in enumerate(STEADY + SHARING * is_sharing):
            # Some share one connection, as threads may.
            add(role, Recorder(console.connect(), record) if number % 2 else self.recorder, haste)
        self.senders = [Sender(console, random.spawn(1)[0], record.sender_blows) for _ in STRUCK]
        for role, sender in zip(STRUCK, self.senders, strict=True):
            add(role, SenderRecorder(sender, record), 0.1)
        roles = {"analyst": _save_or_count} | ({"programmer": Saver.select} if has_sql else {})
        self.analysts = [
            Saver(name, console, record, self.survey, random.spawn(1)[0], 0.3) for name in roles
        ]
        self.clients += self.analysts
        self.roles += roles.values()

    def _found(self):
        self.clients[0].found()

    def __exit__(self, *_):
        try:
            super().__exit__()
        finally:
            for sender in self.senders:
                sender.close()
        self._number_shared_lives()

    def await_progress(self, rounds=ROUNDS_UNDER_A_FAULT):
        goals = {client: client.rounds + rounds for client in self.clients[: len(STEADY)]}

        def have_got_on():
            for worker in self._workers:
                if worker.done():
                    worker.result()
            return all(client.rounds >= goal for client, goal in goals.items())

        limit_seconds = rounds * PATIENT_SECONDS
        wait_for(self.record, "progress", "a fault", have_got_on, limit_seconds, 0.05)

    def _number_shared_lives(self):
        """Only its version tells a sender which life of the name its visit went to."""
        changes = self.record.only(Ingest | Drop)
        calls = [call for call in changes if call.catalog == self.survey.shared]
        ends = sorted(call.version for call in calls if isinstance(call, Drop) and call.version)
        for call in calls:
            call.life = bisect.bisect_left(ends, call.version or 0)


def _save_or_count(saver):
    saver.count() if saver.rounds % 6 == 5 else saver.save()
