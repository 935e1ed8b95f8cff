#!/usr/bin/env bash
# Runs the benchmark on several machines. docs/performance.md has an example.
#
#   cluster_benchmark.sh prepare DEPLOYMENT_DIRECTORY SERVER_HOST,... LOAD_HOST,... [CLOCK_START [INIT_OPTION...]]
#     Writes the program, this script and a new cluster's bundles, keys included. Copy the directory to every host.
#     CLOCK_START defaults to the scenario's start. A later time brings the first slot boundary nearer.
#     Each INIT_OPTION, such as --sites, goes to `cluster init`.
#
#   DEPLOYMENT_DIRECTORY/cluster_benchmark.sh run HOST WORK_DIRECTORY [BENCH_OPTION...]
#     On a server host, runs its node in the foreground, on new data if WORK_DIRECTORY has none.
#     On a load host, runs its partition of the benchmark and writes WORK_DIRECTORY/part-N.json.
#     The process id goes to WORK_DIRECTORY/pid.
#
#   DEPLOYMENT_DIRECTORY/cluster_benchmark.sh rebalance LOG_FILE DELAY_SECONDS...
#     On one load host, beside the `run` whose output goes to LOG_FILE. Waits for the warm-up to begin, and then runs
#     `cluster rebalance` after each delay in turn.
set -euo pipefail

script_path=$(readlink -f "${BASH_SOURCE[0]}")
script_directory=$(dirname "$script_path")
scenario_start=2027-01-12T18:00:00Z
warm_up_timeout_seconds=1800
# A load host has nothing else to run.
generator_java_options="-XX:InitialRAMPercentage=60 -XX:MaxRAMPercentage=60 -XX:ErgoHeapSizeLimit=0"

exit_with_error() {
  echo "error: $1" >&2
  exit 2
}

prepare_deployment() {
  local deployment_directory=$1 server_hosts=$2 load_hosts=$3 clock_start=${4:-$scenario_start}
  "$script_directory/../gridmarket" cluster init --hosts "$server_hosts" --clock-start "$clock_start" \
    --output-directory "$deployment_directory/cluster" "${@:5}"
  # The bundles of 900 nodes are 15,000 files and 280 MB, and their archive is 30 MB.
  (umask 077 && tar --create --gzip --remove-files --file "$deployment_directory/cluster/nodes.tar.gz" \
    --directory "$deployment_directory/cluster" nodes)
  cp -r "$script_directory/../.build/program" "$script_path" "$deployment_directory"
  tr , '\n' <<<"$server_hosts" >"$deployment_directory/server-hosts"
  tr , '\n' <<<"$load_hosts" >"$deployment_directory/load-hosts"
}

# Prints the line number of host $1 in the deployment's file $2, and fails if it is absent.
find_host_number() {
  grep --line-number --line-regexp --fixed-strings --max-count=1 -- "$1" "$script_directory/$2" | cut -d: -f1
}

run_host() {
  local host=$1 work_directory=$2 host_number java_options
  local java="${JAVA_HOME:+$JAVA_HOME/bin/}java" jar="$script_directory/program/gridmarket.jar"
  shift 2
  read -r -a java_options <<<"${GRIDMARKET_JAVA_OPTIONS:-}"
  mkdir -p "$work_directory"
  echo $$ >"$work_directory/pid"
  if host_number=$(find_host_number "$host" server-hosts); then
    if [ ! -d "$work_directory/node" ]; then
      tar --extract --file "$script_directory/cluster/nodes.tar.gz" --directory "$work_directory" \
        --no-same-owner --strip-components=1 "nodes/node-$host_number"
      mv "$work_directory/node-$host_number" "$work_directory/node"
      sync --file-system "$work_directory"
    fi
    exec "$java" "@$work_directory/node/jvm.options" "${java_options[@]}" -jar "$jar" node "$work_directory/node"
  elif host_number=$(find_host_number "$host" load-hosts); then
    GRIDMARKET_JAVA_OPTIONS="$generator_java_options ${GRIDMARKET_JAVA_OPTIONS:-}" \
      exec "$script_directory/program/bin/gridmarket" bench --cluster "$script_directory/cluster/cluster.json" \
      --partition "$host_number/$(wc -l <"$script_directory/load-hosts")" --output "$work_directory/part-$host_number.json" "$@"
  fi
  exit_with_error "host '$host' is in neither server-hosts nor load-hosts of $script_directory"
}

rebalance_during_warm_up() {
  local log_file=$1 delay_seconds
  shift
  until grep --quiet --no-messages '^Warming up' "$log_file"; do
    [ "$SECONDS" -lt "$warm_up_timeout_seconds" ] ||
      exit_with_error "$log_file shows no warm-up after $warm_up_timeout_seconds s"
    sleep 0.5
  done
  SECONDS=0
  for delay_seconds in "$@"; do
    sleep "$delay_seconds"
    echo "Rebalance starts at second $SECONDS of the warm-up"
    "$script_directory/program/bin/gridmarket" cluster rebalance --cluster "$script_directory/cluster/cluster.json"
    echo "Rebalance ended at second $SECONDS of the warm-up"
  done
}

if [ "${1:-}" = prepare ] && [ $# -ge 4 ]; then
  prepare_deployment "${@:2}"
elif [ "${1:-}" = run ] && [ $# -ge 3 ]; then
  run_host "${@:2}"
elif [ "${1:-}" = rebalance ] && [ $# -ge 3 ]; then
  rebalance_during_warm_up "${@:2}"
else
  exit_with_error "expected 'prepare DEPLOYMENT_DIRECTORY SERVER_HOSTS LOAD_HOSTS [CLOCK_START [INIT_OPTION...]]', 'run HOST WORK_DIRECTORY [BENCH_OPTION...]' or 'rebalance LOG_FILE DELAY_SECONDS...'"
fi
