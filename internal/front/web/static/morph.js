/**
 * Says which old node a fresh one continues. A row is known by its data-key and
 * a link by its address, so the focus never comes to rest on another's button.
 * @param {Node} node
 * @returns {string}
 */
function key(node) {
  if (node instanceof Element) {
    const names = ["id", "data-key", "href"].map((name) => node.getAttribute(name));
    return `${node.nodeName} ${names}`;
  }
  // Text goes with what follows it, so that a new row does not make the others move.
  return `text ${node.nextSibling instanceof Element ? key(node.nextSibling) : ""}`;
}

/**
 * Makes old look like fresh, touching only what differs. That keeps the focus,
 * the selection, what has been typed and the place on the page. An output
 * element belongs to the script, and is left alone.
 * @param {Node} old
 * @param {Node} fresh
 */
export function morph(old, fresh) {
  if (old.isEqualNode(fresh) || old instanceof HTMLOutputElement) return;
  if (!(old instanceof Element && fresh instanceof Element)) {
    old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames())
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes)
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);

  const spare = Map.groupBy(old.childNodes, key);
  const pairs = [...fresh.childNodes].map((node) => ({
    node,
    match: spare.get(key(node))?.shift(),
  }));
  for (const gone of [...spare.values()].flat()) gone.remove();
  let next = old.firstChild;
  for (const { node, match } of pairs) {
    if (match) morph(match, node);
    if (match === next) next = match.nextSibling;
    else old.insertBefore(match ?? node, next);
  }
}
