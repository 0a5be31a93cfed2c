import { fetchQuery } from '../api.js';
import {
  createCard, createCode, createErrorCount, createKeyLink, createSelect, createStatistics, createTable,
} from '../components.js';
import { formatAbsence, formatCount, formatDuration } from '../format.js';
import { formatMaxDuration, formatTotalCount, getClusterTimeMs, getOverview } from '../monitor.js';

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
        ['Transaction', (open) => createCode(open.transaction_id)],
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
