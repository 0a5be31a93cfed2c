import { fetchQuery } from '../api.js';
import { createCard, createElement, createInput, createKeyLink, createLink, createStatistics, createTable } from '../components.js';
import { formatAbsence, formatCount, formatDuration, formatSize, formatSum } from '../format.js';

function describeRetention({ retention_ms: retentionMs, retention_bytes: retentionBytes }) {
  return formatDuration(retentionMs) + (retentionBytes > 0 ? ` or ${formatSize(retentionBytes)}` : '');
}

export const topicsPage = {
  title: 'Topics',
  refreshMs: 10_000,
  createControls: () => [createInput('Name contains', 'name'), createElement('button', {}, 'Filter')],
  async loadContent(parameters, missingGroupIds) {
    const result = await fetchQuery('topics', parameters, missingGroupIds);
    return [
      createStatistics(['Topics', formatCount(result.topic_count)], ['Queues', formatCount(result.queue_count)]),
      createCard('By name', createTable(result.topics, 'No topics found.', [
        ['Topic', (topic) => createLink('topics/topic', { name: topic.name }, topic.name)],
        ['Broker groups', (topic) => topic.group_ids.join(', ')],
        ['Transaction order', ({ config }) => config.transaction_order],
        ['Transaction timeout', ({ config }) => (config.transaction_timeout_ms ? formatDuration(config.transaction_timeout_ms) : 'never')],
        ['Backlog policy', ({ config }) => config.backlog_policy],
        ['Backlog quota', ({ config }) => (config.backlog_quota_bytes ? formatSize(config.backlog_quota_bytes) : 'automatic'), 'number'],
        ['Retention', ({ config }) => describeRetention(config), 'number'],
        ['Queues', (topic) => formatCount(topic.queue_count), 'number'],
        ['Consumer groups', (topic) => formatSum(topic.subscription_count, missingGroupIds), 'number'],
        ['Highest lag', (topic) => formatSum(topic.max_lag, missingGroupIds), 'number'],
      ])),
    ];
  },
};

const RATE_COLUMNS = [
  ['Messages/s', (row) => row.messages_per_second.toFixed(1), 'number'],
  ['Bytes/s', (row) => formatSize(row.bytes_per_second), 'number'],
];

export const topicPage = {
  title: 'Topic',
  refreshMs: 10_000,
  async loadContent(parameters, missingGroupIds) {
    const topic = await fetchQuery('topic', parameters, missingGroupIds);
    return [
      createStatistics(['Name', parameters.name]),
      createCard('Hottest keys', createTable(topic.hottest_keys, formatAbsence('No recent message has a key', missingGroupIds), [
        ['Key', (row) => createKeyLink(row.key)],
        ['Queue', (row) => String(row.queue), 'number'],
        ...RATE_COLUMNS,
      ])),
      createCard('Queues, busiest first', createTable(topic.queues, 'No rates are available.', [
        ['Queue', (row) => String(row.queue), 'number'],
        ['Broker group', (row) => String(row.group_id), 'number'],
        ...RATE_COLUMNS,
      ])),
    ];
  },
};
