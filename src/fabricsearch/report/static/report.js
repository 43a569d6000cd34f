"use strict";

/** report.html holds its designs as templates. */
function storedDesign(key) {
  const stored = byId(`design-${key}`);
  return stored?.innerHTML ?? byId("unstudied").innerHTML.replaceAll(/ KEY(?= --)/g, ` ${key.slice(0, 8)}`);
}

/** Whether two sets of filters have the same figures, however those were typed. */
function areAlike(...both) {
  const value = (name, text) => figure(text, /step|resilience/.test(name))?.value;
  const meaning = (typed) => Object.keys(typed).sort().map((n) => [n, value(n, typed[n])]).join();
  return meaning(both[0]) === meaning(both[1]);
}

function storedFirmness(place, typed) {
  const { options } = explorer.filters;
  const { innerHTML, dataset } = byId("stored-firmness");
  const stored = areAlike(typed, JSON.parse(dataset.filters)) ? innerHTML : "";
  const claims = options ? "" : byId("stored-claims").innerHTML;
  fill(byId("claims"), claims);
  byId("claims").hidden = !claims;
  fill(place, stored || byId("untried").innerHTML.replace(/ OPTIONS(?=<\/pre>)/, options && ` ${options}`));
}

const explorer = new Explorer(document.body, storedDesign, storedFirmness);
explorer.update(JSON.parse(byId("page").textContent));
addEventListener("hashchange", () => location.reload());
