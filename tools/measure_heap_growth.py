#!/usr/bin/env python3
"""Runs three nodes through market days of churn and faults, and prints the first node's live heap after each day.

Each day replaces devices, orders on all of them, retires a feeder, uses a new token, calls the reading routes, and
pauses or kills a node. The first node is never killed, so that it keeps whatever it leaks. Needs Linux and jcmd.
"""

import argparse
import contextlib
import datetime
import json
import os
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

START = datetime.datetime(2030, 1, 15, tzinfo=datetime.UTC)
FEEDER_IDS = [f"feeder-{index}" for index in range(6)]
RETRY_TIMEOUT_SECONDS = 90


def format_time(hours: float) -> str:
    return (START + datetime.timedelta(hours=hours)).strftime("%Y-%m-%dT%H:%M:%SZ")


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory = options.output_directory / "cluster"
        scenario = options.output_directory / "scenario"
        scenario.mkdir(parents=True)
        rows_by_name = {
            "network": ["node_id,parent_id,kind,import_limit_kw,export_limit_kw", "gsp,,gsp,3000,3000"]
            + [f"substation-{index},gsp,substation,1500,1500" for index in range(3)]
            + [f"{feeder},substation-{index % 3},feeder,800,800" for index, feeder in enumerate(FEEDER_IDS)],
            "devices": ["device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw", "ev,home,feeder-0,ev,7,0"],
            "supply": ["published_at,gsp_id,start,price_per_mwh,quantity_kw"]
            + [f"{format_time(0)},gsp,{format_time(slot / 2)},50,3000" for slot in range(96)],
        }
        for name, rows in rows_by_name.items():
            (scenario / f"{name}.csv").write_text("\n".join(rows) + "\n")
        self.run_command(
            "start",
            f"--scenario={scenario}",
            f"--base-port={options.base_port}",
            f"--clock-start={format_time(0)}",
            f"--clock-speed={options.clock_speed}",
            *(f"--jvm-option={option}" for option in ["-Xms64m", "-Xmx320m", "-XX:TieredStopAtLevel=1"]),
        )
        self.settings = json.loads((self.directory / "cluster.json").read_text())

    def run_command(self, name: str, *arguments: str) -> None:
        command = [self.options.launcher, "cluster", name, f"--data-directory={self.directory}", *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def find_pid(self, node_number: int) -> int:
        bundle = str(self.directory / "nodes" / f"node-{node_number}").encode()
        for path in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if bundle in path.read_bytes():
                    return int(path.parent.name)
        raise RuntimeError(f"node-{node_number} is not running")

    def open_request(self, path: str, body: object = None, method: str | None = None, token: str | None = None) -> Any:
        """Calls the first node, and repeats the call while the cluster is unavailable."""
        request = urllib.request.Request(
            self.settings["nodes"][0]["httpUrl"] + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token or self.settings['operatorToken']}"},
            method=method,
        )
        if body is not None and path != "/v1/commands":
            request.add_header("Idempotency-Key", str(time.time_ns()))
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            try:
                return urllib.request.urlopen(request, timeout=RETRY_TIMEOUT_SECONDS)
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503) or time.monotonic() > deadline:
                    raise RuntimeError(f"{path} returned {error.code}: {error.read().decode()}") from error
                time.sleep(0.2)

    def call_api(self, path: str, body: object = None, method: str | None = None, token: str | None = None) -> Any:
        with self.open_request(f"/v1{path}", body, method, token) as response:
            return json.load(response)

    def get_hours(self) -> float:
        return (datetime.datetime.fromisoformat(self.call_api("/clock")["time"]) - START).total_seconds() / 3600


def create_devices(day: int, count: int, feeder_ids: list[str]) -> list[dict[str, Any]]:
    return [
        {
            "deviceId": f"ev-{day}-{index}",
            "homeId": f"home-{day}-{index}",
            "feederId": feeder_ids[index % len(feeder_ids)],
            "kind": "ev",
            "maxImportKw": 7,
            "maxExportKw": 0,
            "aggregatorId": "acme",
        }
        for index in range(count)
    ]


