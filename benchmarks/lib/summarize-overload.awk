# Summarizes the JSON report of a run that was overloaded from start_s to end_s.
# Variables: start_s, end_s, saturation_rate.

{
  second_count = split(substr($0, index($0, "\"seconds\":[")), seconds, /\{"start_s"/) - 1
  for (second = 0; second < second_count; second++) {
    text = seconds[second + 2]
    if (second >= start_s && second < end_s) {
      acknowledged_count += read_number(text, "acknowledged_per_s")
    } else if (second >= end_s && (read_number(text, "failed_send_count") > 0 ||
      read_number(text, "send_ack_ms", "p99") > 20 || read_number(text, "delivery_ms", "p99") > 50)) {
      exceeded_seconds = exceeded_seconds " " (second - end_s + 1)
    }
  }
  goodput = acknowledged_count / (end_s - start_s)
  printf "goodput %d/s, %d%% of saturation; acknowledged to handler p99 %d ms; timers at most %d ms late; ",
    goodput, 100 * goodput / saturation_rate, read_number($0, "ack_to_delivery_ms", "p99"),
    read_number($0, "timer_lateness_ms", "max")
  print "seconds after the overload that exceed a limit:" (exceeded_seconds == "" ? " none" : exceeded_seconds)
}
