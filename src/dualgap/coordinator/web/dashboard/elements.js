// DOM construction. A string child always becomes a text node, so users' text stays text.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

/** Change the children of an element in place, which preserves clicks, focus and selection. */
export function updateChildren(id, children) {
  patchChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);
}

/** A node is matched by its attribute data-key, or else by its index among its siblings. */
function mapNodesByKey(nodes) {
  return new Map(nodes.map((node, index) => [`${node.nodeName} ${node.dataset?.key ?? index}`, node]));
}

function patchChildren(parent, children) {
  const previousNodes = mapNodesByKey([...parent.childNodes]);
  const nodes = mapNodesByKey(children);
  for (const [key, node] of previousNodes) if (!nodes.has(key)) node.remove();
  let nextSibling = parent.firstChild;
  for (const [key, node] of nodes) {
    const previous = previousNodes.get(key);
    if (previous && !previous.isEqualNode(node)) patchNode(previous, node);
    if (previous === nextSibling) nextSibling = nextSibling.nextSibling;
    else parent.insertBefore(previous ?? node, nextSibling);
  }
}

function patchNode(target, source) {
  if (target instanceof Text) {
    target.data = source.data;
    return;
  }
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  patchChildren(target, [...source.childNodes]);
}

export function createLegendItem(className, label) {
  return createElement("li", {}, createElement("span", { class: `cell ${className}` }), label);
}
