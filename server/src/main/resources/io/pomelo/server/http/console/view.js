// The content of one page, and the indicator of its age.
import { createBadge, createElement, createNotice, setChildren } from './components.js';
import { formatDuration, formatTimeOfDay } from './format.js';
import { getClusterTimeMs } from './monitor.js';

// A slow query repeats less often, so that it runs for at most this share of the time.
const MAX_QUERY_TIME_SHARE = 0.05;
// Content is stale once its refresh is overdue by this much.
const MAX_REFRESH_DELAY_MS = 5000;

/** Replaces the children, and keeps the scroll offsets and the focus. Links are matched by URL, and cards by index. */
function replaceContent(content, ...children) {
  const focused = document.activeElement;
  const listFocusCandidates = () => Array.from(content.querySelectorAll('a, .card')).filter(({ href }) => href === focused.href);
  const focusIndex = listFocusCandidates().indexOf(focused);
  const cardOffsets = Array.from(content.querySelectorAll('.card'), (card) => card.scrollLeft);
  const [pageLeft, pageTop] = [scrollX, scrollY];

  setChildren(content, children);

  content.querySelectorAll('.card').forEach((card, index) => card.scrollTo(cardOffsets[index] ?? 0, 0));
  listFocusCandidates()[focusIndex]?.focus({ preventScroll: true });
  scrollTo(pageLeft, pageTop);
}

function renderMissingGroups(groupIds) {
  const names = [...groupIds].sort((first, second) => first - second).map((groupId) => `group ${groupId}`).join(', ');
  return groupIds.size > 0 && createNotice('warning',
    `Incomplete: no leader is reachable in ${names}. Lists and counts cover only the other broker groups.`);
}

export class PageView {
  content = createElement('div', { className: 'content', ariaBusy: 'true' });
  ageIndicator = createElement('div', { id: 'age', className: 'inline muted' });
  #page;
  #parameters;
  #loadedNodes = [];
  #loadTimeMs;
  #hasFailed = false;

  constructor(page, parameters) {
    this.#page = page;
    this.#parameters = parameters;
  }

  /** Loads the content unless it is paused, and returns the delay until the next refresh. A failure keeps the old content. */
  async refreshContent() {
    const startMs = performance.now();
    try {
      if (this.#isPaused()) {
        return this.#page.refreshMs;
      }
      const missingGroupIds = new Set();
      const nodes = await this.#page.loadContent(this.#parameters, missingGroupIds);
      if (!this.#isPaused()) {
        this.#loadedNodes = [renderMissingGroups(missingGroupIds), nodes];
        this.#loadTimeMs = Date.now();
        this.#hasFailed = false;
        replaceContent(this.content, this.#loadedNodes);
      }
      // Waiting for a missing group puts no load on the cluster.
      const queryTimeMs = missingGroupIds.size > 0 ? 0 : performance.now() - startMs;
      return Math.max(this.#page.refreshMs, queryTimeMs / MAX_QUERY_TIME_SHARE);
    } catch (error) {
      this.#hasFailed = true;
      replaceContent(this.content, createNotice('error', `Cannot load this page: ${error.message}`), this.#loadedNodes);
      return this.#page.refreshMs;
    } finally {
      this.content.ariaBusy = 'false';
      this.showAge();
    }
  }

  showAge() {
    if (this.#loadTimeMs === undefined) {
      return;
    }
    const { refreshMs } = this.#page;
    const ageMs = Date.now() - this.#loadTimeMs;
    const isStale = this.#hasFailed || ageMs > refreshMs + MAX_REFRESH_DELAY_MS;
    setChildren(this.ageIndicator,
      `As of ${formatTimeOfDay(getClusterTimeMs() - ageMs)} UTC`,
      !refreshMs && ', not refreshed',
      Boolean(refreshMs) && this.#isPaused() && createBadge('info', 'Paused while text is selected'),
      isStale && createBadge('warning', `Stale for ${formatDuration(1000 * Math.ceil(ageMs / 1000))}`));
  }

  /** Replacing the content would clear a selection that the operator is about to copy. */
  #isPaused() {
    return !getSelection().isCollapsed && this.content.contains(getSelection().anchorNode);
  }
}
