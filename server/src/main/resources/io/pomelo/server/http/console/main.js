// Routes `#page?parameters` to a page: { title, createControls?, loadContent, refreshMs? }.
import { waitForRefresh } from './api.js';
import { createBadge, createElement, createNotice, formatLocation, setChildren } from './components.js';
import { startMonitor } from './monitor.js';
import { consumerGroupPage, consumersPage } from './pages/consumers.js';
import { overviewPage } from './pages/overview.js';
import { timelinePage } from './pages/timeline.js';
import { timersPage } from './pages/timers.js';
import { topicsPage } from './pages/topics.js';
import { transactionsPage } from './pages/transactions.js';

const PAGES = new Map([
  ['overview', overviewPage],
  ['topics', topicsPage],
  ['consumers', consumersPage],
  ['consumers/group', consumerGroupPage],
  ['transactions', transactionsPage],
  ['timers', timersPage],
  ['timeline', timelinePage],
]);

// A slow query repeats less often, so that it runs for at most this share of the time.
const MAX_QUERY_TIME_SHARE = 0.05;

function createForm(pageName, controls, parameters) {
  const form = createElement('form', {}, controls);
  for (const field of form.querySelectorAll('[name]')) {
    field.value = parameters[field.name] ?? field.value;
  }
  form.onsubmit = (event) => {
    event.preventDefault();
    history.pushState(null, '', formatLocation(pageName, new FormData(form)));
    showPage();
  };
  return form;
}

/** Loads the page into `content`, and returns the delay until the next refresh. */
async function refreshContent(content, page, parameters) {
  const startMs = performance.now();
  try {
    setChildren(content, await page.loadContent(parameters));
    return Math.max(page.refreshMs, (performance.now() - startMs) / MAX_QUERY_TIME_SHARE);
  } catch (error) {
    setChildren(content, createNotice('error', `Cannot load this page: ${error.message}`));
    return page.refreshMs;
  } finally {
    content.ariaBusy = 'false';
  }
}

const hasSelectedText = (content) => !getSelection().isCollapsed && content.contains(getSelection().anchorNode);

// Redraws the current page after a poll, if the page shows only the monitor's data.
let redrawPage = () => {};

async function showPage() {
  const [, requestedName, query] = location.hash.match(/^#?([^?]*)(.*)/);
  const pageName = PAGES.has(requestedName) ? requestedName : 'overview';
  const page = PAGES.get(pageName);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  const content = createElement('div', { className: 'content', ariaBusy: 'true' });

  document.title = `${page.title} · Pomelo`;
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = `#${pageName}`.startsWith(link.hash) ? 'page' : null;
  }
  setChildren(document.querySelector('main'),
    createElement('div', { className: 'toolbar' },
      createElement('h1', {}, page.title),
      page.createControls && createForm(pageName, page.createControls(), parameters)),
    content);

  // Replacing the content would clear a selection that the operator is about to copy.
  const refreshPage = () => (hasSelectedText(content) ? page.refreshMs : refreshContent(content, page, parameters));
  redrawPage = page === overviewPage ? refreshPage : () => {};
  let delayMs = await refreshPage();
  while (page.refreshMs) {
    await waitForRefresh(delayMs);
    if (!content.isConnected) {
      return;
    }
    delayMs = await refreshPage();
  }
}

function showStatus(overview) {
  const status = document.getElementById('status');
  if (overview) {
    setChildren(status, `Cluster ${overview.cluster_id.slice(0, 8)}, node ${overview.node_id}`,
      overview.health.healthy ? createBadge('success', 'Healthy') : createBadge('error', 'Unhealthy'));
  } else {
    setChildren(status, createBadge('error', 'Disconnected'));
  }
}

startMonitor((overview) => {
  showStatus(overview);
  redrawPage();
});
addEventListener('hashchange', showPage);
showPage();
