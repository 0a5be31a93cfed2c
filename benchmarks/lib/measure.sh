# Sourced by the benchmark scripts. Each measure_* function starts a new pinned cluster, runs one
# workload, prints a summary and deletes the cluster. docs/contributors/benchmarks.md lists the variables.
benchmark_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
pomelo=$benchmark_directory/../bin/pomelo

: "${GROUP_COUNT:=1}" "${BASE_PORT:=7600}" "${DATA_DIRECTORY:=/var/tmp}"
: "${REPLICA_COUNT:=3}" "${SPARE_COUNT:=0}" "${ZONE_COUNT:=0}"
node_count=$((REPLICA_COUNT * GROUP_COUNT + SPARE_COUNT))
: "${RESULT_DIRECTORY:=$benchmark_directory/../target/benchmarks}"
: "${NODE_CPUS:=$(($(nproc) >= 4 * (node_count + GROUP_COUNT) ? 4 : 0))}"
generator_prefix=()
if ((NODE_CPUS > 0)); then
  # The nodes take the first CPUs of this process's affinity.
  generator_prefix=(taskset --cpu-list "$(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' |
    awk -F- '{ for (cpu = $1; cpu <= $NF; cpu++) print cpu }' | tail -n +$((node_count * NODE_CPUS + 1)) | paste -sd,)")
fi

# Options for every generator, which replace a case's options of the same name.
user_options=()
# Gets RESULT, and prints further figures for the summary line.
extra_figures_command=true
# Runs beside generators that have a common start, and gets that time in Unix seconds.
concurrent_command=true
# The addresses that generators start from; by default the first node.
generator_servers=
# Measurements whose generator failed. A sweep continues after one.
failure_count=0
work_directory=
background_pids=()

trap end_measurement EXIT
trap 'exit 130' INT TERM

# Usage: measure_run LABEL WORKLOAD [--OPTION=VALUE...]
# SHARDS generator processes share the run. If BACKGROUND_WORKLOAD is set, BACKGROUND_SHARDS more
# run it over the same period.
measure_run() {
  local label=$1 workload=$2 status=0
  begin_measurement "$label" "${@:3}"
  start_cluster
  if [ -n "${DISK_MIB_PER_S:-}${DISK_IOPS:-}" ]; then
    # A node is throttled only if it starts with the limit file.
    "$pomelo" cluster stop --directory "$work_directory/cluster" &>/dev/null
    limit_disks "${DISK_MIB_PER_S:-1000000}"
    start_cluster
  fi
  if [ -n "${OBSERVE:-}" ]; then start_observer; fi
  local common_options=(--ledger-directory "$work_directory")
  if [ -n "${SHARDS:-}${BACKGROUND_WORKLOAD:-}" ]; then
    local start_at_s=$((EPOCHSECONDS + ${SET_UP_SECONDS:-30}))
    common_options+=(--start-at "$((start_at_s * 1000))")
    "$concurrent_command" "$start_at_s" &
    background_pids+=($!)
  fi
  options+=("${common_options[@]}")
  if [ -n "${BACKGROUND_WORKLOAD:-}" ]; then
    start_shards "$result-background" "$BACKGROUND_SHARDS" "$BACKGROUND_WORKLOAD" "${common_options[@]}"
  fi
  if [ -n "${SHARDS:-}" ]; then
    start_shards "$result" "$SHARDS" "$workload" "${options[@]}"
    merge_shards "$result" || status=$?
  else
    start_generator "$result" run "$workload" "${options[@]}"
    wait $! || status=$?
  fi
  print_summary "$label" "$result" "$status"
  if [ -n "${BACKGROUND_WORKLOAD:-}" ]; then
    merge_shards "$result-background" && status=0 || status=$?
    print_summary "$label-background" "$result-background" "$status"
  fi
  end_measurement
  if [ -n "${DISK_RATE:-}" ] && [ -s "$result.json" ]; then measure_disk_rate "$label"; fi
}

# Usage: measure_chaos LABEL WORKLOAD [--OPTION=VALUE...]
measure_chaos() {
  local label=$1 workload=$2 status=0
  begin_measurement "$label" "${@:3}"
  start_generator "$result" chaos "$workload" --directory "$work_directory" "${cluster_options[@]}" "${options[@]}"
  wait $! || status=$?
  print_summary "$label" "$result" "$status"
  end_measurement
}

