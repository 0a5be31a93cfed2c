import { fetchQuery } from '../api.js';
import { createCard, createStatistics, createTable } from '../components.js';
import { MISSING, formatCount, formatDuration, formatSize } from '../format.js';

const formatName = (constant) => constant.toLowerCase().replaceAll('_', ' ');
const formatGroupIds = (groupIds) => groupIds.map((groupId) => `group ${groupId}`).join(', ') || 'none';

export const movesPage = {
  title: 'Moves',
  refreshMs: 2000,
  async loadContent() {
    const growth = await fetchQuery('moves');
    return [
      createStatistics(
        ['Moves', formatCount(growth.moves.length)],
        ['Groups that give away shards', formatGroupIds(growth.moving_group_ids)],
        ['Groups being removed', formatGroupIds(growth.draining_group_ids)],
      ),
      createCard('Shards', createTable({ rows: growth.moves }, 'No shard is moving.', [
        ['Shard', (move) => move.shard_id],
        ['Topic', (move) => move.topic || 'all co-located'],
        ['From group', (move) => move.source_group_id],
        ['To group', (move) => move.target_group_id],
        ['State', (move) => formatName(move.state)],
        ['Copied', (move) => formatSize(move.copied_bytes), 'number'],
        ['Remaining', (move) => formatSize(move.remaining_bytes), 'number'],
        ['Time left', (move) => (move.remaining_ms < 0 ? MISSING : formatDuration(move.remaining_ms)), 'number'],
      ])),
      createCard('Waits', createTable({ rows: growth.waits }, 'Nothing is waited for.', [
        ['Group', (wait) => wait.group_id],
        ['Cause', (wait) => formatName(wait.cause)],
        ['Topic', (wait) => wait.topic || MISSING],
        ['Description', (wait) => wait.description],
      ])),
    ];
  },
};
