#!/usr/bin/env python3
"""Generates a scenario of a rural network in spring.

Feeder sizes are heavy-tailed. Rooftop and farm solar fills the export limits at midday, import
is scarce in the evening and overnight, batteries buy and sell with limit prices, and the
wholesale price is negative in sunny or windy hours. Base load alone never exceeds a limit.

The generator shares no code or constants with `gridmarket generate`.
"""

import argparse
import csv
import math
import random
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

START = datetime(2027, 4, 19, tzinfo=UTC)
SLOTS_PER_DAY = 48
GSP_ID = "gsp-vale"
SERVICE_LEVELS = ("gold", "silver", "bronze")

Row = Sequence[object]


@dataclass(frozen=True)
class Weather:
    """Per-slot solar and wind output, as fractions of capacity, and each day's heat demand."""

    solar: list[float]
    wind: list[float]
    heat_demand: list[float]


@dataclass
class Node:
    """A network node. `base_load_kw` and `daily_demand_kwh` include its descendants."""

    node_id: str
    parent_id: str
    kind: str
    home_count: int = 0
    base_load_kw: list[float] = field(default_factory=list)
    daily_demand_kwh: float = 0
    import_limit_kw: float = 0
    export_limit_kw: float = 0


@dataclass(frozen=True)
class Device:
    """A row of devices.csv, with the service level of its home."""

    device_id: str
    home_id: str
    feeder_id: str
    kind: str
    max_import_kw: float
    max_export_kw: float
    service_level: str


@dataclass(frozen=True)
class Order:
    """A row of orders.csv. Times are hours after START."""

    time: float
    device: Device
    order_id: str
    side: str
    energy_kwh: float
    earliest_start: float
    deadline: float
    limit_price: float | None = None
    action: str = "place"


def format_time(hours: float) -> str:
    """Formats `hours` after START as an ISO 8601 instant."""
    return (START + timedelta(seconds=round(hours * 3600))).strftime("%Y-%m-%dT%H:%M:%SZ")


def compute_peak(slot: int, peak_hour: float, width_hours: float) -> float:
    """Returns a Gaussian of the slot's hour of day, 1 at `peak_hour`."""
    return math.exp(-(((slot / 2 % 24 - peak_hour) / width_hours) ** 2))


def generate_weather(rng: random.Random, day_count: int) -> Weather:
    """Draws each day's cloud cover and heat demand, and a mean-reverting wind series."""
    weather = Weather([], [], [rng.uniform(0.4, 1.2) for _ in range(day_count)])
    wind = rng.random()
    for _ in range(day_count):
        clearness = rng.betavariate(3, 1.2)
        mean_wind = rng.betavariate(1.2, 1.6)
        for slot in range(SLOTS_PER_DAY):
            elevation = max(0.0, math.sin(math.pi * (slot / 2 - 5) / 14))
            weather.solar.append(clearness * elevation**1.5 * rng.uniform(0.85, 1))
            wind = min(1.0, max(0.0, wind + 0.1 * (mean_wind - wind) + rng.gauss(0, 0.04)))
            weather.wind.append(wind)
    return weather


