# The cases of benchmarks/run in which all nodes crash while timers are due. Sourced after measure.sh.

# Usage: measure_crash LIMIT_FACTOR [--OPTION=VALUE...]
measure_crash() {
  local limit_factor=$1 extra_figures_command=summarize_crash
  measure_chaos "$name" "$workloads/$name.yaml" --rate=29200 "${@:2}"
}

summarize_crash() {
  summarize_report crash -v limit_factor="$limit_factor" "$1.json"
}
