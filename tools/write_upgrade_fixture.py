#!/usr/bin/env python3
"""Runs a release for 26 market hours, and stores its data for the upgrade tests of later releases.

    tools/write_upgrade_fixture.py /opt/gridmarket-0.1.0/bin/gridmarket fixtures/release-0.1.0.tar.xz

The archive holds `paused/` (a cluster after `cluster pause`), its `backup/`, `unpaused/` (the same cluster, restarted
and then stopped without a pause), and in `expected/` what the release's API answered during the pause.
With `--overloads`, `south-1` also gets orders that rules version 2 commits beyond its limit, at hours 56 and 58.
With `--open-trades`, the pause interrupts what `add_open_trades` and `pause_during_relief` describe, at hours 40 to 49.
With `--network-changes`, which needs 0.3.0, three more feeders hold what `add_network_changes` describes.
"""

import argparse
import contextlib
import csv
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

START = datetime(2030, 1, 15, 17, tzinfo=UTC)
# The ports are part of the stored state. These lie below the ephemeral range, and below the range of other tests.
BASE_PORT = 9310
FEEDER_IDS = ["north-1", "north-2", "south-1"]
HOME_IDS = [f"{feeder_id}-home-{index}" for feeder_id in FEEDER_IDS for index in range(3)]
ADDED_FEEDER_IDS = ["switching", "retired", "metered"]
SERVICE_LEVELS = ["gold", "silver", "bronze"]
NETWORK = """node_id,parent_id,kind,import_limit_kw,export_limit_kw
gsp,,gsp,60,60
north,gsp,substation,20,20
south,gsp,substation,30,30
north-1,north,feeder,12,12
north-2,north,feeder,12,12
south-1,south,feeder,12,12
"""


def format_time(hours: float) -> str:
    return (START + timedelta(hours=hours)).isoformat()


def write_scenario(directory: Path) -> None:
    directory.mkdir()
    (directory / "network.csv").write_text(NETWORK)
    devices = ["device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw"]
    for home_id in HOME_IDS:
        feeder_id = home_id.split("-home")[0]
        devices += [
            f"{home_id}-ev,{home_id},{feeder_id},ev,7,0",
            f"{home_id}-battery,{home_id},{feeder_id},battery,5,5",
        ]
    (directory / "devices.csv").write_text("\n".join(devices) + "\n")
    supply = ["published_at,gsp_id,start,price_per_mwh,quantity_kw"]
    supply += [f"{format_time(0)},gsp,{format_time(slot / 2)},{80 + slot % 48},60" for slot in range(70)]
    (directory / "supply.csv").write_text("\n".join(supply) + "\n")


