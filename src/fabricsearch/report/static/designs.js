"use strict";

/** One design in full, or two side by side. `load(key)` gives a design's HTML. */
class DesignPanel {
  constructor(load) {
    this.load = load;
  }

  async show(marks, page) {
    const [first, second] = marks;
    const studies = byId("studies");
    byId("designs").querySelector("h2").textContent = second
      ? `${first.cells[0]} beside ${second.cells[0]}`
      : `Wiring ${first.cells[0]}`;
    byId("uncompare").hidden = !second;
    byId("comparison").replaceChildren(scoreTable(marks, page));
    studies.classList.toggle("two", Boolean(second));
    const places = marks.map(() => element("article", { className: "design muted" }, "Working…"));
    studies.replaceChildren(...places);
    await Promise.all(marks.map((mark, index) => this.study(places[index], mark.key)));
  }

  async study(place, key) {
    place.dataset.key = key;
    try {
      fill(place, await this.load(key));
      place.classList.remove("muted");
    } catch (error) {
      place.replaceChildren(element("p", { className: "notice" }, error.message));
    }
  }
}

function scoreTable(marks, { columns, resolution }) {
  const row = (tag, cells) =>
    element("tr", {}, ...cells.map((cell, i) => element(tag, { className: cellClass(i) }, cell)));
  const table = element(
    "table",
    {},
    element("thead", {}, row("th", columns)),
    element("tbody", {}, ...marks.map((mark) => row("td", mark.cells))),
  );
  if (marks.length === 2) {
    table.append(element("tfoot", {}, row("td", differences(...marks, resolution))));
  }
  return table;
}

function differences(first, second, resolution) {
  const signed = (value, options) =>
    value.toLocaleString("en", { signDisplay: "exceptZero", ...options });
  const share = (field) =>
    first[field]
      ? signed(second[field] / first[field] - 1, { style: "percent", minimumFractionDigits: 2 })
      : "";
  const noise = Math.max(2 * Math.hypot(first.error, second.error), resolution);
  const tie = Math.abs(second.step_time_s / first.step_time_s - 1) <= noise;
  return [
    "Difference",
    "",
    share("cost"),
    tie ? "tie" : share("step_time_s"),
    signed(second.resilience - first.resilience, { minimumFractionDigits: 3 }),
    "",
    share("watts"),
  ];
}
