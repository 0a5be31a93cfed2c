import { fetchQuery } from '../api.js';
import {
  createCard, createCode, createElement, createErrorCount, createKeyLink, createSelect, createStatistics, createTable,
} from '../components.js';
import { formatAbsence, formatCommand, formatCount, formatDuration } from '../format.js';
import { formatMaxDuration, formatTotalCount, getClusterTimeMs, getOverview } from '../monitor.js';

// A refresh replaces the elements, so their state is kept here.
const expandedIds = new Set();

function renderTransaction(transactionId, server) {
  const commands = ['commit', 'rollback'].map((decision) => formatCommand(server, `transaction ${decision}`, transactionId));
  return createElement('details', {
    open: expandedIds.has(transactionId),
    ontoggle: ({ target }) => (target.open ? expandedIds.add(transactionId) : expandedIds.delete(transactionId)),
  }, createElement('summary', {}, createCode(transactionId)),
  'Make the same decision as the producer\'s database:', createElement('pre', {}, commands.join('\n')));
}

export const transactionsPage = {
  title: 'Open transactions',
  refreshMs: 5000,
  createControls: () => createSelect('Show', 'show', [['all', 'All'], ['blocking', 'Those that block messages']]),
  async loadContent(parameters, missingGroupIds) {
    const [transactions, overview] = await Promise.all([fetchQuery('transactions', parameters, missingGroupIds), getOverview()]);
    return [
      createStatistics(
        ['Open', formatTotalCount(overview, 'open_transactions')],
        ['Age of the oldest', formatMaxDuration(overview, 'oldest_transaction_age_seconds')],
      ),
      createCard('Oldest first', createTable(transactions, formatAbsence('No open transactions found', missingGroupIds), [
        ['Transaction', (open) => renderTransaction(open.transaction_id, overview.server)],
        ['Producer group', (open) => open.producer_group],
        ['Topic', (open) => open.topic],
        ['Key', (open) => (open.key_unreadable ? '(unreadable)' : createKeyLink(open.key))],
        ['Age', (open) => formatDuration(Math.max(0, getClusterTimeMs() - open.prepared_at_ms)), 'number'],
        ['Messages', (open) => formatCount(open.message_count), 'number'],
        ['Checks', (open) => formatCount(open.check_count), 'number'],
        ['Waiting behind it', (open) => createErrorCount(open.waiting_count), 'number'],
      ])),
    ];
  },
};
