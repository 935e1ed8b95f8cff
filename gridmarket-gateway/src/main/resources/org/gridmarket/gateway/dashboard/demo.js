import { describeError, getJson, postJson } from "./api.js";
import { getElement } from "./dom.js";

/** A message describes a trigger for about as long as its effect on the cluster lasts. */
const STATUS_MILLIS = 20000;

/**
 * Shows the demo's triggers to an operator if the demo command, and not a node, served the page.
 * @param {Caller} caller
 */
export async function initializeDemo(caller) {
  /** @type {{demo: boolean}} */
  const { demo } = await getJson("/dashboard/settings.json");
  getElement("demo").hidden = !demo || caller.role !== "operator";
  let statusTimer = 0;
  for (const button of getElement("demo").querySelectorAll("button")) {
    button.addEventListener("click", async () => {
      button.disabled = true;
      getElement("demo-status").textContent = await postJson(`/demo/${button.value}`, {}).then(
        (response) => response.message,
        describeError,
      );
      clearTimeout(statusTimer);
      statusTimer = setTimeout(() => getElement("demo-status").replaceChildren(), STATUS_MILLIS);
      button.disabled = false;
    });
  }
}
