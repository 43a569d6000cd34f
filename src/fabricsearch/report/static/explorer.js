"use strict";

const MULTIPLES = { "": 1, k: 1e3, m: 1e6, b: 1e9 };

/** A campaign's page: the filters, the plot, the table and the chosen designs, kept in step. */
class Explorer {
  constructor(root, loadDesign) {
    this.picked = [];
    this.plot = new FrontPlot(byId("plot"), (key) => this.pick([key]));
    this.table = new WiringTable(byId("table"), byId("more"));
    this.designs = new DesignPanel(loadDesign);
    this.filters = byId("filters");
    this.filters.addEventListener("input", () => this.draw());
    this.filters.addEventListener("submit", (event) => event.preventDefault());
    onClick(root, "show", (key) => this.pick([key]));
    onClick(root, "compare", (key) => this.pick([...new Set([...this.picked.slice(0, 1), key])]));
    byId("uncompare").addEventListener("click", () => this.pick(this.picked.slice(0, 1)));
  }

  /** Show a `FrontPage` of pages.py. Filters, sorting, zoom and the open design stay. */
  update(page) {
    const restaged = this.page?.stage !== page.stage;
    this.page = page;
    for (const [id, html] of Object.entries(page.parts)) fill(byId(id), html);
    if (restaged) this.seen = new Map();
    for (const mark of page.marks) this.seen.set(mark.key, mark);
    if (restaged) this.open(this.picked);
    const knee = page.marks.find((mark) => mark.roles.includes("knee"));
    if (knee && !page.running && !this.picked.length) this.open([knee.key]);
    this.draw();
  }

  pick(keys) {
    this.open(keys);
    this.draw();
    byId("designs").scrollIntoView({ block: "start" });
  }

  /** A design stays open, and can be compared, even after a better one has replaced it. */
  open(keys) {
    const marks = keys.flatMap((key) => this.seen.get(key) ?? []);
    this.picked = marks.map((mark) => mark.key);
    byId("designs").hidden = !marks.length;
    if (marks.length) this.designs.show(marks, this.page);
  }

  draw() {
    const { marks, columns } = this.page;
    const admitted = marks.filter(this.admission());
    const keys = new Set(admitted.map((mark) => mark.key));
    const cards = [...byId("shortlist").querySelectorAll(".finalist")];
    for (const card of cards) {
      card.classList.toggle("filtered", !keys.has(card.dataset.key));
      card.classList.toggle("picked", this.picked.includes(card.dataset.key));
    }
    const members = (list) => list.filter((mark) => mark.on_front).length.toLocaleString("en");
    byId("shown").value = `${members(admitted)} of ${members(marks)} on the front pass the filters`;
    this.table.show(columns, admitted, this.picked);
    const finalists = cards.map((card) => card.dataset.key);
    this.plot.show(admitted, finalists, this.picked);
  }

  admission() {
    const bound = (name, open) => typedNumber(this.filters.elements[name]) ?? open;
    const [cost, step, watts] = ["cost", "step_time_s", "watts"].map((name) =>
      bound(name, Infinity),
    );
    const resilience = bound("resilience", -Infinity);
    return (mark) =>
      mark.cost <= cost &&
      mark.step_time_s <= step &&
      mark.watts <= watts &&
      mark.resilience >= resilience;
  }
}

/** The number in a field, as people type it: `60M`, `$60,000,000`, `6e7` or `900 kW`. */
function typedNumber(input) {
  const typed = input.value.toLowerCase().replace(/[\s$€£¥_]|(?<!^0),(?=\d{3})/g, "");
  const [, digits, multiple] = typed.match(/^(-?[\d.]+(?:e\d+)?)([kmb]?)[ws]?$/) ?? [];
  const number = Number((Number(digits) * MULTIPLES[multiple]).toPrecision(15));
  input.setCustomValidity(typed && Number.isNaN(number) ? "Type a number, such as 1.5 or 60M" : "");
  input.title = input.validationMessage;
  return Number.isNaN(number) ? null : number;
}
