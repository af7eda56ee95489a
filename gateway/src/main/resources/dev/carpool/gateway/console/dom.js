// Element construction. A string child always becomes a text node, so no value is ever parsed as markup.

/**
 * @typedef {Node | string | number | null} Child
 * @typedef {Child | Child[]} Content
 * @typedef {Record<string, string | number | ((event: Event) => unknown)>} Attributes
 */

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/** @type {(element: Element, attributes: Attributes, children: Content[]) => Element} */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

/**
 * An attribute whose value is a function is a listener for the event of that name. Null children are omitted.
 * The browser does not remember a field's text, which it would otherwise restore for the tab's next user.
 * @type {(tag: string, attributes?: Attributes, ...children: Content[]) => HTMLElement}
 */
export function createElement(tag, attributes = {}, ...children) {
  const defaults = tag === "input" || tag === "textarea" ? { autocomplete: "off" } : {};
  return fillElement(document.createElement(tag), { ...defaults, ...attributes }, children);
}

/** @type {(tag: string, attributes?: Attributes, ...children: Content[]) => SVGElement} */
export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/**
 * Gives parent the new children, but keeps every node that is unchanged, and with it the user's selection and focus.
 * A kept node also keeps its listeners, so they must not depend on data that the node does not show.
 * @type {(parent: Node, children: Node[]) => void}
 */
export function updateChildren(parent, children) {
  const oldChildren = [...parent.childNodes];
  oldChildren.slice(children.length).forEach((child) => child.remove());
  children.forEach((child, index) => {
    const old = oldChildren[index];
    if (!old) {
      parent.appendChild(child);
    } else if (old.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(old, [...child.childNodes]);
    } else {
      old.replaceWith(child);
    }
  });
}

/** @type {(label: string, onClick: () => unknown) => HTMLButtonElement} */
export function createButton(label, onClick) {
  return createElement("button", { type: "button", click: onClick }, label);
}

/** @type {(...children: Content[]) => HTMLElement} */
export function createNote(...children) {
  return createElement("p", { class: "note" }, ...children);
}

/** @type {(...children: Content[]) => HTMLElement} */
export function createAlert(...children) {
  return createElement("div", { class: "alert", role: "alert" }, ...children);
}

/** @type {(error: Error & {details?: string}, prefix?: string) => HTMLElement} */
export function createErrorAlert(error, prefix = "") {
  return createAlert(
    prefix + error.message,
    createElement("details", {}, createElement("summary", {}, "Details"), error.details ?? error.stack),
  );
}

/** @type {(isHealthy: boolean, text: string) => HTMLElement} */
export function createBadge(isHealthy, text) {
  return createElement("span", { class: isHealthy ? "badge" : "badge failed" }, text);
}

/**
 * Shows labelled values side by side.
 * @type {(pairs: [string, Content][]) => HTMLElement}
 */
export function createFigures(pairs) {
  return createElement(
    "dl",
    { class: "figures" },
    pairs.map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}
