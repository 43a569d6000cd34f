"use strict";

/** report.html holds its designs as templates. */
function storedDesign(key) {
  return byId(`design-${key}`)?.innerHTML ?? byId("unstudied").innerHTML.replaceAll("KEY", key);
}

new Explorer(document.body, storedDesign).update(JSON.parse(byId("page").textContent));