class Cluster:
    """A local cluster of the release, in the working directory."""

    def __init__(self, program: Path) -> None:
        self.program = program

    def run_program(self, *arguments: str) -> None:
        environment = os.environ | {"GRIDMARKET_CLUSTER": "cluster/cluster.json"}
        subprocess.run([self.program, *arguments], check=True, env=environment)

    def run_command(self, *arguments: str) -> None:
        self.run_program("cluster", *arguments)

    def read_cluster_file(self) -> Any:
        return json.loads(Path("cluster/cluster.json").read_text())

    def call_api(
        self, target: str, body: object = None, method: str | None = None, headers: dict[str, str] | None = None
    ) -> str:
        cluster = self.read_cluster_file()
        request = urllib.request.Request(
            cluster["nodes"][0]["httpUrl"] + target,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + cluster["operatorToken"], "Accept": "*/*"} | (headers or {}),
            method=method,
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return str(response.read().decode())

    def get_json(self, target: str) -> Any:
        return json.loads(self.call_api(target))

    def wait_until(self, hours: float) -> None:
        while datetime.fromisoformat(self.get_json("/v1/clock")["time"]) < START + timedelta(hours=hours):
            time.sleep(0.1)

    def send_command(self, device_id: str, command: dict[str, object]) -> None:
        sequence = self.get_json(f"/v1/devices/{device_id}")["nextSequence"]
        self.call_api(f"/v1/devices/{device_id}/commands", command | {"sequence": sequence})

    def place_orders(self, order_id: str, start_hours: float, deadline_hours: float) -> None:
        """Each vehicle asks for its full power throughout, which exceeds the limits. Each battery sells a little."""
        terms: dict[str, object] = {
            "action": "place",
            "orderId": order_id,
            "earliestStart": format_time(start_hours),
            "deadline": format_time(deadline_hours),
        }
        energy_kwh = 7 * (deadline_hours - start_hours)
        for index, home_id in enumerate(HOME_IDS):
            terms["serviceLevel"] = SERVICE_LEVELS[index % 3]
            self.send_command(f"{home_id}-battery", terms | {"side": "sell", "energyKwh": 2, "maxPowerKw": 2})
            self.send_command(f"{home_id}-ev", terms | {"side": "buy", "energyKwh": energy_kwh, "maxPowerKw": 7})

    def set_limit(
        self, market_id: str, limit_kw: float, start_hours: float, end_hours: float, export_limit_kw: float = 12
    ) -> None:
        limits = {"importLimitKw": limit_kw, "exportLimitKw": export_limit_kw}
        period = {"start": format_time(start_hours), "end": format_time(end_hours)}
        self.call_api(f"/v1/markets/{market_id}/limits", limits | period)


def run_market(cluster: Cluster) -> None:
    cluster.call_api("/v1/parameters", {"max_orders_per_device": 17}, "PATCH")
    cluster.call_api("/v1/markets/south/margin", {"marginKw": 1})
    cluster.place_orders("evening", 2, 6)
    cluster.wait_until(1.5)
    cluster.set_limit("north-1", 1, 3, 5)
    cluster.wait_until(10)
    cluster.place_orders("morning", 13, 16)
    cluster.send_command("south-1-home-0-ev", {"action": "cancel", "orderId": "morning"})
    for shard_id in (1, 2):
        cluster.run_command("move", "south-1", "--to-shard", str(shard_id))
    cluster.wait_until(24.5)
    tranches = [{"pricePerMwh": 90, "quantityKw": 15}, {"pricePerMwh": 140, "quantityKw": 45}]
    slots = [{"start": format_time(slot / 2), "tranches": tranches} for slot in range(70, 120)]
    cluster.call_api("/v1/markets/gsp/supply", {"slots": slots})
    base_load = [{"start": format_time(slot / 2), "loadKw": 2} for slot in range(52, 120)]
    cluster.call_api("/v1/markets/south-1/base-load", {"baseLoad": base_load})
    cluster.place_orders("evening", 50, 54)
    cluster.wait_until(25.5)
    cluster.set_limit("north-1", 1, 51, 53)
    cluster.send_command("north-1-home-0-battery", {"action": "cancel", "orderId": "evening"})
    cluster.wait_until(26)


def add_overloads(cluster: Cluster) -> None:
    """Adds fixed-power orders above a limit, and a derating below base load while a buy relies on a sell."""

    def place_order(device_id: str, side: str, power_kw: float, min_power_kw: float, hours: float) -> None:
        period = {"earliestStart": format_time(hours), "deadline": format_time(hours + 0.5)}
        terms = {"side": side, "energyKwh": power_kw / 2, "maxPowerKw": power_kw, "minPowerKw": min_power_kw}
        cluster.send_command(
            device_id, terms | period | {"action": "place", "orderId": f"overload-{hours}", "serviceLevel": "gold"}
        )

    cluster.set_limit("south-1", 3, 56, 56.5, export_limit_kw=1)
    time.sleep(2)
    for index in range(2):
        place_order(f"south-1-home-{index}-battery", "sell", 5, 5, 56)
    for index in range(2):
        place_order(f"south-1-home-{index}-ev", "buy", 4, 4, 56)
    place_order("south-1-home-2-battery", "sell", 5, 0, 58)
    place_order("south-1-home-2-ev", "buy", 5, 0, 58)
    time.sleep(4)
    cluster.set_limit("south-1", 1, 58, 58.5)
    time.sleep(4)


