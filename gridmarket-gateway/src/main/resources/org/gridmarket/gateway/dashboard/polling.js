import { describeError, hasStatus } from "./api.js";
import { getElement, updateChildren } from "./dom.js";

const INTERVAL_MILLIS = 1000;

/** @type {Map<string, symbol>} */
const pollsByElementId = new Map();

/**
 * Refreshes an element once a second while the tab is visible, until the next call for the same element. Each element
 * polls independently, so a slow shard delays only the panels that need it. After a failure, the previous content
 * stays, dimmed, under the error.
 * @param {string} elementId
 * @param {() => Promise<Child[]>} loadContent
 */
export async function startPolling(elementId, loadContent) {
  const element = getElement(elementId);
  const poll = Symbol();
  const isCurrent = () => pollsByElementId.get(elementId) === poll;
  pollsByElementId.set(elementId, poll);
  delete element.dataset.error;
  while (isCurrent()) {
    try {
      const content = await loadContent();
      if (isCurrent()) {
        updateChildren(element, content);
        delete element.dataset.error;
      }
    } catch (error) {
      if (hasStatus(error, 401)) {
        dispatchEvent(new Event("unauthenticated"));
      }
      if (isCurrent()) {
        element.dataset.error = `No current data: ${describeError(error)}`;
      }
    }
    await waitForNextPoll();
  }
}

/** A hidden tab gets no animation frames, so it sends no requests. */
export function waitForNextPoll() {
  return new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), INTERVAL_MILLIS));
}
