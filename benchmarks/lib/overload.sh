# The overload cases of benchmarks/run. Sourced after measure.sh.
overload_start_s=5
overload_warm_up_s=22

# Sets saturation_rate, from SATURATION_RATE or a closed-loop run.
measure_saturation() {
  saturation_rate=${SATURATION_RATE:-}
  if [ -z "$saturation_rate" ]; then
    measure_run "$name-saturation" "$workloads/overload.yaml" --saturate --duration=15s
    saturation_rate=$(read_field "$result" sustained_per_s)
  fi
}

# Offers twice the saturation rate, between two periods at the peak rate.
measure_excess_load() {
  measure_saturation
  local peak_rate=${PEAK_RATE:-$((saturation_rate / 2))} end_s=$((overload_start_s + ${OVERLOAD_SECONDS:-60}))
  local factor
  factor=$(awk "BEGIN { print 2 * $saturation_rate / $peak_rate }")
  measure_overload "$peak_rate" "$end_s" "$saturation_rate" "rate-profile: [
    {at: $((1000 * overload_start_s - 100))ms, factor: 1}, {at: ${overload_start_s}s, factor: $factor},
    {at: $((1000 * end_s - 100))ms, factor: $factor}, {at: ${end_s}s, factor: 1}]"
}

# Halves the throughput of all disks for a while, at the peak rate.
measure_halved_disks() {
  : "${DISK_MIB_PER_S:=200}"
  measure_saturation
  local end_s=$((overload_start_s + ${OVERLOAD_SECONDS:-30})) concurrent_command=halve_disks
  measure_overload "${PEAK_RATE:-$((saturation_rate * 2 / 3))}" "$end_s" $((saturation_rate / 2)) ""
}

# Usage: halve_disks START_AT_UNIX_S
halve_disks() {
  local start_s=$(($1 + overload_warm_up_s + overload_start_s))
  while ((EPOCHSECONDS < start_s)); do sleep 0.02; done
  limit_disks $((DISK_MIB_PER_S / 2))
  while ((EPOCHSECONDS < start_s + end_s - overload_start_s)); do sleep 0.02; done
  limit_disks "$DISK_MIB_PER_S"
}

# Usage: measure_overload RATE END_S EXPECTED_GOODPUT WORKLOAD_KEYS
# Runs flash-sale beside a light client, until 15 s after the end of the overload.
measure_overload() {
  local periods="warm-up: ${overload_warm_up_s}s"$'\n'"duration: $(($2 + 15))s" prefix=$RESULT_DIRECTORY/$name
  mkdir -p "$RESULT_DIRECTORY"
  printf '%s\n' "$(grep -v ^warm-up "$workloads/overload.yaml")" "$periods" "$4" >"$prefix.yaml"
  printf '%s\n' "$(<"$workloads/light-client.yaml")" "$periods" >"$prefix-light-client.yaml"
  BACKGROUND_WORKLOAD=$prefix-light-client.yaml BACKGROUND_SHARDS=1 measure_run "$name" "$prefix.yaml" --rate="$1"
  echo "$name: $(summarize_report overload -v start_s="$overload_start_s" \
    -v end_s="$2" -v saturation_rate="$3" "$result.json")"
}

# Offers each percentage of the saturation rate to a new cluster, and plots the results.
measure_load_sweep() {
  measure_saturation
  local percentage reports=()
  for percentage in ${VALUES:-50 100 150 200 300}; do
    measure_run "$name-$percentage" "$workloads/overload.yaml" --rate=$((saturation_rate * percentage / 100)) --duration=20s
    reports+=("Pomelo=$result.json")
  done
  "$pomelo" bench plot "${reports[@]}" --svg goodput-by-load="$RESULT_DIRECTORY/goodput-by-load.svg" \
    --svg timer-lateness-by-load="$RESULT_DIRECTORY/timer-lateness-by-load.svg"
}
