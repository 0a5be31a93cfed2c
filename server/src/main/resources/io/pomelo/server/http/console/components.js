import { MISSING, formatCount } from './format.js';

const isPresent = (child) => child !== null && child !== undefined && child !== false;

/** Replaces the children. Strings become text nodes: no data is ever parsed as markup. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isPresent));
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

export function createCard(title, ...children) {
  return createElement('section', { className: 'card' }, createElement('h2', {}, title), children);
}

export const formatLocation = (page, parameters) => `#${page}?${new URLSearchParams(parameters)}`;

export function createLink(page, parameters, text) {
  return createElement('a', { href: formatLocation(page, parameters) }, text);
}

export const createKeyLink = (key) => (key ? createLink('timeline', { key }, key) : MISSING);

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
