// Builds and updates elements. Strings only ever become text nodes, so nothing is read as markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') {
      element[name] = value;
    } else if (value !== false && value != null) {
      element.setAttribute(name, value === true ? '' : value);
    }
  }
  element.append(...present(children));
  return element;
}

const present = (children) =>
  children.flat(Infinity).filter((child) => child != null && child !== false && child !== '');

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** Changes only what differs, so that a refresh keeps the focus, the selection and the scroll. */
export function show(parent, ...children) {
  patchChildren(parent, html('div', {}, children));
}

function patchChildren(old, wanted) {
  const next = [...wanted.childNodes];
  [...old.childNodes].slice(next.length).forEach((extra) => extra.remove());
  next.forEach((child, place) => {
    const current = old.childNodes[place];
    if (current) {
      patch(current, child);
    } else {
      old.append(child);
    }
  });
}

function patch(old, wanted) {
  // A row that now stands for another object is replaced, so a click under way cannot land on it.
  if (old.nodeName !== wanted.nodeName || old.dataset?.key !== wanted.dataset?.key) {
    old.replaceWith(wanted);
  } else if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== wanted.data) old.data = wanted.data;
  } else {
    for (const name of old.getAttributeNames()) {
      if (!wanted.hasAttribute(name)) old.removeAttribute(name);
    }
    for (const { name, value } of wanted.attributes) {
      if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    }
    old.onclick = wanted.onclick;
    patchChildren(old, wanted);
  }
}
