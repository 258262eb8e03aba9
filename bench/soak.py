"""Plays night after night on a running cluster, and shows whether anything grows that should not.

    python -m bench.soak --ledger l1:2379 --secrets /etc/skyweave --out soak.csv -- --scale 0.05

What follows `--` goes to `skyweave bench night`. SKYWEAVE_URL and SKYWEAVE_TOKEN name the cluster.
"""

import argparse
import csv
import http.client
import json
import math
import re
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--skyweave", default=Path(sys.executable).with_name("skyweave"))
    parser.add_argument("--ledger", required=True, help="HOST:PORT of a member of the ledger")
    parser.add_argument("--secrets", required=True, type=Path, help="a folder that has ledger/")
    parser.add_argument("--out", required=True, type=Path, help="a CSV file, with a line a night")
    parser.add_argument("night", nargs="*", help="options of `skyweave bench night`")
    options = parser.parse_args()
    with options.out.open("w", newline="", buffering=1) as out:
        lines = csv.writer(out, lineterminator="\n")
        for count in range(options.nights):
            figures = play(options) | stored(options) | ledger(options)
            lines.writerows(
                [figures.keys(), figures.values()] if count == 0 else [figures.values()]
            )


def play(options):
    with tempfile.NamedTemporaryFile(suffix=".json") as file:
        command = [options.skyweave, "bench", "night", "--json", file.name, *options.night]
        subprocess.run(command, check=False)
        record = json.loads(Path(file.name).read_text())
    visits, queries = waits_ms(record["visits"]), waits_ms(record["queries"])
    return {
        "night": record["night"],
        "detections": sum(visit["rows"] for visit in record["visits"]),
        "visit_p50_ms": percentile(visits, 50),
        "visit_p99_ms": percentile(visits, 99),
        "visit_max_ms": percentile(visits, 100),
        "query_p99_ms": percentile(queries, 99),
        "mistakes": len(record["checked"]["mistakes"]),
    }


def waits_ms(calls):
    return sorted(math.inf if call["wait_ms"] is None else call["wait_ms"] for call in calls)


def percentile(waits, percent):
    return round(waits[math.ceil(len(waits) * percent / 100) - 1], 1) if waits else None


def stored(options):
    def ask(command):
        return json.loads(subprocess.check_output([options.skyweave, command, "--json"]))

    health, rows = ask("health"), sum(catalog["rows"] for catalog in ask("catalogs"))
    stored_bytes = sum(node["stored_bytes"] for node in health["nodes"])
    return {
        "rows": rows,
        "segments": health["segments"],
        "stored_bytes": stored_bytes,
        "bytes_per_row": round(stored_bytes / rows, 1),
    }


def ledger(options):
    folder = options.secrets / "ledger"
    tls = ssl.create_default_context(cafile=folder / "ledger-authority.pem")
    tls.load_cert_chain(folder / "ledger.pem", folder / "ledger.key")
    connection = http.client.HTTPSConnection(options.ledger, context=tls)
    connection.request("GET", "/metrics")
    page = connection.getresponse().read().decode()
    names = {
        "ledger_entries": "skyweave_ledger_entries",
    }
    return {
        field: int(float(re.search(rf"^{name} (\S+)$", page, re.MULTILINE)[1]))
        for field, name in names.items()
    }


if __name__ == "__main__":
    main()
