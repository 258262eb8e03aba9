"""A connection in a process of its own, which can be killed or frozen in the middle of a visit."""

import multiprocessing
import os
import signal
import time

import skyweave
from tests.audit.recorder import Recorder

KILLED = "its sender was killed"


class Sender:
    """Stands for a connection. `blow` is for its next ingest: `kill`, or seconds of a pause."""

    def __init__(self, console, random, blows):
        self.console, self.random, self.blows = console, random, blows
        self.blow, self._usual_seconds = None, 0.03
        self._start()

    def _start(self):
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self._child = context.Process(target=_serve, args=(self.console, theirs), daemon=True)
        self._child.start()
        theirs.close()
        self._pipe.recv()

    def close(self):
        self._child.kill()
        self._child.join()

    def ingest(self, *arguments, **options):
        blow, self.blow = self.blow, None
        self._pipe.send((arguments, options))
        self._pipe.recv()
        began = time.monotonic()
        if blow and not self._pipe.poll(self.random.uniform(0, self._usual_seconds)):
            self.blows.append(blow)
            self._strike(blow)
        reply = self._pipe.recv()
        if isinstance(reply, skyweave.Error):
            raise reply
        if not blow:
            self._usual_seconds = min(time.monotonic() - began, 2 * self._usual_seconds)
        return reply

    def _strike(self, blow):
        if blow == "kill":
            self.close()
            self._start()
            raise skyweave.OutcomeUnknown(KILLED)
        os.kill(self._child.pid, signal.SIGSTOP)
        time.sleep(blow)
        os.kill(self._child.pid, signal.SIGCONT)


class SenderRecorder(Recorder):
    def ingest(self, **fields):
        call = super().ingest(**fields)
        if call.message == KILLED:
            # It was given no time, so it was owed no answer.
            call.timeout_seconds = 0
        return call


def _serve(console, pipe):
    sky = console.connect()
    pipe.send("ready")
    while True:
        arguments, options = pipe.recv()
        pipe.send("beginning")
        try:
            pipe.send(sky.ingest(*arguments, **options))
        except skyweave.Error as error:
            pipe.send(error)
