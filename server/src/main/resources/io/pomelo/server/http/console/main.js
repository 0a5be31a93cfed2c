// Routes `#page?parameters` to a page: { title, createControls?, loadContent, refreshMs? }.
import { waitForRefresh } from './api.js';
import { createBadge, createElement, formatLocation, setChildren } from './components.js';
import { listRegions, startMonitor } from './monitor.js';
import { consumerGroupPage, consumersPage } from './pages/consumers.js';
import { movesPage } from './pages/moves.js';
import { overviewPage } from './pages/overview.js';
import { timelinePage } from './pages/timeline.js';
import { timersPage } from './pages/timers.js';
import { topicPage, topicsPage } from './pages/topics.js';
import { transactionsPage } from './pages/transactions.js';
import { PageView } from './view.js';

const PAGES = new Map([
  ['overview', overviewPage],
  ['topics', topicsPage],
  ['topics/topic', topicPage],
  ['consumers', consumersPage],
  ['consumers/group', consumerGroupPage],
  ['transactions', transactionsPage],
  ['timers', timersPage],
  ['moves', movesPage],
  ['timeline', timelinePage],
]);

const AGE_INTERVAL_MS = 1000;

function createForm(pageName, controls, parameters) {
  const form = createElement('form', {}, controls);
  for (const field of form.querySelectorAll('[name]')) {
    field.value = parameters[field.name] ?? field.value;
  }
  const initialValues = new FormData(form);
  form.onsubmit = (event) => {
    event.preventDefault();
    // A field drops line breaks, so one that was not edited keeps its parameter.
    const values = Array.from(new FormData(form),
      ([name, value]) => [name, value === initialValues.get(name) ? parameters[name] ?? value : value]);
    history.pushState(null, '', formatLocation(pageName, values));
    showPage();
  };
  return form;
}

let currentView;
// Redraws the current page after a poll, if the page shows only the monitor's data.
let redrawPage = () => {};

async function showPage() {
  const [, requestedName, query] = location.hash.match(/^#?([^?]*)(.*)/);
  const pageName = PAGES.has(requestedName) ? requestedName : 'overview';
  const page = PAGES.get(pageName);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  const view = new PageView(page, parameters);
  currentView = view;

  document.title = `${page.title} · Pomelo`;
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = `#${pageName}`.startsWith(link.hash) ? 'page' : null;
  }
  setChildren(document.querySelector('main'),
    createElement('div', { className: 'toolbar' },
      createElement('h1', {}, page.title),
      view.ageIndicator,
      page.createControls && createForm(pageName, page.createControls(), parameters)),
    view.content);

  redrawPage = page === overviewPage ? () => view.refreshContent() : () => {};
  let delayMs = await view.refreshContent();
  while (page.refreshMs && page !== overviewPage) {
    await waitForRefresh(delayMs);
    if (view !== currentView) {
      return;
    }
    delayMs = await view.refreshContent();
  }
}

function showStatus(overview) {
  const status = document.getElementById('status');
  if (overview) {
    const role = listRegions(overview).find((region) => region.isOwn)?.role;
    setChildren(status, `Cluster ${overview.cluster_id.slice(0, 8)}, node ${overview.node_id}${role ? ` of the ${role} region` : ''}`,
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
setInterval(() => currentView.showAge(), AGE_INTERVAL_MS);
