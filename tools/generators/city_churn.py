#!/usr/bin/env python3
"""Writes the scenario of a city with shift workers, daytime charging and frequently changed orders.

Windows of one to six hours that start at arbitrary minutes compete with windows that last a whole rest period. About
45% of the orders are amended or cancelled. Supply has four tranches per slot and is republished with revised prices.
Substations bind more often than feeders. The generator shares no code or parameters with `gridmarket generate`.
"""

import argparse
import csv
import math
import random
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

EPOCH = datetime(2027, 2, 8, tzinfo=UTC)  # A Monday. Every other time is in minutes since this instant.
HOUR = 60
DAY = 24 * HOUR
SLOT = 30
HOMES_PER_FEEDER = 30
FEEDERS_PER_SUBSTATION = 4
SUBSTATIONS_PER_SUPPLY_POINT = 3

Row = Sequence[str | float]


@dataclass(frozen=True)
class Shift:
    """A working pattern. `start_hour` and `hours` include the commute; `weight` is its share of the homes."""

    start_hour: float
    hours: float
    weight: float


SHIFTS = (Shift(8, 9.5, 0.38), Shift(5.5, 9, 0.2), Shift(13.5, 9, 0.18), Shift(21.5, 9, 0.14), Shift(6.5, 13, 0.1))


@dataclass
class Node:
    """A network node. Both load profiles have one value per slot and cover the node's whole subtree."""

    node_id: str
    kind: str
    parent: "Node | None"
    base_load_kw: list[float]
    flexible_load_kw: list[float]
    import_limit_kw: float = 0.0

    def get_path(self) -> Iterator["Node"]:
        """Yields this node and its ancestors."""
        yield self
        if self.parent:
            yield from self.parent.get_path()


@dataclass(frozen=True)
class Device:
    device_id: str
    home_id: str
    feeder: Node
    kind: str
    power_kw: float
    service_level: str


@dataclass(frozen=True)
class Command:
    """A row of orders.csv."""

    time: float
    action: str
    device: Device
    order_id: str
    side: str
    energy_kwh: float
    start: int
    deadline: int
    service_level: str
    limit_price: int | None


@dataclass
class City:
    rng: random.Random
    day_count: int
    nodes: list[Node] = field(default_factory=list)
    devices: list[Device] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    last_deadlines: dict[str, int] = field(default_factory=dict)

    @property
    def slot_count(self) -> int:
        """Includes the 12 hours after the last day, in which that day's windows end."""
        return (self.day_count * DAY + 12 * HOUR) // SLOT


def format_time(minutes: float) -> str:
    return (EPOCH + timedelta(minutes=minutes)).strftime("%Y-%m-%dT%H:%M:%SZ")


def compute_daily_peak(slot: int, peak_hour: float, width_hours: float) -> float:
    """Returns a Gaussian of the slot's time of day that is 1 at `peak_hour`."""
    distance = (slot * SLOT / HOUR - peak_hour + 12) % 24 - 12
    return math.exp(-((distance / width_hours) ** 2) / 2)


def add_nodes(city: City, kind: str, count: int, parents: Sequence[Node | None]) -> list[Node]:
    """Adds `count` nodes: one for each parent, and the others under random parents."""
    assigned_parents = [*parents, *city.rng.choices(parents, k=count - len(parents))]
    nodes = [
        Node(f"{kind}-{index}", kind, parent, [0.0] * city.slot_count, [0.0] * city.slot_count)
        for index, parent in enumerate(assigned_parents)
    ]
    city.nodes += nodes
    return nodes


def add_base_load(city: City, feeder: Node, shift: Shift) -> None:
    """Adds one home's inflexible load, which peaks before its shift, after it and in the evening."""
    size = city.rng.lognormvariate(0, 0.35)
    for slot in range(city.slot_count):
        profile_kw = (
            0.22
            + 0.25 * compute_daily_peak(slot, shift.start_hour - 0.7, 0.7)
            + 0.45 * compute_daily_peak(slot, shift.start_hour + shift.hours + 1, 1.5)
            + 0.3 * compute_daily_peak(slot, 18.5, 2.5)
        )
        load_kw = size * profile_kw * city.rng.uniform(0.6, 1.4)
        for node in feeder.get_path():
            node.base_load_kw[slot] += load_kw


