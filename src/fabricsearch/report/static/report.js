"use strict";

/** report.html holds its designs as templates. */
function storedDesign(key) {
  const stored = byId(`design-${key}`);
  return stored?.innerHTML ?? byId("unstudied").innerHTML.replaceAll("KEY", key.slice(0, 8));
}

const explorer = new Explorer(document.body, storedDesign);
explorer.update(JSON.parse(byId("page").textContent));
