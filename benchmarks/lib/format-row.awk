# Shortens the summaries of measure.sh to one row each, under a header.
function extract(prefix, pattern) {
  return match($0, prefix pattern) ? substr($0, RSTART + length(prefix), RLENGTH - length(prefix)) : ""
}

function extract_before(suffix) {
  return match($0, "[0-9.,]+" suffix) ? substr($0, RSTART, RLENGTH - length(suffix)) : ""
}

function format_note(label, value, unit) { return value == "" || value == "0" ? "" : " " label value unit }

BEGIN { print "run msg/s ack_p50/p99/worst_window/delivery_p99(ms) nodes/generator(us/msg) disk(MiB/s) steal% verdict" }

/ messages\/s; ack p50 / {
  split($0, parts, "; ")
  split(parts[2], ack, " ")
  split(parts[3], delivery, " ")
  verdict = /FAILED, see/ ? "FAILED" : /NOT within limits$/ ? "MISS" : /within limits$/ ? "ok" : "closed"
  printf "%s %s %s/%s/%s/%s %s/%s %s %s %s", substr($1, 1, length($1) - 1), $2, ack[3], ack[6],
    extract("worst window p99 ", "[0-9.]+"), delivery[6], extract_before(" us/message"), extract("generator ", "[0-9.]+"),
    extract("disk writes ", "[0-9]+"), extract("steal ", "[0-9.]+"), verdict
  print format_note("failed ", extract_before(" failed sends")) format_note("violations ", extract_before(" violations")) \
    format_note("resolved ", extract("transactions resolved ", "[0-9,]+"), "ms") \
    format_note("sends ", extract("sends resumed within ", "[0-9,]+"), "ms") \
    format_note("deliveries ", extract("deliveries within ", "[0-9,]+"), "ms") \
    format_note("burst ", extract("handled, at most ", "[0-9]+"), "ms rss " extract("peak ", "[0-9]+") "MiB") \
    format_note("timers ", extract("timers at most ", "[0-9]+"), "ms, " extract("return; ", "[0-9]+") " s over later")
  next
}

!/^ / { print }
