# Makes measure_run use the clients, and optionally the brokers, of bin/peers. Sourced after measure.sh.
peers=$benchmark_directory/../bin/peers

# Replaces the generator by one with RocketMQ's own client. Pomelo gets none of RocketMQ's tolerances.
select_rocketmq_client() {
  "$peers" --help >/dev/null # Builds before anything is measured.
  start_generator() {
    POMELO_SERVER=127.0.0.1:$((BASE_PORT + 2)) start_peers_command "$1" "${generator_prefix[@]}" \
      "${pid_recorder[@]}" "$work_directory" "$peers" rocketmq "${@:3}" --strict
  }
}

# Usage: select_peer_cluster PEER [CLUSTER_OPTION...]
# Replaces the cluster and the generator by the peer's.
select_peer_cluster() {
  peer=$1
  peer_cluster_options=("${@:2}")
  NODE_METRICS=off
  "$peers" cluster "$peer" --help >/dev/null # Builds and downloads before anything is measured.
  start_cluster() { :; }
  start_generator() {
    start_peers_command "$1" "$peers" cluster "$peer" --directory "$work_directory" --pin-cpus "$NODE_CPUS" \
      "${peer_cluster_options[@]}" -- "${pid_recorder[@]}" "$work_directory" "$peers" "$peer" "${@:3}"
  }
}

# Followed by DIRECTORY COMMAND..., it runs a generator, and lists its process for the samplers.
pid_recorder=("$benchmark_directory/with-huge-heap" bash -c 'echo $BASHPID >>"$0/generator.pids" && exec "$@"')

# Usage: start_peers_command RESULT COMMAND...
start_peers_command() {
  "${@:2}" --report "$1.json" >"$1.txt" 2>>"$1.log" &
  background_pids+=($!)
}