def build_order(side: str, power_kw: float, hours: float, action: str = "place") -> dict[str, object]:
    """Returns a gold order for `power_kw` throughout the half hour that starts at `hours`."""
    period = {"earliestStart": format_time(hours), "deadline": format_time(hours + 0.5)}
    terms = {"side": side, "energyKwh": round(power_kw / 2, 3), "maxPowerKw": power_kw, "serviceLevel": "gold"}
    return {"action": action, "orderId": f"open-{hours}", **period, **terms}


def add_open_trades(cluster: Cluster) -> None:
    """Adds operator state, and 5 kW of netting on both sides of 2 kW limits: at `north` in hour 44, at `gsp` in 45.

    The second half of each hour repeats its first half, and has a cancelled seller with a pending release.
    """
    cluster.set_limit("south-1", 8, 40, 43)
    cluster.set_limit("south-1", 4, 41, 42, export_limit_kw=6)
    cluster.call_api("/v1/markets/north-2/limits", {"exportLimitKw": 11})
    for name in ("auditor", "revoked"):
        cluster.call_api("/v1/tokens", {"name": name, "role": "read_only"})
    cluster.call_api("/v1/tokens/revoked", method="DELETE")
    for parent_id, seller_id, hours in (("north", "north-2", 44.0), ("gsp", "south-1", 45.0)):
        for start_hours in (hours, hours + 0.5):
            cluster.send_command(f"{seller_id}-home-1-battery", build_order("sell", 5, start_hours))
            cluster.send_command("north-1-home-1-battery", build_order("buy", 5, start_hours))
        time.sleep(4)
        cluster.set_limit(parent_id, 2 if parent_id == "north" else 5, hours, hours + 1, export_limit_kw=2)
        time.sleep(4)
        cluster.send_command(f"{seller_id}-home-1-battery", {"action": "cancel", "orderId": f"open-{hours + 0.5}"})
    time.sleep(4)


def pause_during_relief(cluster: Cluster) -> None:
    """Pauses after a sale of relief on `south-1` and before its purchase on `north-2`, which is on another shard.

    The supply of hour 49 is republished between trades until the pause, which leaves supplier corrections open.
    """
    seller_id, buyer_id = "south-1-home-2-battery", "north-2-home-2-battery"

    slot_hours = [46 + index / 2 for index in range(6)]
    offer_steps = itertools.count()

    def sum_filled_kwh(device_id: str) -> float:
        orders = cluster.get_json(f"/v1/devices/{device_id}")["orders"]
        return sum(float(order["filledKwh"]) for order in orders if order["orderId"].startswith("open-"))

    def raise_offer(_: int) -> None:
        slot_index, step = divmod(next(offer_steps), 35)
        offer = build_order("sell", (step + 2) / 10, slot_hours[slot_index % 6], "amend")
        cluster.send_command(seller_id, offer | {"limitPricePerMwh": 300})

    def cross_tranche_edge(step: int) -> None:
        for device_id in ("north-1-home-0-battery", "south-1-home-0-battery"):
            cluster.send_command(device_id, build_order("buy", 1 + 2 * (step % 2), 49, "amend"))
        tranches = [{"pricePerMwh": 90, "quantityKw": 6 + step % 2}, {"pricePerMwh": 140, "quantityKw": 45}]
        cluster.call_api("/v1/markets/gsp/supply", {"slots": [{"start": format_time(49), "tranches": tranches}]})

    def repeat_until_paused(run_step: Callable[[int], None], is_paused: threading.Event) -> None:
        for step in itertools.count():
            with contextlib.suppress(urllib.error.HTTPError):
                run_step(step)
            if is_paused.wait(0.2):
                return

    for device_id in ("north-1-home-0-battery", "south-1-home-0-battery"):
        cluster.send_command(device_id, build_order("buy", 1, 49))
    cluster.set_limit("gsp", 2, 46, 49, export_limit_kw=60)
    time.sleep(2)
    for hours in slot_hours:
        cluster.send_command(buyer_id, build_order("buy", 5, hours))
        cluster.send_command(seller_id, build_order("sell", 0.1, hours) | {"limitPricePerMwh": 300})
    for _ in range(24):
        is_paused = threading.Event()
        for run_step in (raise_offer, cross_tranche_edge):
            threading.Thread(target=repeat_until_paused, args=(run_step, is_paused), daemon=True).start()
        cluster.run_command("pause")
        is_paused.set()
        # Base load takes all of the limit, so the buyer has bought only relief.
        if sum_filled_kwh(seller_id) > sum_filled_kwh(buyer_id) + 0.01:
            return
        cluster.run_command("resume")
    raise SystemExit("no pause fell between a sale of relief and its purchase; run the script again")


