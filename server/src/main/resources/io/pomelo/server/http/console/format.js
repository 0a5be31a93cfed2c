export const MISSING = '–';

const INTEGER = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const ROUNDED = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });
const COMPACT = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const DURATION_UNITS = [[86_400_000, 'd'], [3_600_000, 'h'], [60_000, 'min'], [1000, 's'], [1, 'ms']];
const SIZE_UNITS = [[2 ** 40, 'TiB'], [2 ** 30, 'GiB'], [2 ** 20, 'MiB'], [2 ** 10, 'KiB'], [1, 'B']];

function formatQuantity(value, units) {
  if (!Number.isFinite(value)) {
    return MISSING;
  }
  const [factor, unit] = units.find(([threshold]) => Math.abs(value) >= threshold) ?? units.at(-1);
  return `${ROUNDED.format(value / factor)} ${unit}`;
}

export const formatCount = (count) => (Number.isFinite(count) ? INTEGER.format(count) : MISSING);
export const formatCompact = (count) => COMPACT.format(count);
export const formatDuration = (durationMs) => formatQuantity(durationMs, DURATION_UNITS);
export const formatSize = (byteCount) => formatQuantity(byteCount, SIZE_UNITS);

// Times are in UTC, as in the command line's output.
export const formatTime = (epochMs) => new Date(epochMs).toJSON()?.replace('T', ' ').replace('Z', '') ?? MISSING;
export const formatTimeOfDay = (epochMs) => formatTime(epochMs).slice(11, 19);
export const formatDayAndMinute = (epochMs) => formatTime(epochMs).slice(5, 16);

const quoteArgument = (text) => (/^[\w.:%-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

/** Returns a command line in which a POSIX shell and `pomelo` read each of `values` as one positional argument. */
export function formatCommand(server, subcommand, ...values) {
  const separator = values.some((value) => value.startsWith('-')) ? ['--'] : [];
  return ['pomelo', subcommand, '--server', quoteArgument(server), ...separator, ...values.map(quoteArgument)].join(' ');
}

/** Completes a command that a node's message quotes. `pomelo storage` works on files, and has no such option. */
export function addServerOption(command, server) {
  return command.replace(/^pomelo (?!storage )\S+ .+?(?= --|$)/, (words) => `${words} --server ${quoteArgument(server)}`);
}

export const LOWER_BOUND_PREFIX = 'at least ';

/** Returns the text before a sum that lacks the broker groups in the set `missingGroupIds`. */
export const getSumPrefix = (missingGroupIds) => (missingGroupIds.size > 0 ? LOWER_BOUND_PREFIX : '');

export const formatSum = (sum, missingGroupIds) => getSumPrefix(missingGroupIds) + formatCount(sum);

/** Completes a sentence, such as 'No timer is pending', that holds only for the groups that answered. */
export const formatAbsence = (text, missingGroupIds) => `${text}${missingGroupIds.size > 0 ? ' in the reachable groups' : ''}.`;
