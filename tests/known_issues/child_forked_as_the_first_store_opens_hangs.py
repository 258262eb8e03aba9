"""A child can hang if its fork had begun before another thread opened the process's first store."""

from concurrent.futures import ThreadPoolExecutor

from tests.embedded import child
from tests.known_issues._scene import play

PROGRAM = """
    import ctypes, os, signal, threading, time

    has_begun, is_over = threading.Event(), threading.Event()

    def keep_opening():
        while not is_over.is_set():
            skyweave.open(f"{arguments[0]}/parent").close()
            has_begun.set()

    @ctypes.CFUNCTYPE(None)
    def begin_during_the_fork():
        threading.Thread(target=keep_opening).start()
        has_begun.wait(0.3)
        time.sleep(0.002)

    getattr(ctypes.CDLL(None), "__register_atfork")(begin_during_the_fork, None, None, None)
    if (forked := os.fork()) == 0:
        signal.alarm(6)
        skyweave.open(f"{arguments[0]}/child")
        os._exit(0)
    is_over.set()
    print(os.waitpid(forked, 0)[1])
"""


def stands(folder):
    with ThreadPoolExecutor(8) as pool:
        endings = pool.map(lambda number: child.run(PROGRAM, folder / str(number)), range(40))
        return any(ending.strip() != "0" for ending in endings)


if __name__ == "__main__":
    play(stands)
