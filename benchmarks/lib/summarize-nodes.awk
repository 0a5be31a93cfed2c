# Summarizes the output of sample-nodes: each node's mean CPU use in the duration_s seconds after
# from_ms, their sum per message at messages_per_s, and the highest memory, descriptor and disk use
# of any node at any time.
function max(first, second) { return first > second ? first : second }

NR > 1 {
  node_count = max(node_count, $2 + 1)
  resident_mib = max(resident_mib, $5)
  descriptor_count = max(descriptor_count, $6)
  disk_mib = max(disk_mib, $7)
  if ($1 >= from_ms && $1 <= from_ms + 1000 * duration_s) {
    # By pid, because a restarted node's CPU time starts at 0.
    if ($3 in last_time_ms) {
      elapsed_ms[$2] += $1 - last_time_ms[$3]
      cpu_ms[$2] += $4 - last_cpu_ms[$3]
    }
    last_time_ms[$3] = $1
    last_cpu_ms[$3] = $4
  }
}

END {
  for (node = 0; node < node_count; node++) {
    node_cores = cpu_ms[node] / max(elapsed_ms[node], 1)
    total_cores += node_cores
    cores = cores sprintf("%s%.1f", node ? "/" : "", node_cores)
  }
  if (messages_per_s > 0) cores = cores sprintf(", %.1f us/message", 1e6 * total_cores / messages_per_s)
  printf "node cores %s; peak %d MiB resident, %d descriptors, %d MiB disk", cores, resident_mib, descriptor_count, disk_mib
}
