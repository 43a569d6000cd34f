"use strict";

/** report.html holds its designs as templates. */
function storedDesign(key) {
  const stored = byId(`design-${key}`);
  return stored?.innerHTML ?? byId("unstudied").innerHTML.replaceAll("KEY", key.slice(0, 8));
}

const OPTIONS = {
  cost: "--max-cost",
  step_time_s: "--max-step-time",
  resilience: "--min-resilience",
  watts: "--max-watts",
};

/** The filters have been read as numbers, so they hold no markup and no quotes. */
function storedFirmness(place, typed) {
  const option = ([name, text]) => `${OPTIONS[name]}=${text.replace(/[ $€£¥]/g, "")}`;
  const options = Object.entries(typed).map(option).join(" ");
  const stored = options ? "" : byId("stored-firmness").innerHTML;
  const stage = explorer.page.stage === "fine" ? "" : "--stage=screen ";
  fill(place, stored || byId("untried").innerHTML.replace("OPTIONS", stage + options));
}

const explorer = new Explorer(document.body, storedDesign, storedFirmness);
explorer.update(JSON.parse(byId("page").textContent));
