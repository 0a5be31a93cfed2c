import { fetchQuery } from '../api.js';
import {
  createBadge, createCard, createCode, createColumns, createErrorCount, createKeyLink, createLink, createStatistics,
  createTable,
} from '../components.js';
import { MISSING, formatAbsence, formatCount, formatDuration, formatSum, getSumPrefix } from '../format.js';
import { getClusterTimeMs } from '../monitor.js';

const TOPIC_COLUMN = ['Topic', (row) => row.topic];
const createSumColumn = (heading, field, missingGroupIds) => [heading, (row) => formatSum(row[field], missingGroupIds), 'number'];
const createTotalsColumns = (missingGroupIds) => [
  createSumColumn('Members', 'member_count', missingGroupIds),
  ['Blocked keys', (row) => [getSumPrefix(missingGroupIds), createErrorCount(row.blocked_key_count)], 'number'],
  createSumColumn('Lag', 'lag', missingGroupIds),
];

function renderState(group, missingGroupIds) {
  if (group.blocked_key_count > 0) {
    return createBadge('error', 'handler failing');
  }
  return group.member_count > 0
    ? createBadge('success', 'running')
    : createBadge('warning', missingGroupIds.size > 0 ? 'no members found' : 'no members');
}

export const consumersPage = {
  title: 'Consumers',
  refreshMs: 5000,
  async loadContent(parameters, missingGroupIds) {
    const rows = await fetchQuery('consumer-groups', {}, missingGroupIds);
    return createCard('Consumer groups, by blocked keys and lag', createTable({ rows }, formatAbsence('No consumer group has a subscription', missingGroupIds), [
      ['Group', ({ name }) => createLink('consumers/group', { name }, name)],
      ['State', (group) => renderState(group, missingGroupIds)],
      ...createTotalsColumns(missingGroupIds),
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
        ['Lag in messages', formatSum(totals.lag, missingGroupIds)],
        ['Blocked keys', formatSum(totals.blocked_key_count, missingGroupIds), totals.blocked_key_count > 0 && 'error'],
      ),
      createCard('Blocked keys, oldest first', createTable(group.blocked_keys, formatAbsence('No handler is failing', missingGroupIds), [
        ['Key', (blocked) => createKeyLink(blocked.key)],
        TOPIC_COLUMN,
        ['Message', (blocked) => createCode(blocked.message_id)],
        ['Error', ({ failure }) => failure.error],
        ['Attempts', ({ failure }) => formatCount(failure.attempt_count), 'number'],
        ['Blocked for', ({ failure }) => formatDuration(Math.max(0, getClusterTimeMs() - failure.first_failure_ms)), 'number'],
      ])),
      createCard('Members', createTable(group.members, formatAbsence('No member is running', missingGroupIds), [
        ['Member', (member) => createCode(member.member_id)],
        ['Address', (member) => createCode(member.address)],
        createSumColumn('Queues', 'queue_count', missingGroupIds),
        createSumColumn('Lag', 'lag', missingGroupIds),
      ])),
      createColumns(
        createCard('Topics by lag', createTable(group.subscriptions, 'No subscriptions.', [TOPIC_COLUMN, ...createTotalsColumns(missingGroupIds)])),
        createCard('Queues by lag', createTable(group.queues, 'No queues.', [
          TOPIC_COLUMN,
          ['Queue', (queue) => queue.queue],
          ['Owner', (queue) => (queue.owner ? createCode(queue.owner) : MISSING)],
          ['Committed offset', (queue) => formatCount(queue.committed_offset), 'number'],
          ['Lag', (queue) => formatCount(queue.lag), 'number'],
        ])),
      ),
    ];
  },
};
