#!/usr/bin/env python3
"""Generates a scenario of suburbs in a cold spell.

The generator was written from the file formats alone and shares no code or parameters with `gridmarket generate`, so
it provides traffic on which the market's rules were not tuned. Its parameters are plausible estimates, not fitted data.

Temperature and wind vary from day to day. Each home has several devices and keeps its habits. One feeder in five is
larger and more electrified than the rest. About every third day, a feeder or substation is derated.
"""

import argparse
import csv
import math
import random
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path

START = datetime(2027, 1, 11, tzinfo=UTC)  # A Monday. All other times are hours since START.
SLOT_HOURS = 0.5
SLOTS_PER_DAY = 48
HOMES_PER_FEEDER = 40
FEEDERS_PER_SUBSTATION = 4
SUBSTATIONS_PER_GSP = 8
# A parent's headroom as a fraction of the sum of its children's headroom.
SUBSTATION_DIVERSITY = 0.9
# Probability that a home owns each kind of device, on an ordinary feeder and on a busy one.
OWNERSHIP = {"ev": (0.4, 0.85), "heat_pump": (0.35, 0.7), "hot_water": (0.35, 0.5), "battery": (0.08, 0.2)}
POWER_RATINGS_KW = {"ev": (3.6, 7.2, 7.2, 7.2, 11), "heat_pump": (2.5, 3, 4), "hot_water": (3,), "battery": (3.6, 5)}


@dataclass(frozen=True)
class Weather:
    temperature_celsius: float
    wind_fraction: float


@dataclass(frozen=True)
class Home:
    home_id: str
    service_level: str
    arrival_hour: float
    departure_hour: float
    usage_factor: float
    limit_price_per_mwh: int | None


@dataclass(frozen=True)
class Device:
    device_id: str
    home: Home
    kind: str
    power_kw: float


@dataclass(frozen=True)
class Order:
    device: Device
    order_id: str
    placed_hour: float
    start_hour: float
    deadline_hour: float
    energy_kwh: float
    side: str = "buy"
    limit_price_per_mwh: int | None = None
    cancelled_hour: float | None = None


@dataclass
class Node:
    node_id: str
    parent_id: str
    kind: str
    base_load_kw: list[float]  # Per slot, including all descendants.
    import_limit_kw: float = 0.0
    home_count: int = 0
    devices: list[Device] = field(default_factory=list)
    orders: list[Order] = field(default_factory=list)


def clamp_value(value: float, minimum: float, maximum: float) -> float:
    return max(minimum, min(maximum, value))


def is_weekend(day: int) -> bool:
    return day % 7 >= 5


def compute_peak(hour: float, centre_hour: float, width_hours: float) -> float:
    """Returns a Gaussian curve of height 1."""
    return math.exp(-0.5 * ((hour - centre_hour) / width_hours) ** 2)


def format_time(hour: float) -> str:
    return (START + timedelta(seconds=round(hour * 3600))).strftime("%Y-%m-%dT%H:%M:%SZ")


def generate_weather(rng: random.Random, day_count: int) -> list[Weather]:
    """Returns autocorrelated weather with one cold, calm trough."""
    coldest_day = rng.uniform(0.3, 0.7) * day_count
    anomaly = 0.0
    weather = []
    for day in range(day_count):
        anomaly = 0.6 * anomaly + rng.gauss(0, 1.8)
        trough = compute_peak(day, coldest_day, max(1.0, day_count / 5))
        weather.append(Weather(4 - 7 * trough + anomaly, clamp_value(rng.gauss(0.55 - 0.4 * trough, 0.2), 0, 1)))
    return weather


def generate_home(rng: random.Random, home_id: str) -> Home:
    arrival_hour = rng.choices((15.5, 18.0, 21.5), (2, 6, 2))[0] + rng.gauss(0, 0.6)
    return Home(
        home_id,
        service_level=rng.choices(("gold", "silver", "bronze"), (15, 55, 30))[0],
        arrival_hour=arrival_hour,
        departure_hour=clamp_value(rng.gauss(7.3, 0.8), 5, 9.5),
        usage_factor=clamp_value(rng.lognormvariate(-0.08, 0.4), 0.35, 2.6),
        limit_price_per_mwh=rng.randrange(200, 500, 10) if rng.random() < 0.1 else None,
    )