def amend_order(rng: random.Random, order: Command, time: float) -> Command:
    """Returns an amendment of one term of `order`: its energy, deadline, service level or limit price."""
    amendment = replace(order, time=time, action="amend")
    draw = rng.random()
    if draw < 0.4:
        return replace(amendment, energy_kwh=order.energy_kwh * rng.uniform(0.6, 1.5))
    if draw < 0.8:
        earliest_deadline = max(math.ceil(time) + 15, order.start + HOUR)
        return replace(amendment, deadline=max(earliest_deadline, order.deadline + rng.randint(-150, 120)))
    if draw < 0.9:
        return replace(amendment, service_level="silver" if order.service_level == "bronze" else "gold")
    return replace(amendment, limit_price=None if order.limit_price else rng.randint(150, 400))


def add_order(
    city: City,
    device: Device,
    start: float,
    hours: float,
    energy_kwh: float,
    side: str = "buy",
    price: int | None = None,
) -> None:
    """Adds an order, its amendments and its cancellation. The windows of one device never overlap."""
    rng = city.rng
    horizon = city.slot_count * SLOT
    first_minute = max(round(start), city.last_deadlines.get(device.device_id, 0))
    deadline = min(round(start + hours * HOUR), horizon)
    if deadline - first_minute < HOUR or first_minute >= city.day_count * DAY:
        return

    def append_command(command: Command) -> Command:
        """Caps the energy at 95% of what the device can draw in the window, so only scarcity leaves it unserved."""
        last_minute = min(command.deadline, horizon)
        maximum_kwh = 0.95 * device.power_kw * (last_minute - first_minute) / HOUR
        city.commands.append(replace(command, deadline=last_minute, energy_kwh=min(command.energy_kwh, maximum_kwh)))
        return city.commands[-1]

    time = max(0.0, first_minute - (rng.random() if rng.random() < 0.6 else rng.uniform(10, 5 * HOUR)))
    if price is None and device.service_level != "gold" and rng.random() < 0.15:
        price = rng.randint(150, 400)
    first_index = len(city.commands)
    order_id = f"order-{first_index}"
    order = append_command(
        Command(time, "place", device, order_id, side, energy_kwh, first_minute, deadline, device.service_level, price)
    )
    while rng.random() < 0.36 and order.deadline - order.time > HOUR:
        order = append_command(
            amend_order(rng, order, rng.triangular(order.time + 1, order.deadline - SLOT, order.time + 1))
        )
    end = order.deadline
    if rng.random() < 0.14:
        end = rng.randint(math.ceil(order.time) + 1, order.deadline - 1)
        city.commands.append(replace(order, time=end, action="cancel"))
    city.last_deadlines[device.device_id] = max(command.deadline for command in city.commands[first_index:])
    if side == "buy":
        add_flexible_load(order, end)


