import { MISSING, formatCount } from './format.js';

const isPresent = (child) => child !== null && child !== undefined && child !== false;

// These have no glyph, or change the direction of the text. Tabs and line feeds take their own space.
const INVISIBLE_CHARACTER = /([^\P{Cc}\t\n]|[\p{Bidi_Control}\p{Zl}\p{Zp}\u00ad\u200b\u2060\ufeff])/u;

/** Replaces each invisible character by an element with its code point. */
function markInvisibleCharacters(text) {
  return text.split(INVISIBLE_CHARACTER).map((part, index) => (index % 2 === 0
    ? part
    : createElement('span', { className: 'code-point' }, `U+${part.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}`)));
}

/** Replaces the children. Strings become text nodes: no data is ever parsed as markup. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isPresent)
    .flatMap((child) => (typeof child === 'string' ? markInvisibleCharacters(child) : child)));
  return element;
}

export function createElement(tag, properties, ...children) {
  return setChildren(Object.assign(document.createElement(tag), properties), children);
}

export const createCode = (text) => createElement('code', {}, text);
export const createNote = (...children) => createElement('p', { className: 'muted' }, children);
export const createBadge = (tone, text) => createElement('span', { className: `badge ${tone}` }, text);
export const createNotice = (tone, ...children) => createElement('div', { className: `notice ${tone}` }, children);
export const createColumns = (...cards) => createElement('div', { className: 'columns' }, cards);

export const createCredentialsNote = () =>
  location.protocol === 'https:' && createNote('Set ', createCode('POMELO_CREDENTIALS'), ' to your credentials file first.');

export function createCard(title, ...children) {
  return createElement('section', { className: 'card' }, createElement('h2', {}, title), children);
}

export const formatLocation = (page, parameters) => `#${page}?${new URLSearchParams(parameters)}`;

export function createLink(page, parameters, text) {
  return createElement('a', { href: formatLocation(page, parameters) }, text);
}

export const createKeyLink = (key) => (key ? Object.assign(createLink('timeline', { key }, key), { className: 'key' }) : MISSING);

/** Highlights a count that is 0 in normal operation. */
export const createErrorCount = (count) => (count > 0 ? createBadge('error', formatCount(count)) : '0');

/** Each statistic is `[label, value, tone]`; the tone is optional. */
export function createStatistics(...statistics) {
  return createElement('dl', { className: 'statistics' },
    statistics.map(([label, value, tone]) => createElement('div', { className: `card ${tone || ''}` },
      createElement('dt', {}, label),
      createElement('dd', {}, value))));
}

/** Each column is `[heading, renderCell, className]`; the class name is optional. */
export function createTable({ rows, truncated = false }, emptyText, columns) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const headings = columns.map(([heading, , className = '']) => createElement('th', { className }, heading));
  const renderRow = (row) => createElement('tr', {},
    columns.map(([heading, renderCell, className = '']) => {
      const cell = createElement('td', { className }, renderCell(row));
      // A narrow screen shows the heading beside each value.
      cell.dataset.heading = heading;
      return cell;
    }));
  return [
    createElement('table', {},
      createElement('thead', {}, createElement('tr', {}, headings)),
      createElement('tbody', {}, rows.map(renderRow))),
    truncated && createNote(`Only the first ${formatCount(rows.length)} rows are shown.`),
  ];
}

export function createInput(label, name, properties = {}) {
  return createElement('label', {}, label, createElement('input', { name, spellcheck: false, ...properties }));
}

/** Each option is `[value, text]`. The first is the default, and a change submits the form. */
export function createSelect(label, name, options) {
  return createElement('label', {}, label,
    createElement('select', { name, onchange: (event) => event.target.form.requestSubmit() },
      options.map(([value, text]) => createElement('option', { value }, text))));
}
