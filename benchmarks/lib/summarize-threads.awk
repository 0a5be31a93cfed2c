# Reads the output of sample-metrics, and then that of sample-threads. Prints a line for each process
# with the CPU time per message of its threads, in the duration_s seconds after from_ms.

FNR == 1 { reads_threads = $3 == "thread_name" }
FNR == 1 || $1 < from_ms || $1 > from_ms + 1000 * duration_s { next }
!reads_threads { roles["node-" $2] = $3 == 1 ? " (leader)" : " (follower)" }

reads_threads {
  if (!($2 in first_ms)) first_ms[$2] = $1
  last_ms[$2] = $1
  # The sum falls when a thread ends.
  if (($2, $3) in last_cpu_ms && $4 > last_cpu_ms[$2, $3]) cpu_ms[$2, $3] += $4 - last_cpu_ms[$2, $3]
  last_cpu_ms[$2, $3] = $4
  names[$3]
}

function find_busiest_name(process,    name, busiest) {
  for (name in names) if (cpu_ms[process, name] > cpu_ms[process, busiest] + 0) busiest = name
  return busiest
}

END {
  for (process in first_ms) {
    message_count = messages_per_s * (last_ms[process] - first_ms[process]) / 1000
    total_us = 0
    text = ""
    while (message_count > 0 && (name = find_busiest_name(process)) != "") {
      thread_us = 1000 * cpu_ms[process, name] / message_count
      cpu_ms[process, name] = 0
      total_us += thread_us
      if (thread_us >= total_us / 100) text = text sprintf(", %s %.2f", name, thread_us)
    }
    if (total_us > 0) printf "  %s%s: %.1f us/message%s\n", process, roles[process], total_us, text
  }
}
