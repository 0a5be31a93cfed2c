import { fetchQuery } from '../api.js';
import { createBarChart } from '../charts.js';
import {
  createCard, createCode, createKeyLink, createNote, createSelect, createStatistics, createTable,
} from '../components.js';
import { formatCount, formatDuration, formatTime } from '../format.js';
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

function renderTimers(timers) {
  return createTable(timers, 'No timer is pending.', [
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
      fetchQuery('timers', {}, missingGroupIds).then(renderTimers, (error) => createNote(error.message)),
      getOverview(),
    ]);
    return [
      createStatistics(
        ['Pending', formatTotalCount(overview, 'pending_timers')],
        ['Due in this range', formatCount(histogram.counts.reduce((sum, { count }) => sum + count, 0))],
        ['Lateness', formatMaxDuration(overview, 'timer_lateness_seconds')],
      ),
      renderCounts(histogram),
      createCard('Next to fire', timerTable),
    ];
  },
};
