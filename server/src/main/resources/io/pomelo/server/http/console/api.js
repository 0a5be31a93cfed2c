// Longer than the node's own limit on a query, whose error is more specific.
const TIMEOUT_MS = 30_000;

/**
 * Returns the result of a query, or throws an Error with the node's message.
 * Adds the broker groups whose data the result lacks to the set `missingGroupIds`.
 */
export async function fetchQuery(name, parameters = {}, missingGroupIds = new Set()) {
  // The origin omits a user name and password in the page's URL, which fetch would refuse.
  const url = new URL(`api/${name}?${new URLSearchParams(parameters)}`, location.origin + location.pathname);
  let response;
  try {
    response = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  } catch (cause) {
    throw new Error(`${location.host} does not answer. Every other node serves this console too.`, { cause });
  }
  if (!response.ok) {
    throw new Error(await response.text());
  }
  JSON.parse(response.headers.get('pomelo-missing-groups'))?.forEach((groupId) => missingGroupIds.add(groupId));
  return response.json();
}

/** Resolves after `delayMs`, but not while the tab is hidden, so that a hidden console sends no requests. */
export async function waitForRefresh(delayMs) {
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  if (document.hidden) {
    await new Promise((resolve) => document.addEventListener('visibilitychange', resolve, { once: true }));
  }
}
