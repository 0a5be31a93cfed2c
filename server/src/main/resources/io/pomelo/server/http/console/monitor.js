// Polls the cluster overview, and keeps the charts' history. Nodes keep none.
import { fetchQuery, waitForRefresh } from './api.js';
import { LOWER_BOUND_PREFIX, MISSING, formatCount, formatDuration } from './format.js';

export const POLL_INTERVAL_MS = 2000;
// Rates need two overviews, so the second follows the first quickly.
const FIRST_INTERVAL_MS = 300;
const MIN_HISTORY_MS = 20_000;
const MAX_HISTORY_MS = 600_000;
// After a longer pause, as in a hidden tab, the charts show a gap instead of an average.
const MAX_INTERVAL_MS = 15_000;

const points = [];
let latestPoll;
let clockOffsetMs = 0;

/** Returns the serving node's time, so that ages are right even if the browser's clock is not. */
export const getClusterTimeMs = () => Date.now() + clockOffsetMs;

/** Returns a promise of the latest overview, which is rejected if that poll failed. */
export const getOverview = () => latestPoll;

const listMembers = (overview) => overview.nodes.filter((node) => node.group_id !== null);

/** Returns `{ role, addresses, isOwn }` for both regions, of which at most one serves the console. */
export function listRegions({ standby, address }) {
  const createRegion = (role, addresses) => ({ role, addresses, isOwn: addresses.includes(address) });
  return standby === null ? [] : [
    createRegion('primary', standby.primary.split(',')),
    createRegion(standby.state === 'fenced' ? 'fenced' : 'standby', standby.standby.split(',')),
  ];
}

export function getHistory() {
  const toMs = points.at(-1).timeMs;
  return { points, fromMs: Math.min(points[0].timeMs, toMs - MIN_HISTORY_MS), toMs };
}

export function findSample(node, metric, labelValue = '') {
  return node?.metrics.find((sample) => sample.metric === metric && sample.label_value === labelValue);
}

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Interpolates within a bucket, as Prometheus does. The result is NaN without observations. */
function computeQuantileMs(bucketCounts, boundsSeconds, quantile) {
  let rank = quantile * sumValues(bucketCounts);
  for (const [index, upperBound] of boundsSeconds.entries()) {
    if (rank <= bucketCounts[index]) {
      const lowerBound = boundsSeconds[index - 1] ?? 0;
      return 1000 * (lowerBound + ((upperBound - lowerBound) * rank) / bucketCounts[index]);
    }
    rank -= bucketCounts[index];
  }
  return 1000 * boundsSeconds.at(-1);
}

/** Pairs each node's samples of a cumulative metric. It omits a node that was down or whose counter was reset. */
function listChanges(previous, current, metric) {
  const previousNodes = new Map(previous.nodes.map((node) => [node.address, node]));
  return current.nodes.flatMap((node) => {
    const previousNode = previousNodes.get(node.address);
    const [before, after] = [findSample(previousNode, metric), findSample(node, metric)];
    const elapsedMs = node.status?.wall_time_ms - previousNode?.status?.wall_time_ms;
    return before && after && after.value >= before.value && elapsedMs > 0 ? [{ before, after, elapsedMs }] : [];
  });
}

function computeIntervalValues(previous, current) {
  const bounds = current.latency_bounds_seconds;
  const computeRate = (metric) => sumValues(listChanges(previous, current, metric)
    .map(({ before, after, elapsedMs }) => (1000 * (after.value - before.value)) / elapsedMs));
  const computeLatency = (metric, quantile) => {
    const changes = listChanges(previous, current, metric);
    const bucketCounts = Array.from({ length: bounds.length + 1 }, (_, index) =>
      sumValues(changes.map(({ before, after }) => after.bucket_counts[index] - before.bucket_counts[index])));
    return computeQuantileMs(bucketCounts, bounds, quantile);
  };
  return {
    sendRate: computeRate('sent_messages_total'),
    deliveryRate: computeRate('delivered_messages_total'),
    refusalRate: computeRate('refused_messages_total'),
    timerRate: computeRate('fired_timers_total'),
    acknowledgementP50Ms: computeLatency('acknowledgement_latency_seconds', 0.5),
    acknowledgementP99Ms: computeLatency('acknowledgement_latency_seconds', 0.99),
    fsyncP50Ms: computeLatency('fsync_latency_seconds', 0.5),
    fsyncP99Ms: computeLatency('fsync_latency_seconds', 0.99),
  };
}

/** Returns a gauge of each group's newest leader. A group without one has the value undefined. */
function listGroupValues(overview, metric) {
  return Array.from(Map.groupBy(listMembers(overview), (node) => node.group_id).values(), (nodes) => nodes
    .filter((node) => node.status?.broker?.role === 'leader')
    .sort((first, second) => second.status.broker.term - first.status.broker.term)
    .map((leader) => findSample(leader, metric)?.value)[0]);
}

/** Combines a gauge over all groups. The result is only a lower bound while a group is missing. */
function formatGauge(overview, metric, combineValues, formatValue) {
  const values = listGroupValues(overview, metric);
  const knownValues = values.filter(Number.isFinite);
  if (knownValues.length === 0) {
    return MISSING;
  }
  return (knownValues.length < values.length ? LOWER_BOUND_PREFIX : '') + formatValue(combineValues(knownValues));
}

export const formatTotalCount = (overview, metric) => formatGauge(overview, metric, sumValues, formatCount);

export const formatMaxDuration = (overview, metric) =>
  formatGauge(overview, metric, (seconds) => 1000 * Math.max(...seconds), formatDuration);

/** Formats a sum of all nodes' rates. A node that does not answer may still serve clients. */
export function formatTotalRate(overview, rate) {
  const isPartial = Number.isFinite(rate) && listMembers(overview).some((node) => !node.status);
  return (isPartial ? LOWER_BOUND_PREFIX : '') + formatCount(rate);
}

function recordPoint(previous, current) {
  const timeMs = current.time_ms;
  clockOffsetMs = timeMs - Date.now();
  const isContinuous = previous && timeMs - points.at(-1).timeMs < MAX_INTERVAL_MS;
  points.push({ timeMs, ...(isContinuous && computeIntervalValues(previous, current)) });
  points.splice(0, points.findIndex((point) => point.timeMs >= timeMs - MAX_HISTORY_MS));
}

async function pollOverview(previous) {
  const current = await fetchQuery('overview');
  recordPoint(previous, current);
  return current;
}

/** Polls for ever. `onPolled` receives each overview, or null after a failure. */
export async function startMonitor(onPolled) {
  let overview = null;
  for (let intervalMs = FIRST_INTERVAL_MS; ; intervalMs = POLL_INTERVAL_MS) {
    const poll = pollOverview(overview);
    latestPoll ??= poll;
    overview = await poll.catch(() => null);
    latestPoll = poll;
    onPolled(overview);
    await waitForRefresh(intervalMs);
  }
}
