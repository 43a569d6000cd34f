"use strict";

/** One design in full, or two side by side. `load(key, holder)` gives a design's HTML. */
class DesignPanel {
  constructor(load) {
    this.load = load;
    /** What the user has set for exports. It holds for every design, and after a reload. */
    this.options = { ...remembered().exportOptions };
    byId("studies").addEventListener("input", ({ target }) => {
      if (!target.closest(".export-options")) return;
      this.options[target.name] = target.value;
      remember({ exportOptions: this.options });
      for (const field of byId("studies").querySelectorAll(".export-options [name]")) {
        if (field !== target && field.name === target.name) field.value = target.value;
      }
    });
  }

  async show(marks) {
    const [first, second] = marks;
    const studies = byId("studies");
    byId("designs").querySelector("h2").textContent = second
      ? `${first.cells[0]} beside ${second.cells[0]}`
      : `Wiring ${first.cells[0]}`;
    byId("uncompare").hidden = !second;
    studies.classList.toggle("two", Boolean(second));
    const place = ({ key, holder = "" }) =>
      element("article", { className: "design", dataset: { key, holder, kept: "" } }, "Working…");
    for (const old of [...studies.children]) {
      const isOf = ({ key, holder = "" }) => key === old.dataset.key && holder === old.dataset.holder;
      if (!marks.some(isOf)) old.remove();
    }
    redraw(studies, ...marks.map(place));
    const places = studies.children;
    await Promise.all(marks.map((mark, index) => this.study(places[index], mark, Boolean(second))));
  }

  /** Their scores, all of one stage: the `finals` that rank the pick, if each has some. */
  compare(marks, finals, page, ownStage) {
    const precise = marks.map((mark) => finalOf(mark, finals));
    const [stage, scores] = precise.every(Boolean) ? ["final", precise] : [ownStage, marks];
    const note = element("p", { className: "muted" }, `These are ${stage} scores.`);
    fill(byId("comparison"), scoreTable(scores, page).outerHTML + note.outerHTML);
  }

  /** Say which of the open designs have lost their place since, so that none is ordered for it. */
  warnOfSuccessors(opened, marks, pick) {
    const warnings = opened.flatMap((mark) => successor(mark, marks, pick) ?? []);
    const place = byId("overtaken");
    place.hidden = !warnings.length;
    const line = ({ news, key }) =>
      element("div", {}, `${news} `, element("button", { dataset: { show: key } }, "Open it"));
    redraw(place, ...warnings.map(line));
  }

  /** An earlier study of the same wiring stays in use until the new one has come. */
  async study(place, { key, holder, cells: [name] }, isNamed) {
    const turn = (place.turn = {});
    place.classList.add("muted");
    try {
      const study = parsed(await this.load(key, holder));
      if (place.turn !== turn) return;
      if (isNamed) {
        study.firstElementChild.prepend(element("h3", { className: "name" }, name));
        study.querySelector(".order")?.replaceChildren(`Order ${name}`);
      }
      redraw(place, ...study.childNodes);
      for (const field of place.querySelectorAll(".export-options [name]")) {
        const value = this.options[field.name] ?? field.value;
        if (field.value !== value) field.value = value;
      }
      place.classList.remove("muted");
    } catch (error) {
      if (place.turn !== turn) return;
      for (const old of [...place.childNodes]) if (old.nodeName !== "SECTION") old.remove();
      place.prepend(element("p", { className: "notice" }, error.message));
    }
  }
}

/** The wiring that has taken an earlier mark's place on the front, or as the pick within filters. */
function successor(old, marks, pick) {
  const front = marks.filter((mark) => mark.on_front);
  const asGood = (mark) =>
    mark.cost <= old.cost &&
    mark.step_time_s <= old.step_time_s &&
    mark.resilience >= old.resilience;
  const better = front.find(asGood);
  const dropped = old.on_front && !front.some((mark) => mark.key === old.key);
  const isUnplotted = !old.on_front && !marks.some((mark) => mark.key === old.key);
  const replaced = old.was_pick && pick && pick.key !== old.key;
  const news = [
    dropped && better && `${old.cells[0]} has left the front: ${better.name} now beats it.`,
    isUnplotted && better && `${old.cells[0]} is not on the front: ${better.name} beats it.`,
    replaced && `${old.name} is no longer recommended: ${pick.name} is now recommended.`,
  ].filter(Boolean);
  return news.length ? { key: (replaced ? pick : better).key, news: news.join(" ") } : null;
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

const signed = (value, options) =>
  value.toLocaleString("en", { signDisplay: "exceptZero", ...options });

/** How far the second is from the first, as `change` in text.py writes it. */
function signedShare(first, second) {
  if (second === first && first !== null) return "same";
  if (!first || second === null) return "";
  const share = second / first - 1;
  return signed(share, { style: "percent", minimumFractionDigits: Math.abs(share) < 0.01 ? 2 : 1 });
}

function differences(first, second, resolution) {
  const share = (field) => signedShare(first[field], second[field]);
  const steps = [first.step_time_s, second.step_time_s];
  const tie = 1 - Math.min(...steps) / Math.max(...steps) <= noise(first, second, resolution);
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
