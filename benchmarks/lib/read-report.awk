# Returns the first number after the key `name` in `text`, or after `name` and then `statistic`.
function read_number(text, name, statistic) {
  text = substr(text, index(text, "\"" name "\":") + length(name) + 3)
  return statistic == "" ? text + 0 : read_number(text, statistic)
}
