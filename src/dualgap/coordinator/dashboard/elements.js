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

/** Replace only the children that differ, which preserves focus, selection and tooltips. */
export function updateChildren(id, children) {
  const parent = document.getElementById(id);
  const previousNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = child instanceof Node ? child : document.createTextNode(child);
    if (index >= previousNodes.length) parent.append(node);
    else if (!previousNodes[index].isEqualNode(node)) previousNodes[index].replaceWith(node);
  });
  for (const node of previousNodes.slice(children.length)) node.remove();
}

export function createLegendItem(className, label) {
  return createElement("li", {}, createElement("span", { class: `cell ${className}` }), label);
}
