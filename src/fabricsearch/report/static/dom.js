"use strict";

const byId = (id) => document.getElementById(id);

/** A new element. Strings among the children become text, never markup. */
function element(tag, properties = {}, ...children) {
  const { dataset = {}, ...rest } = properties;
  const node = Object.assign(document.createElement(tag), rest);
  Object.assign(node.dataset, dataset);
  node.append(...children);
  return node;
}

/** The nodes of some HTML from our own templates. */
const parsed = (html) => element("template", { innerHTML: html }).content;

/** Show HTML from our own templates in a place. */
function fill(place, html) {
  if (place.filledWith !== html) redraw(place, ...parsed(html).childNodes);
  place.filledWith = html;
}

/**
 * Make a place show these nodes, by changing only what differs. What stays keeps its typing, focus,
 * selection and scrolling. A focused button that must go passes the focus to one that does the same.
 */
function redraw(place, ...nodes) {
  const task = (button) => JSON.stringify([button.closest("[id]").id, button.dataset]);
  const focused = place.querySelector("button:focus");
  const wanted = focused && task(focused);
  patchChildren(place, nodes);
  if (!focused || focused === document.activeElement) return;
  const buttons = [...place.querySelectorAll("button")];
  buttons.find((button) => task(button) === wanted)?.focus({ preventScroll: true });
}

/** A node is only reused for one of the same identity, so a button never comes to do another thing. */
const identity = (node) =>
  JSON.stringify([node.nodeName, node.id, node.getAttribute?.("name"), node.dataset, isFor(node)]);
/** A section that has a form or a fold is known by that, as others may come and go above it. */
const isFor = (node) => node.matches?.("section") && node.querySelector("form, details")?.className;
/** An element with `data-kept` is a script's own, with all that is in it. */
const isKept = (node) => node.hasAttribute?.("data-kept");

function patchChildren(parent, nodes) {
  const spare = new Map();
  for (const old of [...parent.childNodes].reverse()) {
    const name = identity(old);
    (spare.get(name) ?? spare.set(name, []).get(name)).push(old);
  }
  const wanted = nodes.map((node) => patched(spare.get(identity(node))?.pop(), node));
  for (const old of [...spare.values()].flat()) if (!isKept(old)) old.remove();
  const staying = new Set(wanted);
  let next = parent.firstChild;
  for (const node of wanted) {
    while (next && !staying.has(next)) next = next.nextSibling;
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/** Whether a fold is open and whether a button is busy are for the user and the scripts to say. */
const LIVE_ATTRIBUTES = ["open", "disabled"];

function patched(old, node) {
  if (!old) return node;
  if (isKept(old) || old.isEqualNode(node)) return old;
  if (!old.attributes) return Object.assign(old, { nodeValue: node.nodeValue });
  for (const name of new Set([...old.getAttributeNames(), ...node.getAttributeNames()])) {
    const value = node.getAttribute(name);
    if (LIVE_ATTRIBUTES.includes(name) || value === old.getAttribute(name)) continue;
    if (value === null) old.removeAttribute(name);
    else old.setAttribute(name, value);
  }
  patchChildren(old, [...node.childNodes]);
  return old;
}

const LONGEST_CLICK_MS = 2000;
/** While a pointer is down, a promise that its click has been handled. */
let clickUnderWay = null;
addEventListener("pointerdown", () => {
  clickUnderWay ??= new Promise((resolve) => {
    for (const end of ["pointerup", "pointercancel"]) {
      addEventListener(end, () => setTimeout(resolve), { once: true });
    }
    setTimeout(resolve, LONGEST_CLICK_MS); // A menu or a dialog can swallow the end.
  }).then(() => (clickUnderWay = null));
});

/** Each sign-in is a sitting of its own. report.html has none, and may be denied the storage. */
let sitting = null;

/** What a reload keeps. It belongs to this entry of the tab's history, and to this sitting. */
const remembered = () => (history.state?.sitting === sitting ? history.state : {});
function remember(values) {
  address({});
  history.replaceState({ ...remembered(), ...values }, "");
}

const addressPath = () => location.hash.split("?")[0];

/** What the page's address says after its `?`. Another sitting's entry of the history says nothing. */
function addressed() {
  const isOurs = !history.state || history.state.sitting === sitting;
  return new URLSearchParams(isOurs ? location.hash.slice(addressPath().length) : "");
}

/** Put values in the address, so that a link or a reload shows the same. An empty one is left out. */
function address(values) {
  const all = Object.entries({ ...Object.fromEntries(addressed()), ...values });
  const query = String(new URLSearchParams(all.filter(([, value]) => value)));
  const hash = (addressPath() || "#") + (query && `?${query}`);
  history.replaceState({ ...remembered(), sitting }, "", hash);
}

/** Call `action(value, target)` on each click within an element that has `data-NAME`. */
function onClick(root, name, action) {
  root.addEventListener("click", (event) => {
    const target = event.target.closest(`[data-${name}]`);
    if (target) action(target.dataset[name], target);
  });
}
