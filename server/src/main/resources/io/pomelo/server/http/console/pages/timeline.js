import { fetchQuery } from '../api.js';
import {
  createBadge, createCode, createCredentialsNote, createElement, createInput, createLink, createNote, createNotice,
  createSelect,
} from '../components.js';
import { formatCommand, formatCount, formatSize, formatTime } from '../format.js';
import { getOverview } from '../monitor.js';

const STATE_TONES = { half: 'warning', waiting: 'warning', scheduled: 'info', cancelled: 'neutral', visible: 'success' };
const PERIODS = [['', 'Any time'], ['10m', '10 minutes ago'], ['1h', '1 hour ago'], ['1d', '1 day ago']];

const BINARY_CHARACTER = /[^\P{Cc}\t\n\r]/u;

/** Returns the body as text, or in hexadecimal if it is not UTF-8 or has control characters. */
function decodeBody(message) {
  const bytes = Uint8Array.from(atob(message.body), (character) => character.charCodeAt(0));
  const isTruncated = bytes.length < message.body_size;
  const suffix = isTruncated ? ` … (${formatSize(message.body_size)} in all)` : '';
  const hexText = `hex ${Array.from(bytes, (byte) => byte.toString(16).padStart(2, '0')).join(' ')}`;
  try {
    // Stream mode accepts a character that the truncation has split.
    const text = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(bytes, { stream: isTruncated });
    return (BINARY_CHARACTER.test(text) ? hexText : text) + suffix;
  } catch {
    return hexText + suffix;
  }
}

function renderDelivery({ consumer_group: name, acknowledged, failure }) {
  let badge = acknowledged ? createBadge('success', `acknowledged by ${name}`) : createBadge('neutral', `pending for ${name}`);
  if (failure) {
    badge = createBadge('error', `failing in ${name}`);
  }
  return createLink('consumers/group', { name }, badge);
}

function renderRemedy(tone, explanation, ...commands) {
  return createNotice(tone, createElement('p', {}, explanation), createElement('pre', {}, commands.join('\n')),
    createCredentialsNote());
}

function renderCauses({ state, message_id: messageId, transaction_id: transactionId, deliveries }, server) {
  return [
    state === 'half' && renderRemedy('warning',
      'The transaction is open. If its producer will not decide it, make the same decision as the producer\'s database:',
      formatCommand(server, 'transaction commit', transactionId), formatCommand(server, 'transaction rollback', transactionId)),
    state === 'waiting' && transactionId && createNote('Waits behind transaction ', createCode(transactionId)),
    deliveries.map(({ consumer_group: name, failure }) => failure && renderRemedy('error',
      [`Attempt ${failure.attempt_count} in ${name} threw `, createCode(failure.error), '. If it can never succeed:'],
      formatCommand(server, 'dead-letter add', name, messageId))),
  ];
}

function renderMessage(message, server) {
  const tone = message.deliveries.some(({ failure }) => failure) ? 'error' : STATE_TONES[message.state];
  const fields = [...(message.tag ? [['tag', message.tag]] : []), ...Object.entries(message.properties)];
  const offset = message.offset === null ? '' : `, offset ${formatCount(message.offset)}`;
  return createElement('li', { className: tone }, createElement('div', { className: 'card' },
    createElement('div', { className: 'toolbar' },
      createElement('div', { className: 'inline' },
        createElement('strong', {}, message.topic),
        createBadge(STATE_TONES[message.state], message.state),
        message.deliveries.map(renderDelivery)),
      createNote(`Sent ${formatTime(message.created_at_ms)}`,
        message.deliver_at_ms !== 0 && `, due ${formatTime(message.deliver_at_ms)}`, ' UTC')),
    message.body_size > 0 && createElement('pre', {}, decodeBody(message)),
    fields.map(([name, value]) => createCode(`${name}: ${value}`)),
    renderCauses(message, server),
    createNote(createCode(message.message_id), ` · queue ${message.queue}${offset}`)));
}

export const timelinePage = {
  title: 'Order timeline',
  createControls: () => [
    createInput('Key', 'key', { required: true }),
    createInput('Topic', 'topic', { placeholder: 'All topics' }),
    createSelect('Since', 'since', PERIODS),
    createElement('button', {}, 'Search'),
  ],
  async loadContent(parameters, missingGroupIds) {
    if (!parameters.key) {
      return createNote('Enter an order\'s key to see its messages in all topics, and what each one waits for.');
    }
    const { rows, truncated } = await fetchQuery('timeline', parameters, missingGroupIds);
    if (rows.length === 0) {
      return createNote(missingGroupIds.size > 0
        ? 'No message found in the reachable groups.'
        : 'No message found. It was never stored, was rolled back, or has expired.');
    }
    const { server } = await getOverview();
    return [
      createElement('ol', { className: 'timeline' }, rows.map((message) => renderMessage(message, server))),
      truncated && createNote(`Only the first ${rows.length} messages are shown. Select a topic or a later start.`),
    ];
  },
};
