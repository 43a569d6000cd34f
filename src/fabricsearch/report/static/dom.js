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

/** Fill a place with HTML from our own templates. Unchanged HTML keeps its focus and selection. */
function fill(place, html) {
  if (place.filledWith !== html) place.innerHTML = place.filledWith = html;
}

/** Call `action(value, target)` on each click within an element that has `data-NAME`. */
function onClick(root, name, action) {
  root.addEventListener("click", (event) => {
    const target = event.target.closest(`[data-${name}]`);
    if (target) action(target.dataset[name], target);
  });
}
