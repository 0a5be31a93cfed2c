import { fetchQuery } from '../api.js';
import {
  createBadge, createCard, createCode, createColumns, createErrorCount, createKeyLink, createLink, createStatistics,
  createTable,
} from '../components.js';
import { MISSING, formatCount, formatDuration } from '../format.js';
import { getClusterTimeMs } from '../monitor.js';

const TOPIC_COLUMN = ['Topic', (row) => row.topic];
const LAG_COLUMN = ['Lag', (row) => formatCount(row.lag), 'number'];
const TOTALS_COLUMNS = [
  ['Members', (row) => formatCount(row.member_count), 'number'],
  ['Blocked keys', (row) => createErrorCount(row.blocked_key_count), 'number'],
  LAG_COLUMN,
];

function renderState(group) {
  if (group.blocked_key_count > 0) {
    return createBadge('error', 'handler failing');
  }
  return group.member_count > 0 ? createBadge('success', 'running') : createBadge('warning', 'no members');
}

export const consumersPage = {
  title: 'Consumers',
  refreshMs: 5000,
  async loadContent(parameters, missingGroupIds) {
    const rows = await fetchQuery('consumer-groups', {}, missingGroupIds);
    return createCard('Consumer groups, by blocked keys and lag', createTable({ rows }, 'No consumer group has a subscription.', [
      ['Group', ({ name }) => createLink('consumers/group', { name }, name)],
      ['State', renderState],
      ...TOTALS_COLUMNS,
    ]));
  },
};

export const consumerGroupPage = {
  title: 'Consumer group',
  refreshMs: 10_000,
  async loadContent(parameters, missingGroupIds) {
    const { totals, ...group } = await fetchQuery('consumer-group', parameters, missingGroupIds);
    return [
      createStatistics(
        ['Name', totals.name],
        ['Lag in messages', formatCount(totals.lag)],
        ['Blocked keys', formatCount(totals.blocked_key_count), totals.blocked_key_count > 0 && 'error'],
      ),
      createCard('Blocked keys, oldest first', createTable(group.blocked_keys, 'No handler is failing.', [
        ['Key', (blocked) => createKeyLink(blocked.key)],
        TOPIC_COLUMN,
        ['Message', (blocked) => createCode(blocked.message_id)],
        ['Error', ({ failure }) => failure.error],
        ['Attempts', ({ failure }) => formatCount(failure.attempt_count), 'number'],
        ['Blocked for', ({ failure }) => formatDuration(Math.max(0, getClusterTimeMs() - failure.first_failure_ms)), 'number'],
      ])),
      createCard('Members', createTable(group.members, 'No member is running.', [
        ['Member', (member) => createCode(member.member_id)],
        ['Address', (member) => createCode(member.address)],
        ['Queues', (member) => formatCount(member.queue_count), 'number'],
        LAG_COLUMN,
      ])),
      createColumns(
        createCard('Topics by lag', createTable(group.subscriptions, 'No subscriptions.', [TOPIC_COLUMN, ...TOTALS_COLUMNS])),
        createCard('Queues by lag', createTable(group.queues, 'No queues.', [
          TOPIC_COLUMN,
          ['Queue', (queue) => queue.queue],
          ['Owner', (queue) => (queue.owner ? createCode(queue.owner) : MISSING)],
          ['Committed offset', (queue) => formatCount(queue.committed_offset), 'number'],
          LAG_COLUMN,
        ])),
      ),
    ];
  },
};
