import { fetchQuery } from '../api.js';
import { createBarChart } from '../charts.js';
import {
  createCard, createCode, createKeyLink, createNote, createSelect, createStatistics, createTable,
} from '../components.js';
import { formatAbsence, formatCount, formatDuration, formatSum, formatTime } from '../format.js';
import { formatMaxDuration, formatTotalCount, getClusterTimeMs, getOverview } from '../monitor.js';

const RANGES = [['1h', '1 hour'], ['1m', '1 minute'], ['10m', '10 minutes'], ['1d', '1 day'], ['30d', '30 days'], ['366d', '366 days']];

function renderCounts({ counts, from_ms: fromMs, to_ms: toMs, interval_ms: intervalMs }) {
  const bars = counts.filter((interval) => interval.end_ms > fromMs).map(({ start_ms: startMs, end_ms: endMs, count }) => ({
    startMs,
    endMs,
    value: count,
    tooltip: `${formatCount(count)} due in the ${formatDuration(endMs - startMs)} from ${formatTime(startMs)}`,
  }));
  const title = `Timers by due time (UTC), per ${formatDuration(intervalMs)}`;
  return createCard(title, createBarChart({ bars, fromMs, toMs }, title));
}

/** The timers of an interval that spans the end of the range may be due on either side of it. */
function formatDueCount({ counts, range_end_ms: rangeEndMs }, missingGroupIds) {
  const sumCounts = (isIncluded) => counts.filter(isIncluded).reduce((sum, { count }) => sum + count, 0);
  const minCount = sumCounts((interval) => interval.end_ms <= rangeEndMs);
  const maxCount = sumCounts((interval) => interval.start_ms < rangeEndMs);
  return minCount === maxCount || missingGroupIds.size > 0
    ? formatSum(minCount, missingGroupIds)
    : `${formatCount(minCount)} to ${formatCount(maxCount)}`;
}

function renderTimers(timers, missingGroupIds) {
  return createTable(timers, formatAbsence('No timer is pending', missingGroupIds), [
    ['Due (UTC)', (timer) => formatTime(timer.deliver_at_ms)],
    ['Topic', (timer) => timer.topic],
    ['Key', (timer) => createKeyLink(timer.key)],
    ['State', (timer) => timer.state],
    ['Handle', (timer) => createCode(timer.timer_handle)],
    ['Due in', (timer) => formatDuration(timer.deliver_at_ms - getClusterTimeMs()), 'number'],
  ]);
}

export const timersPage = {
  title: 'Upcoming timers',
  refreshMs: 5000,
  createControls: () => createSelect('Next', 'range', RANGES),
  async loadContent(parameters, missingGroupIds) {
    const [histogram, timerTable, overview] = await Promise.all([
      fetchQuery('timer-counts', parameters, missingGroupIds),
      // The list reads messages, so it can be refused where the counts are not.
      fetchQuery('timers', {}, missingGroupIds)
        .then((timers) => renderTimers(timers, missingGroupIds), (error) => createNote(error.message)),
      getOverview(),
    ]);
    return [
      createStatistics(
        ['Pending', formatTotalCount(overview, 'pending_timers')],
        ['Due in this range', formatDueCount(histogram, missingGroupIds)],
        ['Lateness', formatMaxDuration(overview, 'timer_lateness_seconds')],
      ),
      renderCounts(histogram),
      createCard('Next to fire', timerTable),
    ];
  },
};
