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

/** Fill a place with HTML from our own templates. Unchanged HTML keeps its selection. */
function fill(place, html) {
  if (place.filledWith !== html) keepingFocus(place, () => (place.innerHTML = html));
  place.filledWith = html;
}

/** Redraw a place. If one of its buttons had the focus, the new one that does the same gets it. */
function keepingFocus(place, redraw) {
  const task = (button) => JSON.stringify([button.closest("[id]").id, button.dataset]);
  const focused = place.querySelector("button:focus");
  const wanted = focused && task(focused);
  redraw();
  if (!focused) return;
  const buttons = [...place.querySelectorAll("button")];
  buttons.find((button) => task(button) === wanted)?.focus({ preventScroll: true });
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
const remember = (values) => history.replaceState({ ...remembered(), ...values, sitting }, "");

/** Call `action(value, target)` on each click within an element that has `data-NAME`. */
function onClick(root, name, action) {
  root.addEventListener("click", (event) => {
    const target = event.target.closest(`[data-${name}]`);
    if (target) action(target.dataset[name], target);
  });
}
