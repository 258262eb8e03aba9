"""Calls wait for a gateway whose old connections are dead, because new ones answer its pings."""

import asyncio
import time

import skyweave
from tests.known_issues._members import Line
from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import Cluster


class Forgetful(Line):
    """A router that can forget its connections, and then drops their bytes."""

    forgot_at = 0

    async def _pump(self, reader, writer, way):
        began = time.monotonic()
        while (data := await reader.read(8192)) and began > self.forgot_at:
            writer.write(data)
        if data:
            await asyncio.Event().wait()


def stands(folder):
    with Cluster(folder, "--gateways=2") as cluster:
        far, near = (gateway["address"] for gateway in cluster.processes(role="gateway"))
        line = Forgetful()
        url = f"grpc://{line.to(int(far.rsplit(':')[-1]))},{near}"
        sky = skyweave.connect(url, cluster.description["token"], timeout=8)
        sky.ingest("stars", rows(10))
        for _ in range(4):
            sky.search("stars").count()
        line.forgot_at = began = time.monotonic()
        while time.monotonic() < began + 20:
            time.sleep(0.5)
            if fails("a count", lambda: sky.search("stars").count()):
                return True
        return False


if __name__ == "__main__":
    play(stands)