def generate_feeders(rng: random.Random, home_count: int, weather: Weather) -> list[Node]:
    """Distributes the homes over feeders with log-normal weights, and draws their base load."""
    feeder_count = max(1, home_count // 25)
    substation_count = max(1, feeder_count // 4)
    feeders = []
    for index in range(feeder_count):
        parent = index if index < substation_count else int(substation_count * rng.random() ** 2)
        feeders.append(Node(f"feeder-{index}", f"substation-{parent}", "feeder", home_count=1))
    weights = [rng.lognormvariate(0, 1.2) for _ in feeders]
    for feeder in rng.choices(feeders, weights, k=home_count - feeder_count):
        feeder.home_count += 1
    for feeder in feeders:
        farm_solar_kw = rng.choice((30, 50, 100)) if rng.random() < 0.2 else 0
        solar_kw = feeder.home_count * rng.uniform(0.8, 3.2) + farm_solar_kw
        dairy_kw = rng.uniform(6, 20) if rng.random() < 0.3 else 0
        for slot, solar in enumerate(weather.solar):
            home_kw = 0.6 + 0.2 * compute_peak(slot, 7, 1.5) + 0.4 * compute_peak(slot, 18.5, 2.8)
            noise = rng.lognormvariate(0, 0.2 / math.sqrt(feeder.home_count))
            milking = compute_peak(slot, 5.5, 1) + compute_peak(slot, 16.5, 1)
            load_kw = feeder.home_count * home_kw * noise + dairy_kw * milking - solar_kw * solar
            feeder.base_load_kw.append(round(load_kw, 2))
    return feeders


def generate_devices(rng: random.Random, feeder: Node) -> Iterator[Device]:
    """Draws the devices of a feeder's homes. Adoption differs between feeders."""
    adoption = rng.uniform(0.5, 1.5)
    for index in range(feeder.home_count):
        home_id = f"{feeder.node_id}-home-{index}"
        level = rng.choices(SERVICE_LEVELS, (2, 5, 3))[0]
        for kind, probability, ratings_kw in (
            ("ev", 0.45, (3.6, 7.0, 7.0, 11.0)),
            ("heat_pump", 0.35, (2.0, 3.0, 4.5)),
            ("battery", 0.3, (3.0, 3.6, 5.0)),
            ("hot_water", 0.4, (3.0,)),
        ):
            if rng.random() < probability * adoption:
                power_kw = rng.choice(ratings_kw)
                export_kw = power_kw if kind == "battery" else 0
                device_id = f"{home_id}-{kind}"
                yield Device(device_id, home_id, feeder.node_id, kind, power_kw, export_kw, level)


def generate_daily_orders(rng: random.Random, device: Device, day: int, heat_demand: float) -> Iterator[Order]:
    """Draws a device's orders for one day. Each is feasible at the device's power rating."""

    def create_order(name: str, side: str, kwh: float, start: float, end: float, price: float | None = None) -> Order:
        kwh = min(kwh, 0.85 * device.max_import_kw * (end - start))
        start, end = 24 * day + start, 24 * day + end
        time = max(0.0, start - (0 if device.kind == "ev" else rng.uniform(0.1, 3)))
        return Order(time, device, f"{name}-{day}", side, kwh, start, end, price)

    uniform = rng.uniform
    if device.kind == "ev":
        kwh = min(65, rng.lognormvariate(2.9, 0.5))
        usage = rng.random()
        if usage < 0.55:
            yield create_order("night", "buy", kwh, rng.triangular(16, 23, 18), uniform(29.5, 32))
        elif usage < 0.72:
            yield create_order("evening", "buy", 0.7 * kwh, uniform(16, 18), uniform(20, 22))
        elif usage < 0.85:
            yield create_order("solar", "buy", kwh, uniform(9, 11), 16, uniform(10, 70))
    elif device.kind == "heat_pump":
        kwh = device.max_import_kw * heat_demand
        yield create_order("morning", "buy", kwh * uniform(1, 2), uniform(3, 4), uniform(7, 8))
        yield create_order("evening", "buy", kwh * uniform(1.5, 3), uniform(15.5, 17), 21.5)
    elif device.kind == "hot_water":
        start = rng.choice((0.5, 10, 10, 17)) + uniform(0, 1)
        yield create_order("tank", "buy", uniform(3, 8), start, start + uniform(3, 5))
    else:
        kwh = device.max_import_kw * uniform(1.2, 2.6)
        if rng.random() < 0.35:  # Charged overnight, so it competes with solar for export.
            yield create_order("night", "buy", kwh, uniform(0, 2), 6, uniform(50, 110))
            yield create_order("surplus", "sell", kwh / 2, uniform(10, 12), 14, uniform(-30, 25))
        else:
            yield create_order("midday", "buy", kwh, uniform(9, 11), 15.5, uniform(0, 75))
        yield create_order("peak", "sell", kwh / 2, uniform(16, 18), 21.5, uniform(70, 170))


def generate_revisions(rng: random.Random, orders: Iterable[Order]) -> Iterator[Order]:
    """Amends 6% and cancels 3% of the EV orders, early in their windows."""
    for order in orders:
        draw = rng.random()
        if order.device.kind == "ev" and draw < 0.09:
            time = order.time + rng.uniform(0.05, 0.3) * (order.deadline - order.time)
            action = "cancel" if draw < 0.03 else "amend"
            yield replace(order, time=time, action=action, energy_kwh=1.15 * order.energy_kwh)


def aggregate_nodes(node_id: str, parent_id: str, kind: str, candidates: Iterable[Node]) -> Node:
    """Creates the node `node_id` from its children among `candidates`."""
    children = [node for node in candidates if node.parent_id == node_id]
    loads = zip(*(child.base_load_kw for child in children), strict=True)
    return Node(
        node_id,
        parent_id,
        kind,
        sum(child.home_count for child in children),
        [sum(slot_loads) for slot_loads in loads],
        sum(child.daily_demand_kwh for child in children),
    )


def assign_limits(rng: random.Random, node: Node, scarcity: float) -> None:
    """Sets the limits to the base load's extremes plus a headroom divided by `scarcity`."""
    low, high = {"feeder": (0.1, 1.0), "substation": (0.15, 0.55), "gsp": (0.3, 0.3)}[node.kind]
    headroom_kw = (1 + node.daily_demand_kwh / 24 * rng.uniform(low, high)) / scarcity
    node.import_limit_kw = math.ceil(max(0, *node.base_load_kw) + headroom_kw)
    peak_export_kw = max(1, -min(node.base_load_kw))
    node.export_limit_kw = math.ceil(peak_export_kw * (1 + rng.uniform(0, 0.06) / scarcity))


def generate_supply(rng: random.Random, gsp: Node, weather: Weather) -> list[Row]:
    """Publishes three tranches per slot at noon the day before, and revises 15% of the slots."""
    rows: list[Row] = []
    for slot, (solar, wind) in enumerate(zip(weather.solar, weather.wind, strict=True)):
        evening = compute_peak(slot, 18.5, 2)
        price = 105 + 110 * evening - 120 * solar - 110 * wind**2
        flexible_kw = 1 + gsp.daily_demand_kwh / 24 * (1.8 + wind + 2 * solar - 1.4 * evening)
        publications = [(max(0.0, slot // SLOTS_PER_DAY * 24 - 12), 1.0)]
        if slot > 4 and rng.random() < 0.15:
            publications.append((slot / 2 - 2, rng.uniform(0.75, 1.15)))
        for time, factor in publications:
            base_kw = max(0, gsp.base_load_kw[slot])
            for premium, share, fixed_kw in ((0, 0.5, base_kw), (25, 0.3, 0), (90, 0.2, 0)):
                tranche_price = round(price + premium + 80 * (1 - factor), 2)
                quantity_kw = math.ceil(fixed_kw + share * factor * flexible_kw)
                start = format_time(slot / 2)
                rows.append((format_time(time), GSP_ID, start, tranche_price, quantity_kw))
    return sorted(rows, key=lambda row: str(row[0]))


def generate_events(rng: random.Random, nodes: Sequence[Node], day_count: int) -> Iterator[Row]:
    """Halves one node's import headroom each evening, with 90 minutes of notice."""
    for day in range(day_count):
        node = rng.choice(nodes)
        limit_kw = math.ceil((node.import_limit_kw + max(0, *node.base_load_kw)) / 2)
        time, start, end = (format_time(24 * day + hour) for hour in (16.5, 18, 22))
        yield time, "set_limit", node.node_id, start, end, limit_kw, node.export_limit_kw


def format_order(order: Order) -> Row:
    """Converts `order` to a row of orders.csv."""
    key = (format_time(order.time), order.action, order.device.device_id, order.order_id)
    if order.action == "cancel":
        return (*key, *[""] * 7)
    return (
        *key,
        order.side,
        round(order.energy_kwh, 2),
        format_time(order.earliest_start),
        format_time(order.deadline),
        order.device.max_import_kw,
        order.device.service_level,
        "" if order.limit_price is None else round(order.limit_price),
    )


def generate_scenario(
    rng: random.Random, day_count: int, home_count: int, scarcity: float, output_directory: Path
) -> None:
    """Writes the six scenario files to `output_directory`."""

    def write_table(name: str, header: str, rows: Iterable[Row]) -> None:
        with (output_directory / name).open("w", newline="", encoding="utf-8") as file:
            csv.writer(file, lineterminator="\n").writerows([header.split(","), *rows])

    weather = generate_weather(rng, day_count + 1)  # The last night's orders end a day later.
    feeders = generate_feeders(rng, home_count, weather)
    devices: list[Device] = []
    orders: list[Order] = []
    for feeder in feeders:
        for device in generate_devices(rng, feeder):
            devices.append(device)
            for day in range(day_count):
                for order in generate_daily_orders(rng, device, day, weather.heat_demand[day]):
                    orders.append(order)
                    if order.side == "buy":
                        feeder.daily_demand_kwh += order.energy_kwh / day_count
    orders += list(generate_revisions(rng, orders))
    substation_ids = sorted({feeder.parent_id for feeder in feeders})
    substations = [aggregate_nodes(name, GSP_ID, "substation", feeders) for name in substation_ids]
    gsp = aggregate_nodes(GSP_ID, "", "gsp", substations)
    nodes = [gsp, *substations, *feeders]
    for node in nodes:
        assign_limits(rng, node, scarcity)

    output_directory.mkdir(parents=True, exist_ok=True)
    write_table(
        "network.csv",
        "node_id,parent_id,kind,import_limit_kw,export_limit_kw",
        ((n.node_id, n.parent_id, n.kind, n.import_limit_kw, n.export_limit_kw) for n in nodes),
    )
    write_table(
        "base_load.csv",
        "node_id,start,load_kw",
        (
            (feeder.node_id, format_time(slot / 2), load_kw)
            for feeder in feeders
            for slot, load_kw in enumerate(feeder.base_load_kw)
        ),
    )
    write_table(
        "devices.csv",
        "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw",
        ((d.device_id, d.home_id, d.feeder_id, d.kind, d.max_import_kw, d.max_export_kw) for d in devices),
    )
    write_table(
        "supply.csv",
        "published_at,gsp_id,start,price_per_mwh,quantity_kw",
        generate_supply(rng, gsp, weather),
    )
    write_table(
        "orders.csv",
        "time,action,device_id,order_id,side,energy_kwh,earliest_start,deadline,max_power_kw,"
        "service_level,limit_price_per_mwh",
        map(format_order, sorted(orders, key=lambda order: order.time)),
    )
    write_table(
        "events.csv",
        "time,action,node_id,start,end,import_limit_kw,export_limit_kw",
        generate_events(rng, nodes[1:], day_count),
    )


def main() -> None:
    """Parses the command line and writes the scenario."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--days", type=int, default=3)
    parser.add_argument("--homes", type=int, default=600)
    parser.add_argument(
        "--scarcity",
        type=float,
        default=1.0,
        help="divisor of every node's headroom above its peak base load (default: 1)",
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    options = parser.parse_args()
    for name in ("days", "homes", "scarcity"):
        if not getattr(options, name) > 0:
            parser.error(f"--{name} must be positive, got {getattr(options, name)}")
    rng = random.Random(options.seed)
    generate_scenario(rng, options.days, options.homes, options.scarcity, options.output_directory)


if __name__ == "__main__":
    main()
