#!/usr/bin/env python3
"""Buys 10 kWh within 12 hours for each device, then follows the token's events, all on one gRPC stream.

When its node fails, it continues on the next without losing or repeating an order or an event. It needs grpcio-tools.
"""

import argparse
import itertools
import json
import os
import sys
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from queue import Empty, Queue
from threading import Thread
from typing import Any

import grpc

ROOT = Path(__file__).resolve().parent.parent
sys.path += [str(ROOT / "proto"), str(ROOT / "gridmarket-api/src/main/protobuf")]
order_pb2 = grpc.protos("gridmarket/v1/order.proto")
gateway_pb2, gateway_grpc = grpc.protos_and_services("gridmarket/v1/gateway.proto")
routing_pb2, routing_grpc = grpc.protos_and_services("gridmarket/v1/routing.proto")

MAX_BATCH_COMMANDS = 4096
# A gateway refuses a token's commands beyond 32,768 unanswered ones.
MAX_UNANSWERED_COMMANDS = 16_384
RESPONSE_TIMEOUT_SECONDS = 2
MAX_SILENCE_SECONDS = 0.75
RETRY_DELAY_SECONDS = 0.2
RETRYABLE_CODES = ("UNAVAILABLE", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED", "CANCELLED")
# The answer to this sequence states the right one. A real client stores each device's next sequence.
UNKNOWN_SEQUENCE = 2**62


class FleetClient:
    """Holds what outlives a stream: the commands without a decision, and the event cursor."""

    def __init__(self, token: str, device_ids: list[str], cursor: str) -> None:
        self.metadata = [("authorization", f"Bearer {token}")]
        self.cursor = cursor
        self.base_millis = 0
        self.undecided = {device_id: create_command(device_id) for device_id in device_ids}

    def stream_events(self, channel: grpc.Channel) -> Iterator[Any]:
        """Sends the undecided commands, and yields events until the stream fails or falls silent."""
        if not self.base_millis:  # A repeated command must have the same deadline.
            get_clock = routing_grpc.RoutingServiceStub(channel).GetClock
            clock = get_clock(routing_pb2.GetClockRequest(), metadata=self.metadata, timeout=RESPONSE_TIMEOUT_SECONDS)
            self.base_millis = clock.market_millis
        requests: Queue[Any] = Queue()
        sent_commands: list[Any] = []  # Indexed by command number.
        unsent_commands = deque(self.undecided.values())
        answered_count = 0

        def send_batches() -> None:
            while unsent_commands and len(sent_commands) - answered_count < MAX_UNANSWERED_COMMANDS:
                commands = [unsent_commands.popleft() for _ in range(min(len(unsent_commands), MAX_BATCH_COMMANDS))]
                sent_commands.extend(commands)
                batch = order_pb2.CommandBatch(base_millis=self.base_millis, commands=commands)
                requests.put(gateway_pb2.GatewayRequest(commands=batch.SerializeToString()))

        requests.put(gateway_pb2.GatewayRequest(event_cursor=self.cursor))
        if self.cursor != "now":  # The events from `now` begin only with the first cursor.
            send_batches()
        call = gateway_grpc.GatewayServiceStub(channel).Trade(iter(requests.get, None), metadata=self.metadata)
        try:
            for response in read_with_timeout(call):
                for number in itertools.accumulate(response.command_number_deltas):
                    del self.undecided[sent_commands[number].device_id]
                outcomes = [(sent_commands[outcome.command_number], outcome) for outcome in response.undecided]
                time.sleep(max((outcome.retry_after_millis for _, outcome in outcomes), default=0) / 1000)
                unsent_commands += [command for command, outcome in outcomes if self.handle_undecided(command, outcome)]
                answered_count += len(response.command_number_deltas) + len(outcomes)
                for shard_events in response.events:
                    yield from order_pb2.DeviceEventList.FromString(shard_events.batch.events).events
                self.cursor = response.event_cursor or self.cursor
                if self.cursor != "now":
                    send_batches()
        finally:
            requests.put(None)

    def handle_undecided(self, command: Any, outcome: Any) -> bool:
        """Returns whether `command` must be sent again."""
        if not outcome.HasField("final"):
            return True
        if outcome.final.HasField("expected_sequence"):
            command.sequence = outcome.final.expected_sequence
            command.order_id = f"charge-{command.sequence}"
            return True
        if not outcome.final.HasField("repeated_decision"):
            sys.exit(f"error: device '{command.device_id}': {outcome.final}")
        del self.undecided[command.device_id]
        return False


def create_command(device_id: str) -> Any:
    return order_pb2.Command(
        device_id=device_id,
        sequence=UNKNOWN_SEQUENCE,
        action="ACTION_PLACE",
        order_id="charge",
        side="SIDE_BUY",
        energy_wh=10_000,
        deadline_offset_millis=12 * 3_600_000,
        max_power_watts=7000,
        service_level="SERVICE_LEVEL_SILVER",
    )


def read_with_timeout(call: Iterator[Any]) -> Iterator[Any]:
    """Raises Empty if `call` falls silent, because a paused or partitioned node keeps its socket open."""
    responses: Queue[Any] = Queue()

    def read_responses() -> None:
        try:
            for response in call:
                responses.put(response)
        except grpc.RpcError as error:
            responses.put(error)

    Thread(target=read_responses, daemon=True).start()
    for timeout_seconds in itertools.chain([RESPONSE_TIMEOUT_SECONDS], itertools.repeat(MAX_SILENCE_SECONDS)):
        response = responses.get(timeout=timeout_seconds)
        if isinstance(response, grpc.RpcError):
            raise response
        yield response


def open_channel(address: str, ca_certificate: str | None) -> grpc.Channel:
    if ca_certificate is None:
        return grpc.insecure_channel(address)
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(ca_certificate.encode()))


def follow_events(cluster: dict[str, Any], client: FleetClient) -> Iterator[Any]:
    for node in itertools.cycle(cluster["nodes"]):
        try:
            with open_channel(node["grpcAddress"], cluster.get("caCertificate")) as channel:
                yield from client.stream_events(channel)
        except Empty:
            print(f"{node['id']}: no response", file=sys.stderr)
        except grpc.RpcError as error:
            if error.code().name not in RETRYABLE_CODES:
                sys.exit(f"error: {error.details()}")
            print(f"{node['id']}: {error.details()}", file=sys.stderr)
        time.sleep(RETRY_DELAY_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_json", type=Path)
    parser.add_argument("device_ids", nargs="*")
    parser.add_argument("--cursor", default="start", help="start (default), now, or a cursor of the cluster")
    parser.add_argument("--event-count", type=int, help="exit after this many events")
    options = parser.parse_args()
    cluster = json.loads(options.cluster_json.read_text(encoding="utf-8"))
    token = os.environ.get("GRIDMARKET_TOKEN") or cluster.get("operatorToken", "")
    client = FleetClient(token, options.device_ids, options.cursor)
    for event in itertools.islice(follow_events(cluster, client), options.event_count):
        event_type = order_pb2.EventType.Name(event.type).removeprefix("EVENT_TYPE_").lower()
        print(f"{event.device_id} {event.sequence} {event_type}: {event.filled_wh / 1000} kWh firm", flush=True)


if __name__ == "__main__":
    main()