def run_day(cluster: Cluster, day: int, device_count: int) -> None:
    hours = int(cluster.get_hours())
    starts = [format_time(hours + 1 + slot / 2) for slot in range(96)]
    tranches = [{"pricePerMwh": 50 + day, "quantityKw": 2000}, {"pricePerMwh": 200, "quantityKw": 1000}]
    cluster.call_api("/markets/gsp/supply", {"slots": [{"start": start, "tranches": tranches} for start in starts]})
    feeder_id = f"added-{day}"
    new_feeder = {"marketId": feeder_id, "parentId": "substation-0", "importLimitKw": 100, "exportLimitKw": 100}
    cluster.call_api("/markets", new_feeder)
    scope = {"role": "aggregator", "aggregatorId": "acme", "deviceQuota": 1_000_000}
    token = cluster.call_api("/tokens", {"name": f"acme-{day}", **scope})["token"]
    devices = create_devices(day, device_count, [*FEEDER_IDS, feeder_id])
    cluster.call_api("/devices", {"devices": devices}, token=token)
    with cluster.open_request("/v1/events?after=now", token=token) as stream:
        deadline = format_time(int(cluster.get_hours()) + 6)
        terms = {"side": "buy", "energyKwh": 10, "deadline": deadline, "maxPowerKw": 7, "serviceLevel": "silver"}
        commands = [
            {"deviceId": device["deviceId"], "sequence": 1, "action": "place", "orderId": "night", **terms}
            for device in devices
        ]
        cluster.call_api("/commands", {"commands": commands}, token=token)
        stream.readline()
    cluster.call_api("/markets/feeder-0/limits", {"importLimitKw": 100, "end": format_time(cluster.get_hours() + 4)})
    period = f"from={format_time(max(0, hours - 24))}&to={format_time(max(0.5, hours - 1))}"
    for path in ["/v1/orders", "/v1/markets", "/v1/changes", "/v1/cluster", f"/v1/settlement?{period}", "/metrics"]:
        cluster.open_request(path).read()
    for path in [f"/v1/devices/ev-{day}-0/events", f"/v1/homes/home-{day}-0/devices", "/openadr3/3.1.0/events"]:
        cluster.open_request(path, token=token).read()
    inject_fault(cluster, day)
    for device in devices:
        if device["feederId"] in FEEDER_IDS:
            cluster.call_api(f"/devices/{device['deviceId']}", method="DELETE", token=token)
    cluster.call_api(f"/markets/{feeder_id}", {"cancelOrders": True}, "DELETE")
    cluster.call_api(f"/tokens/acme-{day}", method="DELETE")


def inject_fault(cluster: Cluster, day: int) -> None:
    node_number = day % 3 + 1
    pid = cluster.find_pid(node_number)
    os.kill(pid, signal.SIGSTOP if node_number == 1 else signal.SIGKILL)
    time.sleep(2)
    if node_number == 1:
        os.kill(pid, signal.SIGCONT)
    else:
        cluster.run_command("start")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher")
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve(), help="receives the histograms")
    parser.add_argument("--days", type=int, default=14)
    parser.add_argument("--devices-per-day", type=int, default=700)
    parser.add_argument("--clock-speed", type=int, default=1200)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    cluster = Cluster(options)
    try:
        print("day,market_hours,live_heap_bytes", flush=True)
        for day in range(options.days):
            run_day(cluster, day, options.devices_per_day)
            end_hours = max(24 * (day + 1), cluster.get_hours() + 2)
            while cluster.get_hours() < end_hours:
                time.sleep(0.5)
            command = ["jcmd", str(cluster.find_pid(1)), "GC.class_histogram"]
            histogram = subprocess.run(command, check=True, capture_output=True, text=True).stdout
            (options.output_directory / f"day-{day + 1}.txt").write_text(histogram)
            print(f"{day + 1},{cluster.get_hours():.0f},{histogram.split()[-1]}", flush=True)
    finally:
        cluster.run_command("stop")


if __name__ == "__main__":
    main()