def generate_devices(rng: random.Random, home: Home, busy: bool) -> Iterator[Device]:
    kinds = [kind for kind, probabilities in OWNERSHIP.items() if rng.random() < probabilities[busy]]
    if "ev" in kinds and rng.random() < (0.35 if busy else 0.1):
        kinds.append("ev")
    for index, kind in enumerate(kinds):
        yield Device(f"{home.home_id}-{kind}-{index}", home, kind, rng.choice(POWER_RATINGS_KW[kind]))


def generate_base_load(rng: random.Random, homes: Sequence[Home], weather: Sequence[Weather]) -> list[float]:
    usage = sum(math.sqrt(home.usage_factor) for home in homes)
    load_kw = []
    for day, conditions in enumerate(weather):
        day_factor = 1 + 0.015 * (4 - conditions.temperature_celsius)
        for slot in range(SLOTS_PER_DAY):
            hour = (slot + 0.5) * SLOT_HOURS
            morning = 0.3 * compute_peak(hour, 9.3 if is_weekend(day) else 7.5, 1.2)
            daytime = (0.35 if is_weekend(day) else 0.18) * compute_peak(hour, 13, 3)
            evening = 0.7 * compute_peak(hour, 18.5, 2.1)
            load_kw.append(round(usage * day_factor * (0.22 + morning + daytime + evening) * rng.gauss(1, 0.04), 2))
    return load_kw


def generate_ev_orders(rng: random.Random, device: Device, day: int, weather: Weather) -> Iterator[Order]:
    home = device.home
    if rng.random() > clamp_value(0.4 + 0.3 * home.usage_factor, 0, 0.95) * (0.75 if is_weekend(day) else 1):
        return
    arrival = rng.gauss(home.arrival_hour - 2, 2.5) if is_weekend(day) else rng.gauss(home.arrival_hour, 0.5)
    start = day * 24 + clamp_value(arrival, 10, 23.9)
    deadline = (day + 1) * 24 + round((home.departure_hour + (2 if is_weekend(day + 1) else 0)) * 4) / 4
    cold_factor = 1 + 0.02 * (10 - weather.temperature_celsius)
    energy_kwh = clamp_value(15 * home.usage_factor * cold_factor * rng.lognormvariate(0, 0.35), 3, 70)
    cancelled_hour = start + rng.uniform(0.3, 3) if rng.random() < 0.03 else None
    yield Order(device, f"d{day}", start, start, deadline, energy_kwh, "buy", home.limit_price_per_mwh, cancelled_hour)


def generate_heat_pump_orders(rng: random.Random, device: Device, day: int, weather: Weather) -> Iterator[Order]:
    """Yields four or five disjoint blocks of 2 to 2.5 hours, each placed shortly before it starts."""
    home = device.home
    performance_coefficient = clamp_value(2.7 + 0.07 * weather.temperature_celsius, 1.7, 4)
    heat_kwh = 3 * math.sqrt(home.usage_factor) * max(1.0, 15.5 - weather.temperature_celsius)
    morning_hour = home.departure_hour - (1 if is_weekend(day) else 2)
    evening_hour = clamp_value(home.arrival_hour - 1.5, 14.5, 18.5)
    block_hours = [max(0.5, morning_hour - 4), morning_hour, evening_hour, evening_hour + 3.5]
    if is_weekend(day) or home.arrival_hour < 16.5 or weather.temperature_celsius < 0:
        block_hours.insert(2, 11.5)
    deadline = day * 24.0
    for index, block_hour in enumerate(block_hours):
        start = max(deadline, day * 24 + block_hour + rng.uniform(0, 0.4))
        deadline = start + rng.uniform(2, 2.5)
        energy_kwh = heat_kwh / performance_coefficient / len(block_hours) * rng.uniform(0.85, 1.15)
        yield Order(device, f"d{day}-{index}", start - rng.uniform(0, 0.5), start, deadline, energy_kwh)