# Usage: begin_measurement LABEL [--OPTION=VALUE...]
# Sets result (the path of the result files, without an extension), options and cluster_options.
begin_measurement() {
  "$pomelo" --version >/dev/null # Builds before anything is measured.
  mkdir -p "$RESULT_DIRECTORY" "$DATA_DIRECTORY"
  result=$RESULT_DIRECTORY/${1//[^[:alnum:]._-]/_}
  rm -f "$result".{json,html,http,txt,log,summary} "$result"-{shard-*,background*}.*
  work_directory=$(mktemp -d "$DATA_DIRECTORY/pomelo-benchmark-XXXXXX")
  select_options "${@:2}"
  # CLUSTER_OPTIONS is unquoted so that it can hold several options.
  cluster_options=(--groups "$GROUP_COUNT" --base-port "$BASE_PORT" --pin-cpus "$NODE_CPUS"
    --memory-budget "${MEMORY_BUDGET:-4GiB}" --disk-budget "${DISK_BUDGET:-8GiB}" ${CLUSTER_OPTIONS:-})
  # Earlier releases lack these options.
  ((REPLICA_COUNT == 3)) || cluster_options+=(--replicas "$REPLICA_COUNT")
  ((SPARE_COUNT == 0)) || cluster_options+=(--spares "$SPARE_COUNT")
  ((ZONE_COUNT == 0)) || cluster_options+=(--zones "$ZONE_COUNT")
  background_pids=()
  shard_pids=()
  start_sampler nodes "$result.csv" "$work_directory"
  start_sampler machine "$result.machine.csv" "$work_directory"
  start_sampler threads "$result.threads.csv" "$work_directory"
  local http_addresses=()
  if [[ ${NODE_METRICS:-on} == on && ${CLUSTER_OPTIONS:-} != *--secure* ]]; then
    mapfile -t http_addresses < <(seq -f 127.0.0.1:%.0f $((BASE_PORT + 3)) 4 $((BASE_PORT + 4 * node_count)))
  fi
  start_sampler metrics "$result.metrics.csv" "${http_addresses[@]}"
}

# Usage: start_sampler NAME OUTPUT_FILE [ARGUMENT...]
start_sampler() {
  # A sampler's last sleep outlives it, and would keep a pipe of the caller open through stderr.
  "${generator_prefix[@]}" "$benchmark_directory/sample-$1" "${@:3}" >"$2" 2>>"$result.log" &
  background_pids+=($!)
}

# Usage: measure_disk_rate LABEL
# Measures the disk over the length and the working set of the run that has just ended.
measure_disk_rate() {
  local run_s=$(($(read_field "$result" warm_up_s) + $(read_field "$result" duration_s))) disk_mib
  disk_mib=$(cut -d, -f7 "$result.csv" | sort -n | tail -n 1)
  echo "$1: $(DATA_DIRECTORY=$DATA_DIRECTORY "$benchmark_directory/disk-rate" "$run_s" "$disk_mib")"
  local mib_per_s
  mib_per_s=$(sed -n '1s,.*disk writes \([1-9][0-9]*\) MiB/s.*,\1,p' "$result.summary")
  if [ -n "$mib_per_s" ]; then
    echo "$1: $(DATA_DIRECTORY=$DATA_DIRECTORY "$benchmark_directory/disk-latency" "$run_s" "$mib_per_s" "$disk_mib")"
  fi
}

end_measurement() {
  if [ -n "$work_directory" ]; then
    local pid
    for pid in $(jobs -pr); do
      if [[ " ${background_pids[*]} " == *" $pid "* ]]; then
        kill "$pid" && wait "$pid" || true
      fi
    done 2>/dev/null
    "$pomelo" cluster stop --directory "$work_directory/cluster" &>/dev/null || true
    tail -n 2000 "$work_directory"/*/node-*/node.log >"$result.nodes.log" 2>/dev/null || true
    rm -rf "$work_directory"
    work_directory=
  fi
}

start_cluster() {
  "$pomelo" cluster start --directory "$work_directory/cluster" "${cluster_options[@]}" >/dev/null 2>>"$result.log" ||
    { cat "$result.log" >&2 && exit 1; }
}

# Usage: limit_disks MIB_PER_S
# Writes each node's disk-limit file (docs/contributors/testing.md).
limit_disks() {
  local node_id directory
  for ((node_id = 0; node_id < node_count; node_id++)); do
    directory=$work_directory/cluster/node-$node_id
    echo "${DISK_IOPS:-1000000000} $(($1 << 20))" >"$directory/disk-limit.tmp"
    mv "$directory/disk-limit.tmp" "$directory/disk-limit"
  done
}

# Sets options to user_options and those arguments that they do not replace.
select_options() {
  local option name rate_options='--(rate|rates|saturate|find-max-rate)'
  options=("${user_options[@]}")
  for option in "$@"; do
    name=${option%%=*}
    if [[ $name =~ ^$rate_options$ ]]; then name=$rate_options; fi
    if [[ $name != --* || ! " ${user_options[*]} " =~ \ $name[=\ ] ]]; then options+=("$option"); fi
  done
}

# Adds the requests of a scraper and an open console, and lists them in RESULT.http.
start_observer() {
  local addresses
  mapfile -t addresses < <("$pomelo" cluster status --directory "$work_directory/cluster" --output json |
    grep -oP '"http_address":"\K[^"]+')
  "${generator_prefix[@]}" "$benchmark_directory/observe-nodes" "${addresses[@]}" >"$result.http" &
  background_pids+=($!)
}

summarize_observer() {
  if [ -n "${OBSERVE:-}" ] && [ -f "$result.http" ]; then
    awk '{ failed += $1 != 200 } END { printf "%d HTTP requests, %d failed; ", NR, failed }' "$result.http"
  fi
}

# Usage: start_generator RESULT COMMAND ARGUMENT...
start_generator() {
  local credentials_file=$work_directory/cluster/admin.credentials # Written by CLUSTER_OPTIONS=--secure.
  [ -f "$credentials_file" ] || credentials_file=
  POMELO_SERVER=${generator_servers:-127.0.0.1:$BASE_PORT} POMELO_CREDENTIALS=$credentials_file "${generator_prefix[@]}" \
    "$benchmark_directory/with-huge-heap" "$pomelo" bench "${@:2}" --report "$1.json" --html "$1.html" >"$1.txt" 2>>"$1.log" &
  background_pids+=($!)
  echo $! >>"$work_directory/generator.pids"
}

# Usage: start_shards RESULT COUNT WORKLOAD [OPTION...]
start_shards() {
  local index
  for ((index = 0; index < $2; index++)); do
    start_generator "$1-shard-$index" run "${@:3}" --shard "$index/$2"
    shard_pids+=($!)
  done
}

# Usage: merge_shards RESULT
merge_shards() {
  wait "${shard_pids[@]}" || true # The merge fails if a shard has.
  start_generator "$1" merge "$1"-shard-*.json
  wait $!
}

# Usage: read_field RESULT NAME
# Prints the integer part of a report's first field of that name.
read_field() {
  grep -so "\"$2\":[0-9]*" "$1.json" | sed -n '1s/.*://p'
}

# Usage: is_within_limits RESULT
is_within_limits() {
  [ "$(grep -so '"within_limits":[a-z]*' "$1.json" | tail -n 1)" = '"within_limits":true' ]
}

# Usage: summarize_report NAME AWK_ARGUMENT...
summarize_report() {
  awk -f "$benchmark_directory/lib/read-report.awk" -f "$benchmark_directory/lib/summarize-$1.awk" "${@:2}"
}

# Usage: summarize_samples NAME RESULT CSV_FILE...
summarize_samples() {
  awk -F, -f "$benchmark_directory/lib/summarize-$1.awk" -v from_ms="$(read_field "$2" measured_from_ms)" \
    -v duration_s="$(read_field "$2" duration_s)" -v messages_per_s="$(read_field "$2" acknowledged_per_s)" "${@:3}"
}

# Usage: print_summary LABEL RESULT EXIT_CODE
print_summary() {
  local figures verdict="NOT within limits"
  figures=$(sed -n 's/^Summary: //p' "$2.txt")
  if is_within_limits "$2"; then
    verdict="within limits"
    if [[ " ${options[*]} " == *" --saturate "* ]]; then verdict="closed loop, no latency limit"; fi
  fi
  if (($3 != 0)); then
    verdict="FAILED, see $2.txt and $2.log"
    failure_count=$((failure_count + 1))
  fi
  if [ -z "$figures" ]; then
    echo "$1: $verdict"
    tail -n 3 "$2.log" >&2
    return
  fi
  figures+="; $(summarize_samples nodes "$2" "$result.csv"); $(summarize_samples machine "$2" "$result.machine.csv")"
  figures+=$(summarize_samples metrics "$2" "$result.metrics.csv")
  {
    echo "$1: $figures$(summarize_observer)$("$extra_figures_command" "$2")$verdict"
    if [ "$2" = "$result" ]; then
      summarize_samples threads "$2" "$result".{metrics,threads}.csv | sort
      summarize_samples stages "$2" -f "$benchmark_directory/lib/read-report.awk" \
        "$result".{metrics,machine}.csv "$2.json"
    fi
  } | tee "$2.summary"
}
