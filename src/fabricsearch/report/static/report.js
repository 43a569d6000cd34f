"use strict";

/** report.html holds its designs as templates. */
function storedDesign(key) {
  const stored = byId(`design-${key}`);
  return stored?.innerHTML ?? byId("unstudied").innerHTML.replaceAll("KEY", key.slice(0, 8));
}

function storedFirmness(place) {
  const { options } = explorer.filters;
  const stored = options ? "" : byId("stored-firmness").innerHTML;
  const claims = options ? "" : byId("stored-claims").innerHTML;
  fill(byId("claims"), claims);
  byId("claims").hidden = !claims;
  fill(place, stored || byId("untried").innerHTML.replace("OPTIONS", options));
}

const explorer = new Explorer(document.body, storedDesign, storedFirmness);
explorer.update(JSON.parse(byId("page").textContent));
addEventListener("hashchange", () => location.reload());