def generate_hot_water_orders(rng: random.Random, device: Device, day: int, weather: Weather) -> Iterator[Order]:
    home = device.home
    energy_kwh = (4.5 - 0.05 * weather.temperature_celsius) * home.usage_factor * rng.uniform(0.8, 1.2)
    start = day * 24 + rng.uniform(22, 23.9)
    yield Order(device, f"d{day}-night", start, start, (day + 1) * 24 + home.departure_hour - 1, energy_kwh)
    if rng.random() < 0.25 * home.usage_factor:
        start = day * 24 + rng.uniform(16, 20)
        yield Order(device, f"d{day}-boost", start, start, start + 1.5, energy_kwh / 2)


def generate_battery_orders(rng: random.Random, device: Device, day: int, weather: Weather) -> Iterator[Order]:
    energy_kwh = device.power_kw * rng.uniform(1.5, 2.2)
    limit_price = round(190 - 70 * weather.wind_fraction + rng.uniform(-15, 15))
    midnight = day * 24
    start = midnight + rng.uniform(0, 1)
    yield Order(device, f"d{day}-charge", start, start, midnight + 15, energy_kwh, "buy", limit_price)
    placed = midnight + rng.uniform(15, 16)
    yield Order(device, f"d{day}-export", placed, midnight + 16, midnight + 20, 0.85 * energy_kwh, "sell", limit_price)


ORDER_GENERATORS = {
    "ev": generate_ev_orders,
    "heat_pump": generate_heat_pump_orders,
    "hot_water": generate_hot_water_orders,
    "battery": generate_battery_orders,
}


def get_feasible_energy_kwh(order: Order) -> float:
    """Returns the energy to order: at most 95% of what the device could draw in its window on an idle network."""
    return round(min(order.energy_kwh, 0.95 * order.device.power_kw * (order.deadline_hour - order.start_hour)), 2)


def generate_feeders(rng: random.Random, home_count: int, day_count: int, weather: Sequence[Weather]) -> list[Node]:
    feeder_count = max(1, round(home_count / HOMES_PER_FEEDER))
    busy_indexes = set(rng.sample(range(feeder_count), math.ceil(feeder_count / 5)))
    weights = [rng.uniform(0.6, 1.3) * (1.8 if index in busy_indexes else 1) for index in range(feeder_count)]
    homes_by_feeder: list[list[Home]] = [[] for _ in range(feeder_count)]
    for home_index, feeder_index in enumerate(rng.choices(range(feeder_count), weights, k=home_count)):
        homes_by_feeder[feeder_index].append(generate_home(rng, f"home-{home_index}"))
    feeders = []
    for index, homes in enumerate(homes_by_feeder):
        parent_id = f"substation-{index // FEEDERS_PER_SUBSTATION}"
        feeder = Node(f"feeder-{index}", parent_id, "feeder", generate_base_load(rng, homes, weather))
        feeder.home_count = len(homes)
        feeder.devices = [device for home in homes for device in generate_devices(rng, home, index in busy_indexes)]
        for device in feeder.devices:
            for day in range(day_count):
                feeder.orders.extend(ORDER_GENERATORS[device.kind](rng, device, day, weather[day]))
        feeders.append(feeder)
    return feeders


def list_demand(feeder: Node) -> list[Order]:
    return [order for order in feeder.orders if order.side == "buy" and order.cancelled_hour is None]


def estimate_unserved_kwh(feeder: Node) -> float:
    """Returns the demand that a greedy earliest-deadline schedule leaves unserved under the feeder's own limit."""
    headroom_kwh = [(feeder.import_limit_kw - load_kw) * SLOT_HOURS for load_kw in feeder.base_load_kw]
    unserved_kwh = 0.0
    for order in sorted(list_demand(feeder), key=lambda order: order.deadline_hour):
        remaining_kwh = get_feasible_energy_kwh(order)
        for slot in range(int(order.start_hour / SLOT_HOURS), math.ceil(order.deadline_hour / SLOT_HOURS)):
            overlap_hours = min(order.deadline_hour, (slot + 1) * SLOT_HOURS) - max(order.start_hour, slot * SLOT_HOURS)
            energy_kwh = min(remaining_kwh, headroom_kwh[slot], order.device.power_kw * overlap_hours)
            headroom_kwh[slot] -= energy_kwh
            remaining_kwh -= energy_kwh
        unserved_kwh += remaining_kwh
    return unserved_kwh


