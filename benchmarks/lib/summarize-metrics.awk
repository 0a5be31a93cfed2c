# Summarizes the output of sample-metrics in the duration_s seconds after from_ms. A leader's log
# write is counted as one commit.

NR > 1 && $1 >= from_ms && $1 <= from_ms + 1000 * duration_s {
  # A node's counters restart with it.
  continues = $2 in last_writes && $5 >= last_writes[$2] && $4 >= last_messages[$2]
  if (continues) {
    message_count += $4 - last_messages[$2]
    write_count += $5 - last_writes[$2]
    commit_count += $3 * ($5 - last_writes[$2])
    write_seconds += $6 - last_seconds[$2]
  }
  last_messages[$2] = $4
  last_writes[$2] = $5
  last_seconds[$2] = $6
  # Pairs of an upper bound and a cumulative count.
  element_count = split($7, histogram, " ")
  for (element = 2; element <= element_count; element += 2) {
    if (continues) bucket_counts[element] += histogram[element] - last_buckets[$2, element]
    last_buckets[$2, element] = histogram[element]
  }
}

END {
  if (message_count == 0 || write_count == 0) exit
  for (element = 2; element < element_count && bucket_counts[element] < 0.99 * write_count;) element += 2
  printf "%.2g commits and %.2g log syncs/message; ", commit_count / message_count, write_count / message_count
  printf "log sync mean %.2f ms, p99 ", 1000 * write_seconds / write_count
  if (element < element_count) printf "at most %g ms; ", 1000 * histogram[element - 1]
  else printf "above %g ms; ", 1000 * histogram[element - 3]
}