def add_network_changes(cluster: Cluster, directory: Path) -> None:
    """Adds three feeders, each with a vehicle of `acme` that has a fill in hour 57.

    `switching` has an open switch from `north` to `south`, and `retired` is retired. `metered` has a keyed margin and a
    measured reduction, and its vehicle has been transferred to `bolt`, which has placed an order in hour 59.
    """
    for name in ("acme", "bolt"):
        token = cluster.call_api("/v1/tokens", {"name": name, "role": "aggregator", "aggregatorId": name})
        (directory / f"token-{name}.json").write_text(token)
    base_load = [{"start": format_time(slot / 2), "loadKw": 0.5} for slot in range(52, 120)]
    for feeder_id in ADDED_FEEDER_IDS:
        cluster.run_program("add-market", feeder_id, "--parent=north", "--import-kw=12", "--export-kw=12")
        cluster.call_api(f"/v1/markets/{feeder_id}/base-load", {"baseLoad": base_load})
        device = [f"{feeder_id}-ev", f"--feeder={feeder_id}", f"--home={feeder_id}-home", "--aggregator-id=acme"]
        cluster.run_program("device", "enrol", *device, "--kind=ev", "--max-import-kw=7")
        cluster.send_command(f"{feeder_id}-ev", build_order("buy", 3, 57))
    time.sleep(4)
    cluster.run_program("retire", "retired", "--cancel-orders")
    cluster.run_program("device", "change", "metered-ev", "--aggregator-id=bolt")
    cluster.send_command("metered-ev", build_order("buy", 3, 59))
    cluster.call_api("/v1/markets/metered/margin", {"marginKw": 1}, headers={"Idempotency-Key": "fixture-margin"})
    cluster.run_program("switch", "switching", "--to=south")
    while cluster.get_json("/v1/markets/switching/switch")["status"] != "reserved":
        time.sleep(0.1)
    measurement = {"marketId": "metered", "time": cluster.get_json("/v1/clock")["time"], "powerKw": 4.5}
    cluster.call_api("/v1/measurements", {"measurements": [measurement]})
    time.sleep(1)


def write_network_answers(cluster: Cluster, directory: Path) -> None:
    targets = ["/v1/markets/switching/switch"]
    for feeder_id in ADDED_FEEDER_IDS:
        targets += [f"/v1/markets/{feeder_id}", f"/v1/devices/{feeder_id}-ev", f"/v1/devices/{feeder_id}-ev/events"]
    write_responses(cluster, targets, directory / "network.json")


def write_responses(cluster: Cluster, targets: list[str], file: Path) -> None:
    file.write_text("{" + ",\n".join(f"{json.dumps(target)}: {cluster.call_api(target)}" for target in targets) + "}\n")


