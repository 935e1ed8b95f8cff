#!/usr/bin/env bash
# Runs the gRPC example against a TLS cluster, kills its node, and checks that it prints each event once and in order.
# Usage: check_grpc_example.sh GRIDMARKET EXAMPLES_DIRECTORY
set -euo pipefail

gridmarket=$1
examples_directory=$2
work_directory=$(mktemp -d)
cluster_file="$work_directory/cluster/cluster.json"
trap '"$gridmarket" cluster stop --data-directory "$work_directory/cluster"; rm -rf "$work_directory"' EXIT
"$gridmarket" cluster start --tls --scenario "$examples_directory/small-network" --data-directory "$work_directory/cluster"

example=(timeout 60 python3 "$examples_directory/charge_fleet.py" "$cluster_file")
"${example[@]}" ev-1 ev-2 >"$work_directory/events" &
follower_pid=$!

wait_for_orders() {
  until [ "$(grep -c accepted "$work_directory/events")" -ge "$1" ]; do
    kill -0 "$follower_pid"
    sleep 0.1
  done
}

wait_for_orders 2
kill -KILL "$(python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])' <"$cluster_file")"
"${example[@]}" ev-1 ev-2 >/dev/null &
writer_pid=$!
wait_for_orders 4
kill "$follower_pid" "$writer_pid"

cat "$work_directory/events"
awk '$2 != ++sequences[$1] { exit 1 }' "$work_directory/events"
[ "$(grep -c accepted "$work_directory/events")" -eq 4 ]
