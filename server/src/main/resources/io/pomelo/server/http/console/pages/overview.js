import { createLineChart } from '../charts.js';
import {
  createBadge, createCard, createCode, createColumns, createCredentialsNote, createElement, createLink, createNotice,
  createStatistics, createTable,
} from '../components.js';
import { MISSING, addServerOption, formatCompact, formatCount, formatDuration, formatSize, formatTime } from '../format.js';
import {
  POLL_INTERVAL_MS, findSample, formatTotalCount, formatTotalRate, getHistory, getOverview, listRegions,
} from '../monitor.js';

const ROLE_TONES = { leader: 'success', follower: 'neutral', candidate: 'warning', learner: 'warning', spare: 'neutral', standby: 'neutral', down: 'error' };

const renderRole = (role) => (role ? createBadge(ROLE_TONES[role], role) : MISSING);

function getRole({ status, group_id: groupId }) {
  if (!status) return 'down';
  return status.broker?.role ?? (groupId === null ? 'spare' : 'learner');
}

/** A node's message has its commands in single quotes. */
function renderMessage(message, server) {
  return message.split(/'(pomelo [^']+)'/).map((part, index) => (index % 2 === 0 ? part : createCode(addServerOption(part, server))));
}

/** A warning has the field `warning` instead of `cause`, and no group. */
function renderIssue({ warning, cause = warning, group_id: groupId = null, message }, server) {
  return createElement('p', {},
    createElement('strong', {}, groupId === null ? `${cause}: ` : `${cause} in group ${groupId}: `), renderMessage(message, server),
    cause === 'transaction_unresolved' && [' ', createLink('transactions', {}, 'Decide it')]);
}

/** Shows all that `pomelo cluster health` prints. Some causes leave the cluster healthy. */
function renderHealth({ health: { healthy, causes, warnings }, server }) {
  const renderIssues = (tone, issues) => issues.length > 0 && createNotice(tone,
    issues.map((issue) => renderIssue(issue, server)),
    issues.some(({ message }) => message.includes("'pomelo ")) && createCredentialsNote());
  return [renderIssues(healthy ? 'warning' : 'error', causes), renderIssues('warning', warnings)];
}

function renderDisk(node) {
  const [used, capacity] = ['disk_used_bytes', 'disk_capacity_bytes'].map((metric) => findSample(node, metric)?.value);
  return capacity ? `${formatSize(used)} of ${formatSize(capacity)}` : MISSING;
}

function renderNodes(nodes) {
  const findFollowerValue = (node, metric) => {
    const leader = nodes.find((other) => other.node_id === node.status?.broker?.leader_id);
    return findSample(leader, metric, String(node.node_id))?.value;
  };
  return createTable({ rows: nodes }, 'The cluster has no nodes.', [
    ['Group', (node) => node.group_id ?? MISSING],
    ['Node', (node) => node.node_id],
    ['Zone', (node) => node.zone || MISSING],
    ['Role', (node) => renderRole(getRole(node))],
    ['Controller', (node) => renderRole(node.status?.controller?.role)],
    ['Address', (node) => createCode(node.address)],
    ['Term', (node) => formatCount(node.status?.broker?.term), 'number'],
    ['Replica lag', (node) => formatSize(findFollowerValue(node, 'follower_lag_bytes')), 'number'],
    ['Clock skew', (node) => formatDuration(1000 * findFollowerValue(node, 'clock_skew_seconds')), 'number'],
    ['Disk', renderDisk, 'number'],
  ]);
}

/** Shows `pomelo cluster standby status`. */
function renderRegions(overview) {
  const { state, epoch, groups } = overview.standby;
  return Object.assign(createColumns(
    createCard(`Regions, epoch ${epoch}`, createTable({ rows: listRegions(overview) }, '', [
      ['Region', ({ role, isOwn }) => createElement('div', { className: 'inline' }, role, isOwn && createBadge('info', 'this console'))],
      ['Nodes', ({ addresses }) => createElement('div', { className: 'inline' }, addresses.map(createCode))],
    ])),
    createCard(`Standby: ${state}`, createTable({ rows: groups }, '', [
      ['Group', (row) => row.group],
      ['Leader', (row) => row.leader_node_id ?? MISSING],
      ['Replicas', (row) => row.standby_replicas],
      ['Lag', (row) => formatDuration(1000 * (row.lag_seconds ?? NaN)), 'number'],
      ['Unshipped', (row) => formatSize(row.lag_bytes), 'number'],
      ['Data until (UTC)', (row) => formatTime(Date.parse(row.data_until)), 'number'],
    ])),
  ), { id: 'regions' });
}

function renderCharts(history) {
  const renderChart = (title, formatValue, ...series) => createCard(title, createLineChart(history, formatValue, series));
  return createColumns(
    renderChart('Messages per second', formatCompact,
      ['refused', 'refusalRate', 'error'], ['delivered', 'deliveryRate', 'info'], ['sent', 'sendRate', 'success']),
    renderChart('Acknowledgement latency', formatDuration,
      ['p50', 'acknowledgementP50Ms', 'success'], ['p99', 'acknowledgementP99Ms', 'warning']),
    renderChart('Timers per second', formatCompact, ['fired', 'timerRate', 'info']),
    renderChart('Log write and fsync latency', formatDuration,
      ['p50', 'fsyncP50Ms', 'success'], ['p99', 'fsyncP99Ms', 'warning']),
  );
}

export const overviewPage = {
  title: 'Overview',
  refreshMs: POLL_INTERVAL_MS,
  async loadContent() {
    const overview = await getOverview();
    const history = getHistory();
    const latest = history.points.at(-1);
    return [
      renderHealth(overview),
      overview.standby && renderRegions(overview),
      createStatistics(
        ['Sent per second', formatTotalRate(overview, latest.sendRate)],
        ['Delivered per second', formatTotalRate(overview, latest.deliveryRate)],
        ['Acknowledgement p99', formatDuration(latest.acknowledgementP99Ms)],
        ['Open transactions', formatTotalCount(overview, 'open_transactions')],
        ['Pending timers', formatTotalCount(overview, 'pending_timers')],
      ),
      renderCharts(history),
      createCard(`Groups and leaders${overview.standby ? ' of the primary region' : ''}`, renderNodes(overview.nodes)),
    ];
  },
};
