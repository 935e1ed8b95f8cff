#!/usr/bin/env python3
"""Measures three etcd members under the pinning of `gridmarket bench`: one core each, with fsync on.

Transactions arrive as a Poisson process, and latency runs from a transaction's intended send time. The time that a put
would wait for its transaction to fill is not counted, which favours etcd. Needs etcd and etcdctl on PATH, and grpcio.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import subprocess
import tempfile
import time

import grpc

MEMBER_COUNT = 3
VALUE_BYTES = 32
START_TIMEOUT_SECONDS = 30


def start_member(index: int, core: int, base_port: int, directory: str) -> subprocess.Popen[bytes]:
    peer_urls = [f"http://127.0.0.1:{base_port + MEMBER_COUNT + peer}" for peer in range(MEMBER_COUNT)]
    client_url = f"http://127.0.0.1:{base_port + index}"
    options = {
        "name": f"member-{index}",
        "data-dir": f"{directory}/member-{index}",
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        "listen-peer-urls": peer_urls[index],
        "initial-advertise-peer-urls": peer_urls[index],
        "initial-cluster": ",".join(f"member-{peer}={url}" for peer, url in enumerate(peer_urls)),
        "logger": "zap",
        "log-level": "fatal",
    }
    flags = [f"--{name}={value}" for name, value in options.items()]
    return subprocess.Popen(["taskset", "--cpu-list", str(core), "etcd", *flags])


def find_leader_address(base_port: int) -> str:
    endpoints = ",".join(f"127.0.0.1:{base_port + index}" for index in range(MEMBER_COUNT))
    command = ["etcdctl", f"--endpoints={endpoints}", "endpoint", "status", "--write-out=json"]
    for member in json.loads(subprocess.check_output(command)):
        if member["Status"].get("leader") == member["Status"]["header"]["member_id"]:
            return str(member["Endpoint"])
    raise RuntimeError(f"none of the members at {endpoints} is the leader")


def wait_until_writable(base_port: int) -> None:
    """Members refuse requests until they have a leader and have agreed on a version."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    command = ["etcdctl", f"--endpoints=127.0.0.1:{base_port}", "put", "ready", "true"]
    while (result := subprocess.run(command, capture_output=True, text=True, check=False)).returncode != 0:
        if time.monotonic() > deadline:
            raise TimeoutError(f"etcd accepts no put after {START_TIMEOUT_SECONDS} s: {result.stderr}")


def encode_field(number: int, payload: bytes) -> bytes:
    """Encodes a length-delimited protobuf field whose payload is under 128 bytes."""
    return bytes([number << 3 | 2, len(payload)]) + payload


def encode_transaction(generator: random.Random, key_count: int, put_count: int) -> bytes:
    """Encodes a TxnRequest, in which each `success` operation (field 2) is a `request_put` (field 2)."""
    keys = (f"device-{number}".encode() for number in generator.sample(range(key_count), put_count))
    puts = (encode_field(1, key) + encode_field(2, generator.randbytes(VALUE_BYTES)) for key in keys)
    return b"".join(encode_field(2, encode_field(2, put)) for put in puts)


async def measure_load(address: str, options: argparse.Namespace) -> dict[str, float]:
    generator = random.Random(options.seed)
    latencies_millis = []
    failure_count = 0
    async with grpc.aio.insecure_channel(address, options=[("grpc.enable_http_proxy", 0)]) as channel:
        call_transaction = channel.unary_unary("/etcdserverpb.KV/Txn")
        due_time = time.monotonic()
        start_time = due_time + options.warm_up_seconds

        async def send_transaction(intended_time: float) -> None:
            nonlocal failure_count
            try:
                await call_transaction(encode_transaction(generator, options.keys, options.puts_per_transaction))
            except grpc.aio.AioRpcError:
                # An overloaded member times out or refuses. That is a result, so the run continues.
                failure_count += 1
                return
            if intended_time >= start_time:
                latencies_millis.append(1000 * (time.monotonic() - intended_time))

        async with asyncio.TaskGroup() as tasks:
            while due_time < start_time + options.duration_seconds:
                await asyncio.sleep(due_time - time.monotonic())
                tasks.create_task(send_transaction(due_time))
                due_time += generator.expovariate(options.rate / options.puts_per_transaction)
    latencies_millis.sort()
    count = len(latencies_millis)
    if count == 0:
        raise SystemExit(f"error: no measured transaction succeeded, and {failure_count} failed")
    return {
        "putsPerSecond": round(count * options.puts_per_transaction / (time.monotonic() - start_time)),
        "p50Millis": round(latencies_millis[count // 2], 1),
        "p99Millis": round(latencies_millis[count * 99 // 100], 1),
        "failedTransactions": failure_count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, required=True, help="puts per second")
    parser.add_argument("--puts-per-transaction", type=int, default=100)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--warm-up-seconds", type=int, default=5)
    parser.add_argument("--duration-seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=23790, help="the first of six ports")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= MEMBER_COUNT:
        parser.error(f"{len(cores)} cores are available, but {MEMBER_COUNT + 1} are needed")
    with tempfile.TemporaryDirectory(prefix="etcd-data-", dir=".") as directory, contextlib.ExitStack() as members:
        for index in range(MEMBER_COUNT):
            member = members.enter_context(start_member(index, cores[index], options.base_port, directory))
            members.callback(member.kill)
        os.sched_setaffinity(0, cores[MEMBER_COUNT:])
        wait_until_writable(options.base_port)
        print(json.dumps(asyncio.run(measure_load(find_leader_address(options.base_port), options))))


if __name__ == "__main__":
    main()
