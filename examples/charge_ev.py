#!/usr/bin/env python3
"""Buys 30 kWh by 07:00 UTC for one device, and prints its schedule changes until the order is complete.

Usage: charge_ev.py CLUSTER_JSON DEVICE_ID
"""

import json
import os
import ssl
import sys
import time
from collections.abc import Iterator
from datetime import datetime, timedelta
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen

MAX_ATTEMPTS = 6
RETRYABLE_STATUS_CODES = (429, 503)
Json = dict[str, Any]


def open_request(cluster: Json, path: str, body: Json | None = None, accept: str = "application/json") -> HTTPResponse:
    """Stays with a node until it fails. Resending a command is safe, because its sequence makes it execute once."""
    token = os.environ.get("GRIDMARKET_TOKEN") or cluster.get("operatorToken", "")
    headers = {"Authorization": f"Bearer {token}", "Accept": accept}
    data = None if body is None else json.dumps(body).encode()
    context = ssl.create_default_context(cadata=cluster.get("caCertificate"))
    for _ in range(MAX_ATTEMPTS):
        url = cluster["nodes"][0]["httpUrl"] + path
        try:
            response: HTTPResponse = urlopen(Request(url, data, headers), timeout=60, context=context)
            return response
        except HTTPError as error:
            if error.code not in RETRYABLE_STATUS_CODES:
                sys.exit(f"error: {json.load(error)['message']}")
            time.sleep(int(error.headers["Retry-After"]))
        except (OSError, HTTPException) as error:
            print(f"{url}: {error}", file=sys.stderr)
        cluster["nodes"].append(cluster["nodes"].pop(0))
    sys.exit(f"error: {path} failed {MAX_ATTEMPTS} times")


def follow_events(cluster: Json, device_path: str, after_sequence: int) -> Iterator[Json]:
    """Yields each event once. If the stream ends, as when its node dies, it resumes after the last complete event."""
    epoch_id = json.load(open_request(cluster, f"{device_path}/events?limit=1"))["epochId"]
    while True:
        events_path = f"{device_path}/events?after={after_sequence}@{epoch_id}"
        try:
            for line in open_request(cluster, events_path, accept="text/event-stream"):
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    event = json.loads(line.removeprefix(b"data:"))
                    if "sequence" in event:
                        after_sequence = event["sequence"]
                        yield event
        except (OSError, HTTPException) as error:
            print(f"the event stream failed: {error!r}", file=sys.stderr)
        time.sleep(1)


def compute_deadline(now: datetime) -> datetime:
    deadline = now.replace(hour=7, minute=0, second=0, microsecond=0)
    return deadline if deadline > now else deadline + timedelta(days=1)


def charge_device(cluster: Json, device_id: str) -> None:
    device_path = f"/v1/devices/{quote(device_id, safe='')}"
    device = json.load(open_request(cluster, device_path))
    now = datetime.fromisoformat(json.load(open_request(cluster, "/v1/clock"))["time"])
    command = {
        "sequence": device["nextSequence"],
        "action": "place",
        "orderId": f"charge-{device['nextSequence']}",
        "side": "buy",
        "energyKwh": 30,
        "deadline": compute_deadline(now).isoformat(),
        "maxPowerKw": device["maxImportKw"],
        "serviceLevel": "silver",
    }
    decision = json.load(open_request(cluster, f"{device_path}/commands", command))

    # The decision is itself an event, so the stream starts with it.
    for event in follow_events(cluster, device_path, decision["sequence"] - 1):
        if event.get("orderId") != command["orderId"]:
            continue
        for change in event["changes"]:
            print(f"{change['kind']} {change['start']} {change['powerKw']:7.3f} kW {change['amountGbp']:6.2f} GBP")
        print(f"{event['status']}: {event.get('reason') or str(event['filledKwh']) + ' kWh'}")
        if event["status"] not in ("queued", "partial"):
            return


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    charge_device(json.loads(Path(sys.argv[1]).read_text(encoding="utf-8")), sys.argv[2])
