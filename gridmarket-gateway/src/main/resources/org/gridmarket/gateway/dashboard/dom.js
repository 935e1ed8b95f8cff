// Builds and updates the DOM. Strings always become text nodes, so no id or message is ever parsed as markup.

/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @param {string} tagName
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createElement(tagName, attributes, ...children) {
  return populateElement(document.createElement(tagName), attributes, children);
}

/**
 * @param {string} tagName
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createSvgElement(tagName, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tagName), attributes, children);
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Makes the children of `parent` equal to `children`. It reuses nodes, so that focus, selection and a click in
 * progress survive a refresh. An element is not reused for another `data-key`. Event listeners are not copied.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, children) {
  const nodes = convertToNodes(children);
  const oldNodes = [...parent.childNodes];
  nodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) {
      parent.append(node);
    } else if (oldNode instanceof Element && node instanceof Element && isReusable(oldNode, node)) {
      updateElement(oldNode, node);
    } else if (!oldNode.isEqualNode(node)) {
      oldNode.replaceWith(node);
    }
  });
  for (const oldNode of oldNodes.slice(nodes.length)) {
    oldNode.remove();
  }
}

/**
 * @param {Element} target
 * @param {Element} source
 */
function isReusable(target, source) {
  return target.tagName === source.tagName && target.getAttribute("data-key") === source.getAttribute("data-key");
}

/**
 * @param {Element} target
 * @param {Element} source
 */
function updateElement(target, source) {
  if (target.isEqualNode(source)) {
    return;
  }
  for (const name of target.getAttributeNames().filter((name) => !source.hasAttribute(name))) {
    target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    target.setAttribute(name, value);
  }
  updateChildren(target, [...source.childNodes]);
}

/**
 * @param {Element} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined) {
      element.setAttribute(name, String(value));
    }
  }
  element.append(...convertToNodes(children));
  return element;
}

/** @param {Child[]} children */
function convertToNodes(children) {
  return children.flatMap((child) => (child ? [typeof child === "string" ? new Text(child) : child] : []));
}
