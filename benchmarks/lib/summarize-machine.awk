# Summarizes the output of sample-machine in the duration_s seconds after from_ms, in which
# messages_per_s messages were acknowledged.
function get_increase(column) { return last[column] - first[column] }

NR > 1 && $1 >= from_ms && $1 <= from_ms + 1000 * duration_s {
  if (!sample_count++) split($0, first)
  split($0, last)
}

END {
  if (sample_count < 2) exit
  elapsed_s = get_increase(1) / 1000
  message_count = messages_per_s * elapsed_s
  if (message_count > 0) {
    printf "generator %.1f us/message, ", 1000 * get_increase(2) / message_count
    printf "%.1f in event loops; ", 1000 * get_increase(7) / message_count
    printf "%.2f TCP segments/message; ", get_increase(5) / message_count
    printf "%.2g disk flushes/message; ", get_increase(8) / message_count
  }
  printf "steal %.1f%%; ", 100 * get_increase(4) / get_increase(3)
  printf "disk writes %.0f MiB/s; ", get_increase(6) / 1024 / elapsed_s
}