def add_flexible_load(order: Command, end: int) -> None:
    """Adds the order's mean power, from its start to `end`, to the profiles from which the limits are derived."""
    power_kw = order.energy_kwh * HOUR / (order.deadline - order.start)
    for slot in range(order.start // SLOT, math.ceil(end / SLOT)):
        overlap = max(0, min(end, (slot + 1) * SLOT) - max(order.start, slot * SLOT))
        for node in order.device.feeder.get_path():
            node.flexible_load_kw[slot] += power_kw * overlap / SLOT


def add_daily_orders(city: City, device: Device, shift: Shift, day: int, at_workplace: bool) -> None:
    rng = city.rng
    departure = day * DAY + rng.gauss(shift.start_hour, 0.5) * HOUR
    arrival = departure + rng.gauss(shift.hours, 0.7) * HOUR
    daytime = day * DAY + rng.uniform(8, 18) * HOUR
    if at_workplace:
        if rng.random() < (0.75 if day % 7 < 5 else 0.4):
            start = departure + rng.uniform(30, 90) if rng.random() < 0.5 else daytime
            add_order(city, device, start, rng.uniform(1, 6), rng.lognormvariate(2.7, 0.5))
    elif device.kind == "ev":
        if rng.random() < 0.25:
            add_order(city, device, departure - 4 * HOUR, rng.uniform(1, 4), rng.uniform(4, 16))
        if rng.random() < 0.55:
            add_order(city, device, arrival, rng.uniform(7, 23 - shift.hours), rng.lognormvariate(3, 0.45))
    elif device.kind == "heat_pump":
        for ready_time in (departure, arrival, arrival + 6 * HOUR):
            hours = rng.uniform(1.5, 5)
            add_order(city, device, ready_time - hours * HOUR, hours, device.power_kw * hours * rng.uniform(0.25, 0.6))
    elif device.kind == "hot_water":
        for ready_time in (departure - SLOT, arrival):
            hours = rng.uniform(1, 6)
            if rng.random() < 0.7:
                add_order(city, device, ready_time - hours * HOUR, hours, rng.uniform(2, 6))
    else:
        energy_kwh = rng.uniform(4, 11)
        charge_start = day * DAY + (rng.choice((0, 9)) + rng.uniform(0, 2)) * HOUR
        add_order(city, device, charge_start, rng.uniform(3, 5), energy_kwh, price=rng.randint(110, 190))
        discharge_start = day * DAY + rng.uniform(16, 18) * HOUR
        add_order(city, device, discharge_start, rng.uniform(2, 4), 0.85 * energy_kwh, "sell", rng.randint(80, 150))


def add_home(city: City, home_id: str, feeder: Node, workplace_feeder: Node) -> None:
    rng = city.rng
    shift = rng.choices(SHIFTS, [candidate.weight for candidate in SHIFTS])[0]
    service_level = rng.choices(("gold", "silver", "bronze"), (0.2, 0.45, 0.35))[0]
    add_base_load(city, feeder, shift)
    for name, kind, ownership, ratings_kw in (
        ("ev", "ev", 0.45, (3.6, 7.4, 7.4, 11)),
        ("workplace", "ev", 0.3, (7.4, 11, 22)),
        ("heating", "heat_pump", 0.3, (2, 3, 4.5)),
        ("tank", "hot_water", 0.4, (2.4, 3)),
        ("battery", "battery", 0.1, (3.3, 5)),
    ):
        if rng.random() >= ownership:
            continue
        at_workplace = name == "workplace"
        site_id, site_feeder = (f"{home_id}-bay", workplace_feeder) if at_workplace else (home_id, feeder)
        device = Device(f"{home_id}-{name}", site_id, site_feeder, kind, rng.choice(ratings_kw), service_level)
        city.devices.append(device)
        for day in range(-1, city.day_count):  # Day -1 supplies the windows that are open at the first midnight.
            add_daily_orders(city, device, shift, day, at_workplace)


def set_import_limit(city: City, node: Node, scarcity: float) -> None:
    """Sets the limit that would clip a share of the node's flexible energy if every order ran at its mean power.

    The share averages `scarcity` at substations. Most feeders and all supply points have a far smaller one.
    """
    if node.kind == "substation":
        clipped_share = scarcity * city.rng.uniform(0.5, 1.5)
    else:
        clipped_share = scarcity * (0.5 if node.kind == "feeder" and city.rng.random() < 0.2 else 0.02)
    total_load_kw = [base + flexible for base, flexible in zip(node.base_load_kw, node.flexible_load_kw, strict=True)]
    clipped_target = clipped_share * sum(node.flexible_load_kw)
    low = 1.05 * max(node.base_load_kw) + 1
    high = max(low, *total_load_kw)
    while high - low > 0.05:
        middle = (low + high) / 2
        if sum(max(0.0, load - middle) for load in total_load_kw) > clipped_target:
            low = middle
        else:
            high = middle
    node.import_limit_kw = round(high, 1)


def build_city(seed: int, day_count: int, home_count: int, scarcity: float) -> City:
    city = City(random.Random(seed), day_count)
    feeder_count = math.ceil(home_count / HOMES_PER_FEEDER)
    substation_count = math.ceil(feeder_count / FEEDERS_PER_SUBSTATION)
    supply_points = add_nodes(city, "gsp", math.ceil(substation_count / SUBSTATIONS_PER_SUPPLY_POINT), [None])
    feeders = add_nodes(city, "feeder", feeder_count, add_nodes(city, "substation", substation_count, supply_points))
    home_feeders = city.rng.choices(feeders, [city.rng.lognormvariate(0, 0.45) for _ in feeders], k=home_count)
    workplace_feeders = city.rng.choices(feeders, [city.rng.lognormvariate(0, 1.3) for _ in feeders], k=home_count)
    for index in range(home_count):
        add_home(city, f"home-{index}", home_feeders[index], workplace_feeders[index])
    for node in city.nodes:
        set_import_limit(city, node, scarcity)
    return city


def generate_supply(city: City) -> Iterator[Row]:
    """Yields a publication every three hours. Each revises the next 9 hours; every fourth covers the next 48."""
    rng = city.rng
    price_errors = [0.0] * city.slot_count
    for index, hour in enumerate(range(0, city.slot_count * SLOT // HOUR, 3)):
        published_at = hour * HOUR + (rng.randint(0, 50) if index else 0)
        first_slot = math.ceil(published_at / SLOT)
        revision = rng.gauss(0, 10)
        for slot in range(first_slot, min(city.slot_count, first_slot + (18 if index % 4 else 96))):
            revision = 0.9 * revision + rng.gauss(0, 4.5)
            price_errors[slot] += revision
            solar_output = compute_daily_peak(slot, 12.5, 1.8)
            price = 62 + 35 * compute_daily_peak(slot, 8, 1.5) + 85 * compute_daily_peak(slot, 18, 1.8)
            price += price_errors[slot] - 25 * solar_output
            tranches = ((0.4 + 0.2 * solar_output, 0), (0.3, 14), (0.25, 38), (0.3, 110))
            for node in city.nodes:
                for share, premium in tranches if node.kind == "gsp" else ():
                    quantity_kw = round(node.import_limit_kw * share * rng.uniform(0.85, 1.15), 1)
                    start = format_time(slot * SLOT)
                    yield format_time(published_at), node.node_id, start, round(price + premium, 2), quantity_kw


def format_command(command: Command) -> Row:
    key = (format_time(command.time), command.action, command.device.device_id, command.order_id)
    if command.action == "cancel":
        return (*key, *[""] * 7)
    window = (format_time(command.start), format_time(command.deadline))
    terms = (command.device.power_kw, command.service_level, command.limit_price or "")
    return (*key, command.side, round(command.energy_kwh, 2), *window, *terms)


def write_csv(path: Path, header: str, rows: Iterable[Row]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(header.split(","))
        writer.writerows(rows)


def write_scenario(city: City, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    write_csv(
        output_directory / "network.csv",
        "node_id,parent_id,kind,import_limit_kw,export_limit_kw",
        (
            (node.node_id, node.parent.node_id if node.parent else "", node.kind, *[node.import_limit_kw] * 2)
            for node in city.nodes
        ),
    )
    write_csv(
        output_directory / "base_load.csv",
        "node_id,start,load_kw",
        (
            (node.node_id, format_time(slot * SLOT), round(load_kw, 2))
            for node in city.nodes
            if node.kind == "feeder"
            for slot, load_kw in enumerate(node.base_load_kw)
        ),
    )
    write_csv(
        output_directory / "devices.csv",
        "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw",
        (
            (
                device.device_id,
                device.home_id,
                device.feeder.node_id,
                device.kind,
                device.power_kw,
                device.power_kw if device.kind == "battery" else 0,
            )
            for device in city.devices
        ),
    )
    write_csv(
        output_directory / "supply.csv", "published_at,gsp_id,start,price_per_mwh,quantity_kw", generate_supply(city)
    )
    write_csv(
        output_directory / "orders.csv",
        "time,action,device_id,order_id,side,energy_kwh,earliest_start,deadline,max_power_kw,service_level,"
        "limit_price_per_mwh",
        map(format_command, sorted(city.commands, key=lambda command: command.time)),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="random seed")
    parser.add_argument("--days", type=int, default=3, help="number of days on which windows open")
    parser.add_argument("--homes", type=int, default=600, help="number of homes")
    parser.add_argument(
        "--scarcity", type=float, default=0.2, help="share of unshifted flexible energy above the substation limits"
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    if arguments.days < 1 or arguments.homes < 1:
        parser.error(f"--days and --homes must be at least 1, got {arguments.days} and {arguments.homes}")
    if not 0 <= arguments.scarcity <= 0.6:
        parser.error(f"--scarcity must be between 0 and 0.6, got {arguments.scarcity}")
    city = build_city(arguments.seed, arguments.days, arguments.homes, arguments.scarcity)
    write_scenario(city, arguments.output_directory)


if __name__ == "__main__":
    main()
