// Every text reaches the page through these, as a text node and never as markup.

export const byId = (id) => document.getElementById(id);

export function setText(id, text) {
  const node = byId(id);
  // Rewriting an unchanged text would drop a selection and wake screen readers.
  if (node.textContent !== text) node.textContent = text;
}

export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

/** Replaces a parent's children from index `keep` on, leaving equal ones in place. */
export function setChildren(parent, children, keep = 0) {
  const old = [...parent.children].slice(keep);
  children.forEach((child, i) => {
    if (!old[i]) parent.append(child);
    else if (!old[i].isEqualNode(child)) old[i].replaceWith(child);
  });
  for (const extra of old.slice(children.length)) extra.remove();
}
