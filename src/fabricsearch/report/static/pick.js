"use strict";

const COUNTS = ["cost", "useful_step_s", "fragility"];

/** The share by which two step times can differ through the simulator's error alone. */
const noise = (a, b, resolution) => Math.max(2 * Math.hypot(a.error, b.error), resolution);

/** Whether a mark is no worse on any of the front's objectives, and better on one. */
function outscores(a, b) {
  const gains = [b.cost - a.cost, b.step_time_s - a.step_time_s, a.resilience - b.resilience];
  return gains.every((gain) => gain >= 0) && gains.some((gain) => gain > 0);
}

/** A wiring's mark among those with final scores, if it has one. */
const finalOf = (mark, finals) => finals.find((final) => final.key === mark.key);

/**
 * The candidates within filters, best first, and the final scores if those rank them.
 * They do if the best wiring that passes is a finalist, which passes by final scores. If fine scores
 * put it first too, the commands may go by those, so their order is given as `alternatives`.
 */
function deciding({ marks, finals }, admits) {
  const passing = marks.filter((mark) => !mark.ruled_out && admits(finalOf(mark, finals) ?? mark));
  const byFine = passing.filter(admits).sort((a, b) => a.place - b.place);
  if (!passing.length || !finalOf(passing[0], finals)) return { finals: [], candidates: byFine };
  const alternatives = byFine[0]?.key === passing[0].key ? byFine : undefined;
  return { finals, candidates: finals.filter(admits), alternatives };
}

/** The pick among some marks, which come best first, and those to hold it against: see pick.py. */
function pickRows(marks, { alike_cost, alike_resilience, resolution }) {
  const [pick] = marks;
  if (!pick) return [];
  const beats = (a, b) => COUNTS.every((c) => a[c] <= b[c]) && COUNTS.some((c) => a[c] < b[c]);
  const offer = (test) => marks.find((m) => test(m) && !marks.some((other) => beats(other, m)));
  const leastGain = (mark) =>
    Math.max(2 * Math.hypot(mark.resilience_error, pick.resilience_error), alike_resilience);
  const isShorter = (mark, step) => mark[step] < pick[step] * (1 - noise(mark, pick, resolution));
  const buysMore = (mark) =>
    (isShorter(mark, "step_time_s") && isShorter(mark, "useful_step_s")) ||
    mark.fragility < pick.fragility - leastGain(mark);
  return Object.entries({
    Recommended: pick,
    "To spend less": offer((mark) => mark.cost < pick.cost * (1 - alike_cost)),
    "To spend more": offer((mark) => mark.cost > pick.cost * (1 + alike_cost) && buysMore(mark)),
    [`Best ${pick.known_as ? "other " : ""}textbook design`]: marks.find(
      (mark) => mark.known_as && mark.known_as !== pick.known_as,
    ),
  }).filter(([, mark]) => mark);
}

/** Each row's role, its mark and the pick by the same scores. If two orders disagree, both have one. */
function bothRows(byFinal, byFine) {
  const has = (rows, [why, { key }]) => rows.some(([role, mark]) => role === why && mark.key === key);
  const own = byFinal.map((row) => [row[0] + (has(byFine, row) ? "" : ", by final scores"), row[1]]);
  const others = byFine.filter((row) => !has(byFinal, row));
  return [
    ...own.map((row) => [...row, byFinal[0][1]]),
    ...others.map(([why, mark]) => [`${why}, by fine scores`, mark, byFine[0][1]]),
  ];
}

/** What stands in for the campaign's recommendation while the filters leave wirings out. */
function repicked({ finals, candidates, alternatives }, admits, page, { problem, options, typed }) {
  const [own, other] = [candidates, alternatives ?? candidates].map((all) => pickRows(all, page));
  const rows = bothRows(own, other);
  const screened = page.screened.find(({ mark }) => admits(mark));
  const provisional = page.stage === "fine" && page.provisional.replace(/OPTIONS(?=`\.$)/, options);
  const best = finalOf(page.marks[0] ?? {}, finals) ?? page.marks[0];
  const isCapping = page.has_orders_apart && typed.max_order && !problem && rows[0]?.[1] !== best;
  const otherParts =
    isCapping &&
    "This goes by each wiring's usual parts. Other parts may bring a better wiring under the cap" +
      " on its order, and only `fabricsearch shortlist` or a service can choose those.";
  if (!rows.length) {
    const why = problem || `Nothing passes the filters. ${screened?.note ?? ""}`.trim();
    const notes = [why, otherParts, !problem && provisional].filter(Boolean);
    const line = (note, index) => element("p", index ? {} : { role: "alert" }, note);
    return [element("h2", {}, "No recommendation"), ...notes.map(line)];
  }
  const [[, pick]] = rows;
  const [rival] = candidates.filter((m) => outscores(m, pick)).sort((a, b) => a.cost - b.cost);
  const fastest = candidates.reduce((a, b) => (b.step_time_s < a.step_time_s ? b : a));
  const slower = signedShare(fastest.step_time_s, pick.step_time_s).slice(1);
  const training = (mark, base) => signedShare(base.training_cost, mark.training_cost);
  const priced = pick.training_cost !== null;
  const line = (tag, cells, last) =>
    element(
      "tr",
      {},
      ...cells.map((cell, i) => element(tag, { className: cellClass(i > 2 ? 2 : 0) }, cell)),
      last,
    );
  const titles = ["", ...page.columns.slice(0, 5), "Cost change", "Time change", "Training cost"];
  const columns = (cells, order) =>
    cells.slice(0, 8 + priced).concat(page.has_orders_apart ? [order] : []);
  const row = ([why, mark, base]) => {
    const changes = [...differences(base, mark, page.resolution).slice(2, 4), training(mark, base)];
    const cells = [why, mark.name, ...mark.cells.slice(1, 5)];
    cells.push(...changes.map((change) => (mark === pick ? "" : change)));
    return line("td", columns(cells, mark.order_shown), openButtons(mark.key));
  };
  const like = finalOf(best, finals) ? pick : page.marks.find((mark) => mark.key === pick.key);
  const [, , cost, step] = differences(best, like, page.resolution);
  const changes = `cost ${cost}, step time ${step}`;
  const [advice, ...cautions] = page.cautions;
  const notes = [
    advice,
    otherParts,
    pick === best
      ? "The filters do not change the pick."
      : `Against ${best.name}, the pick without filters: ${changes}` +
        (priced ? `, training cost ${training(like, best)}.` : "."),
    rival && `${rival.name} beats it on the front's scores, but loses more time to failures.`,
    pick.step_time_s > fastest.step_time_s * page.usable_slowdown &&
      `Its step is ${slower} longer than that of ${fastest.name}.`,
    ...pick.warnings,
    pick.risk,
    screened && !screened.ahead.some((place) => admits(page.marks[place])) && screened.note,
    page.finals.length && `It is ranked by ${finals.length ? "final" : "fine"} scores.`,
    rows.some(([why]) => why.endsWith(" scores")) &&
      "Fine and final scores disagree on its other choices, which `fabricsearch shortlist` settles.",
    provisional,
    ...cautions,
  ].filter(Boolean);
  const table = element(
    "table",
    {},
    element("thead", {}, line("th", columns(titles, "Order"), element("td"))),
    element("tbody", {}, ...rows.map(row)),
  );
  return [
    element("h2", {}, `Recommended within the filters: ${pick.name}`),
    ...notes.map((note) => element("p", {}, note)),
    element("div", { className: "scroll" }, table),
  ];
}