def calibrate_feeder_limits(rng: random.Random, feeders: Sequence[Node], scarcity: float) -> None:
    """Bisects the headroom per home until the estimated unserved fraction of all demand equals `scarcity`.

    Limits follow the number of homes, not their devices, so busy feeders are the most constrained. A limit always
    exceeds the peak base load, which bounds the scarcity that can be reached.
    """
    rating_factors = [rng.uniform(0.7, 1.3) for _ in feeders]
    demand_kwh = sum(get_feasible_energy_kwh(order) for feeder in feeders for order in list_demand(feeder))
    low_kw, high_kw = 0.02, 20.0
    for _ in range(12):
        headroom_kw = math.sqrt(low_kw * high_kw)
        for feeder, factor in zip(feeders, rating_factors, strict=True):
            feeder.import_limit_kw = math.ceil(max(feeder.base_load_kw) + headroom_kw * factor * feeder.home_count)
        if sum(estimate_unserved_kwh(feeder) for feeder in feeders) > scarcity * demand_kwh:
            low_kw = headroom_kw
        else:
            high_kw = headroom_kw


def build_parents(children: Sequence[Node], kind: str, diversity: float) -> list[Node]:
    children_by_parent: dict[str, list[Node]] = {}
    for child in children:
        children_by_parent.setdefault(child.parent_id, []).append(child)
    parents = []
    for index, (node_id, siblings) in enumerate(children_by_parent.items()):
        base_load_kw = [sum(loads) for loads in zip(*(child.base_load_kw for child in siblings), strict=True)]
        headroom_kw = sum(child.import_limit_kw for child in siblings) - max(base_load_kw)
        parent_id = "" if kind == "gsp" else f"gsp-{index // SUBSTATIONS_PER_GSP}"
        import_limit_kw = math.ceil(max(base_load_kw) + diversity * headroom_kw)
        parents.append(Node(node_id, parent_id, kind, base_load_kw, import_limit_kw))
    return parents


def generate_supply_rows(
    rng: random.Random, gsps: Sequence[Node], weather: Sequence[Weather]
) -> Iterator[list[object]]:
    """Yields three tranches per slot, published at 09:00 on the previous day, that together cover the GSP's limit."""
    for day, conditions in enumerate(weather):
        published_at = format_time(max(0, day * 24 - 15))
        day_price = 125 - 80 * conditions.wind_fraction - 3 * conditions.temperature_celsius
        for slot in range(SLOTS_PER_DAY):
            hour = slot * SLOT_HOURS
            peaks = 0.4 * compute_peak(hour, 8, 1.5) + 0.25 * compute_peak(hour, 13, 3) + compute_peak(hour, 17.5, 1.8)
            price = day_price * (0.7 + peaks * (0.7 if is_weekend(day) else 1.1)) + rng.gauss(0, 4)
            start = format_time(day * 24 + hour)
            for gsp in gsps:
                for fraction, premium in ((0.6, 0), (0.25, 25), (0.15, 90)):
                    quantity_kw = math.ceil(fraction * gsp.import_limit_kw)
                    yield [published_at, gsp.node_id, start, round(price + premium, 2), quantity_kw]


def generate_derating_rows(rng: random.Random, nodes: Sequence[Node], day_count: int) -> Iterator[list[object]]:
    """Yields deratings with up to six hours of notice. The derated limit still covers the base load."""
    for day in sorted(rng.sample(range(day_count), math.ceil(day_count / 3))):
        node = rng.choice(nodes)
        start_slot = day * SLOTS_PER_DAY + rng.randrange(14, 46)
        end_slot = start_slot + rng.randrange(4, 17)
        peak_base_kw = max(node.base_load_kw[start_slot:end_slot])
        limit_kw = math.ceil(max(peak_base_kw, node.import_limit_kw * rng.uniform(0.5, 0.8)))
        start, end = start_slot * SLOT_HOURS, end_slot * SLOT_HOURS
        announced_at = format_time(start - rng.choice((0.1, 1, 6)))
        yield [announced_at, "set_limit", node.node_id, format_time(start), format_time(end), limit_kw, limit_kw]


