# Summarizes the JSON report of a run with one outage of all nodes. Figures come from the report's
# seconds, so a timer's delay is overestimated by up to 1 s.
# Variable: limit_factor, which multiplies the latency limits.

{
  return_ms = read_number($0, "outages", "end_ms") - read_number($0, "measured_from_ms")
  second_count = split(substr($0, index($0, "\"seconds\":[")), seconds, /\{"start_s"/) - 1
  for (second = 0; second < second_count; second++) {
    text = seconds[second + 2]
    end_ms = 1000 * (second + 1)
    delay_ms = read_number(text, "timer_lateness_ms", "max") - (return_ms > end_ms ? return_ms - end_ms : 0)
    max_delay_ms = delay_ms > max_delay_ms ? delay_ms : max_delay_ms
    if (end_ms > return_ms + 10000) {
      later_count++
      exceeded_count += read_number(text, "failed_send_count") > 0 ||
        read_number(text, "send_ack_ms", "p99") > 20 * limit_factor ||
        read_number(text, "delivery_ms", "p99") > 50 * limit_factor
    }
  }
  printf "timers at most %d ms after their due time or the majority's return; ", max_delay_ms
  printf "%d of %d seconds exceed a limit from 10 s after that return; ", exceeded_count, later_count
}
