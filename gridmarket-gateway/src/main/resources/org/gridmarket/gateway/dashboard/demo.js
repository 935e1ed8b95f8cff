import { describeError, getJson, postJson } from "./api.js";
import { getElement } from "./dom.js";

/**
 * Shows the demo's triggers to an operator if the demo command, and not a node, served the page.
 * @param {Caller} caller
 */
export async function initializeDemo(caller) {
  /** @type {{demo: boolean}} */
  const { demo } = await getJson("/dashboard/settings.json");
  getElement("demo").hidden = !demo || caller.role !== "operator";
  for (const button of getElement("demo").querySelectorAll("button")) {
    button.addEventListener("click", async () => {
      button.disabled = true;
      getElement("demo-status").textContent = await postJson(`/demo/${button.value}`, {}).then(
        (response) => response.message,
        describeError,
      );
      button.disabled = false;
    });
  }
}