def format_order_rows(order: Order) -> Iterator[list[object]]:
    device = order.device
    ids = [device.device_id, order.order_id]
    window = [format_time(order.start_hour), format_time(order.deadline_hour)]
    terms = [device.power_kw, device.home.service_level, order.limit_price_per_mwh]
    yield [format_time(order.placed_hour), "place", *ids, order.side, get_feasible_energy_kwh(order), *window, *terms]
    if order.cancelled_hour is not None:
        yield [format_time(order.cancelled_hour), "cancel", *ids, *[""] * 7]


def write_csv(path: Path, header: str, rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(header.split(","))
        writer.writerows(rows)


def write_scenario(seed: int, day_count: int, home_count: int, scarcity: float, output_directory: Path) -> None:
    rng = random.Random(seed)
    weather = generate_weather(rng, day_count + 1)  # The last day's overnight orders end on the following day.
    feeders = generate_feeders(rng, home_count, day_count, weather)
    calibrate_feeder_limits(rng, feeders, scarcity)
    substations = build_parents(feeders, "substation", SUBSTATION_DIVERSITY)
    gsps = build_parents(substations, "gsp", 1.0)

    output_directory.mkdir(parents=True, exist_ok=True)
    write_csv(
        output_directory / "network.csv",
        "node_id,parent_id,kind,import_limit_kw,export_limit_kw",
        (
            (node.node_id, node.parent_id, node.kind, node.import_limit_kw, node.import_limit_kw)
            for node in gsps + substations + feeders
        ),
    )
    write_csv(
        output_directory / "base_load.csv",
        "node_id,start,load_kw",
        (
            (feeder.node_id, format_time(slot * SLOT_HOURS), load_kw)
            for feeder in feeders
            for slot, load_kw in enumerate(feeder.base_load_kw)
        ),
    )
    write_csv(
        output_directory / "devices.csv",
        "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw",
        (
            (
                device.device_id,
                device.home.home_id,
                feeder.node_id,
                device.kind,
                device.power_kw,
                device.power_kw if device.kind == "battery" else 0,
            )
            for feeder in feeders
            for device in feeder.devices
        ),
    )
    write_csv(
        output_directory / "supply.csv",
        "published_at,gsp_id,start,price_per_mwh,quantity_kw",
        generate_supply_rows(rng, gsps, weather),
    )
    order_rows = (row for feeder in feeders for order in feeder.orders for row in format_order_rows(order))
    write_csv(
        output_directory / "orders.csv",
        "time,action,device_id,order_id,side,energy_kwh,earliest_start,deadline,max_power_kw,service_level,"
        "limit_price_per_mwh",
        sorted(order_rows, key=lambda row: str(row[0])),
    )
    write_csv(
        output_directory / "events.csv",
        "time,action,node_id,start,end,import_limit_kw,export_limit_kw",
        generate_derating_rows(rng, substations + feeders, day_count),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="random seed (default: %(default)s)")
    parser.add_argument("--days", type=int, default=14, help="days on which orders are placed (default: %(default)s)")
    parser.add_argument("--homes", type=int, default=600, help="number of homes (default: %(default)s)")
    parser.add_argument(
        "--scarcity",
        type=float,
        default=0.18,
        help="approximate fraction of flexible demand that the feeder limits leave unserved; limits never fall below"
        " the peak base load, which caps it (default: %(default)s)",
    )
    parser.add_argument("--output-directory", type=Path, required=True, help="directory for the scenario files")
    arguments = parser.parse_args()
    if arguments.days < 1 or arguments.homes < 1:
        parser.error(f"--days and --homes must be at least 1, but are {arguments.days} and {arguments.homes}")
    if not 0 <= arguments.scarcity < 1:
        parser.error(f"--scarcity must be in [0, 1), but is {arguments.scarcity}")
    write_scenario(arguments.seed, arguments.days, arguments.homes, arguments.scarcity, arguments.output_directory)


if __name__ == "__main__":
    main()
