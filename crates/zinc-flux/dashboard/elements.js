// Builds and updates elements. Text from the cluster is only ever inserted as text nodes.

/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id
 * @param {new () => T} [type]
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof (type ?? HTMLElement))) throw new Error(`element #${id} is missing`);
  return /** @type {T} */ (element);
}

/**
 * @param {string} tagName
 * @param {(string | Node)[]} children
 */
export function createElement(tagName, children, className = "") {
  const element = Object.assign(document.createElement(tagName), { className });
  element.append(...children);
  return element;
}

/**
 * Replaces only what differs, which preserves focus, clicks and the text selection elsewhere.
 * @param {string} id
 * @param {HTMLElement[]} children
 */
export function updateChildren(id, children) {
  mergeChildren(getElement(id), children);
}

/**
 * @param {Node} parent
 * @param {Node[]} children
 */
function mergeChildren(parent, children) {
  const previousChildren = [...parent.childNodes];
  for (const [index, child] of children.entries()) {
    const previous = previousChildren[index];
    if (!previous) parent.appendChild(child);
    else if (previous.cloneNode().isEqualNode(child.cloneNode()))
      mergeChildren(previous, [...child.childNodes]);
    else previous.replaceWith(child);
  }
  for (const child of previousChildren.slice(children.length)) child.remove();
}

/**
 * @param {string} color
 * @param {string} label
 */
export function createSwatch(color, label) {
  const swatch = createElement("span", [], "swatch");
  swatch.style.background = color;
  return createElement("span", [swatch, label]);
}

/**
 * @param {string} id
 * @param {string[]} headings
 * @param {(string | Node)[][]} rows
 */
export function renderTable(id, headings, rows) {
  const elements = [headings, ...rows].map((row, index) => {
    const cells = row.map((content) => createElement(index === 0 ? "th" : "td", [content]));
    return createElement("tr", cells);
  });
  updateChildren(id, elements);
}

/**
 * Returns a button that selects `region` on the map.
 * @param {number} region
 */
export function createRegionButton(region, label = `${region}`) {
  const button = createElement("button", [label], "region");
  button.dataset.region = `${region}`;
  return button;
}
