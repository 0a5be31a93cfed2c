# Makes measure_run use the clients, and optionally the brokers, of bin/peers. Sourced after measure.sh.
peers=$benchmark_directory/../bin/peers

# Usage: select_stock_client rocketmq|grpc
# Replaces the generator by one with that client of RocketMQ. Pomelo gets none of RocketMQ's tolerances.
select_stock_client() {
  select_peers_client "$1" $((BASE_PORT + 2)) --strict
}

# Usage: select_peers_client CLIENT FIRST_PORT [OPTION...]
select_peers_client() {
  peer_client=$1
  peer_client_servers=$(seq -s, -f 127.0.0.1:%.0f "$2" 4 $(($2 + 8)))
  peer_client_options=("${@:3}")
  "$peers" "$peer_client" --help >/dev/null # Builds and downloads before anything is measured.
  start_generator() {
    POMELO_SERVER=$peer_client_servers start_peers_command "$1" \
      "${generator_prefix[@]}" "${pid_recorder[@]}" "$work_directory" "$peers" "$peer_client" "${@:3}" "${peer_client_options[@]}"
  }
}

# Usage: select_peer_cluster PEER CLIENT [CLUSTER_OPTION...]
# Replaces the cluster and the generator by the peer's.
select_peer_cluster() {
  peer=$1
  peer_client=$2
  peer_cluster_options=("${@:3}")
  NODE_METRICS=off
  # Builds and downloads before anything is measured.
  "$peers" cluster "$peer" --help >/dev/null
  "$peers" "$peer_client" --help >/dev/null
  start_cluster() { :; }
  start_generator() {
    start_peers_command "$1" "$peers" cluster "$peer" --directory "$work_directory" --pin-cpus "$NODE_CPUS" \
      "${peer_cluster_options[@]}" -- "${pid_recorder[@]}" "$work_directory" "$peers" "$peer_client" "${@:3}"
  }
}

# Followed by DIRECTORY COMMAND..., it runs a generator, and lists its process for the samplers.
pid_recorder=("$benchmark_directory/with-huge-heap" bash -c 'echo $BASHPID >>"$0/generator.pids" && exec "$@"')

# Usage: start_peers_command RESULT COMMAND...
start_peers_command() {
  "${@:2}" --report "$1.json" >"$1.txt" 2>>"$1.log" &
  background_pids+=($!)
}