def write_expected_answers(cluster: Cluster, directory: Path) -> None:
    targets = ["/v1/tokens"] + [f"/v1/homes/{home_id}/statement" for home_id in HOME_IDS]
    order_rows: list[list[object]] = [["device_id", "order_id", "filled_wh", "home_shortfall_ppm"]]
    for home_id in HOME_IDS:
        for device in cluster.get_json(f"/v1/homes/{home_id}/devices")["devices"]:
            target = f"/v1/devices/{device['deviceId']}"
            targets += [target, target + "/events"]
            for order in device["orders"]:
                explanation = cluster.get_json(f"{target}/orders/{order['orderId']}/explanation")
                shortfall_ppm = round(explanation["homeShortfallPercent"] * 10_000)
                order_rows.append(
                    [device["deviceId"], order["orderId"], round(order["filledKwh"] * 1000), shortfall_ppm]
                )
    write_responses(cluster, targets, directory / "responses.json")
    market_ids = [row.split(",")[0] for row in NETWORK.splitlines()[1:]]
    limits = {market_id: cluster.get_json(f"/v1/markets/{market_id}/limits") for market_id in market_ids}
    (directory / "limits.json").write_text(json.dumps(limits))
    with (directory / "orders.csv").open("w") as file:
        csv.writer(file, lineterminator="\n").writerows(order_rows)
    settlement = cluster.call_api(
        "/v1/settlement?from=2030-01-15T00:00:00Z&to=2030-01-20T00:00:00Z", headers={"Accept": "text/csv"}
    )
    (directory / "settlement.csv").write_text(settlement)


def copy_cluster(cluster: Cluster, directory: Path) -> None:
    """Copies the stopped cluster without its process ids and absolute paths."""
    shutil.copytree("cluster", directory, ignore=shutil.ignore_patterns("node.log", "node.lock"))
    cluster_file = cluster.read_cluster_file()
    keys = ["id", "httpUrl", "grpcAddress"]
    cluster_file["nodes"] = [{key: node[key] for key in keys} for node in cluster_file["nodes"]]
    (directory / "cluster.json").write_text(json.dumps(cluster_file))


def write_fixture(cluster: Cluster, arguments: argparse.Namespace, directory: Path) -> None:
    (directory / "expected").mkdir(parents=True)
    write_scenario(Path("scenario"))
    start = ["start", "--data-directory=cluster", "--jvm-option=-Xms128m"]
    clock_option = f"--clock-speed={arguments.clock_speed}"
    cluster.run_command(*start, "--scenario=scenario", f"--base-port={BASE_PORT}", clock_option)
    token = cluster.call_api("/v1/tokens", {"name": "north", "role": "aggregator", "deviceIdPrefixes": ["north-"]})
    (directory / "expected/token.json").write_text(token)
    run_market(cluster)
    if arguments.overloads:
        add_overloads(cluster)
    if arguments.network_changes:
        add_network_changes(cluster, directory / "expected")
    if arguments.open_trades:
        add_open_trades(cluster)
        pause_during_relief(cluster)
    else:
        cluster.run_command("pause")
    write_expected_answers(cluster, directory / "expected")
    if arguments.network_changes:
        write_network_answers(cluster, directory / "expected")
    cluster.run_command("backup", "--output-directory", str(directory / "backup"))
    cluster.run_command("stop", "--data-directory=cluster")
    copy_cluster(cluster, directory / "paused")

    cluster.run_command(*start)
    cluster.place_orders("late", 54, 55)
    for node in cluster.read_cluster_file()["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(2)
    copy_cluster(cluster, directory / "unpaused")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--clock-speed", type=int, default=240, help="also applies after the upgrade")
    parser.add_argument("--overloads", action="store_true")
    parser.add_argument("--open-trades", action="store_true")
    parser.add_argument("--network-changes", action="store_true")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.program.resolve())
    output_file = arguments.output_file.resolve()
    with tempfile.TemporaryDirectory() as work_directory:
        os.chdir(work_directory)
        try:
            write_fixture(cluster, arguments, Path("fixture"))
        finally:
            cluster.run_command("stop", "--data-directory=cluster")
        shutil.move(shutil.make_archive("fixture", "xztar", "fixture"), output_file)


if __name__ == "__main__":
    main()
