"use strict";

const MARGIN = { left: 58, right: 10, top: 8, bottom: 42 };
const BAND_HEIGHT = 62;
/** Wirings this many times slower than the fastest would flatten the rest of the plot. */
const OUTLIER_SLOWDOWN = 1.5;
const CROWD = 1000;
const CELL = 7;
const DIAMOND = "l5 5-5 5-5-5z";
const STAR = "l2.6 5.9 6.4.6-4.8 4.3 1.4 6.3-5.6-3.3-5.6 3.3 1.4-6.3-4.8-4.3 6.4-.6z";

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** Draw one objective against cost, and return the spot of each mark. */
function drawPanel(svg, { marks, finalists, picked, colour }) {
  const { objective, title } = svg.dataset;
  const { width, height } = svg.getBoundingClientRect();
  svg.setAttribute("viewBox", `0 0 ${width} ${height}`); // So that it scales when printed.
  const frame = { ...MARGIN, right: width - MARGIN.right, bottom: height - MARGIN.bottom };
  const costs = marks.map((mark) => mark.cost);
  const x = fitScale(costs, frame.left, frame.right, {
    logarithmic: extent(costs)[0] > 0,
    ticks: Math.max(2, Math.floor(width / 64)),
  });
  const scale = objective === "step_time_s" ? stepScale : resilienceScale;
  const y = scale(
    marks.map((mark) => mark[objective]),
    frame,
  );
  const spots = marks.map((mark) => ({ mark, x: x.at(mark.cost), y: y.at(mark[objective]) }));
  const having = (test) => spots.filter((spot) => test(spot.mark));
  const visible = uncovered(having((mark) => mark.on_front));
  const marked = having((mark) => mark.known_as || mark.own || finalists.includes(mark.key));
  const icon = (name, path, rise) => (spot) =>
    shape("path", { class: name, d: `M${spot.x} ${spot.y - rise}${path}` });
  const dot = (name, r) => (spot) =>
    shape("circle", { class: name, cx: spot.x, cy: spot.y, r, fill: colour(spot.mark) });
  const layers = [
    axes(x, y, frame, title),
    having((mark) => mark.known_as).map(icon("textbook", DIAMOND, 5)),
    visible.map(dot("member", 4.2)),
    having((mark) => mark.own).map(icon("own", STAR, 9)),
    having((mark) => finalists.includes(mark.key)).map(dot("listed", 6)),
    having((mark) => picked.includes(mark.key)).map(dot("picked", 10.5)),
    placeLabels(
      [...new Set([...marked, ...visible])],
      finalists,
      frame,
      objective === "step_time_s",
    ),
  ];
  redraw(svg, ...layers.map((layer) => shape("g", {}, ...layer)));
  return spots;
}

/** Of dots that would all but cover each other, only the last is drawn. Each still answers a click. */
function uncovered(spots) {
  const cell = ({ x, y }) => `${Math.round(x / CELL)} ${Math.round(y / CELL)}`;
  return spots.length < CROWD
    ? spots
    : [...new Map(spots.map((spot) => [cell(spot), spot])).values()];
}

function stepScale(values, { top, bottom }) {
  const limit = extent(values)[0] * OUTLIER_SLOWDOWN;
  const band = { top, note: `over ${OUTLIER_SLOWDOWN} times the best step, on a squeezed scale` };
  const slow = (value) => value > limit;
  return bandedScale(
    values,
    slow,
    band,
    { all: [bottom, top], rest: [bottom, top + BAND_HEIGHT + 4] },
    true,
  );
}

function resilienceScale(values, { top, bottom }) {
  const band = { top: bottom - BAND_HEIGHT, note: "one switch can cut off this share of the GPUs" };
  const cut = (value) => value < 0;
  return bandedScale(values, cut, band, { all: [bottom, top], rest: [band.top - 4, top] }, false);
}

/** A scale on which the values that are `apart`, if only some are, get a narrow band of their own. */
function bandedScale(values, apart, band, pixels, logarithmic) {
  const [few, rest] = [values.filter(apart), values.filter((value) => !apart(value))];
  if (!few.length || !rest.length)
    return fitScale(values, ...pixels.all, { logarithmic, ticks: 9 });
  const narrow = fitScale(few, band.top + BAND_HEIGHT - 4, band.top + 18, {
    logarithmic,
    ticks: 3,
  });
  const wide = fitScale(rest, ...pixels.rest, { logarithmic, ticks: 8 });
  return {
    at: (value) => (apart(value) ? narrow : wide).at(value),
    ticks: [...narrow.ticks.filter(apart), ...wide.ticks.filter((tick) => !apart(tick))],
    band,
  };
}

function axes(x, y, { left, right, top, bottom }, title) {
  const text = (name, x, y, words, rest) => shape("text", { class: name, x, y, ...rest }, words);
  const line = (d) => shape("path", { class: "grid", d });
  const band = y.band && [
    shape("rect", {
      class: "band",
      x: left,
      y: y.band.top,
      width: right - left,
      height: BAND_HEIGHT,
    }),
    text("tick end", right - 6, y.band.top + 13, y.band.note),
  ];
  return [
    ...x.ticks.map((tick) => line(`M${x.at(tick)} ${top}V${bottom}`)),
    ...(band || []),
    ...y.ticks.map((tick) => line(`M${left} ${y.at(tick)}H${right}`)),
    ...x.ticks.map((tick) => text("tick", x.at(tick), bottom + 16, tickText(tick))),
    ...y.ticks.map((tick) => text("tick end", left - 6, y.at(tick) + 4, tickText(tick))),
    shape("path", { class: "axis", d: `M${left} ${top}V${bottom}H${right}` }),
    text("title", (left + right) / 2, bottom + 36, "Cost"),
    text("title", -(top + bottom) / 2, 12, title, { transform: "rotate(-90)" }),
  ];
}
