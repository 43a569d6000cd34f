"use strict";

const INK = "#1b2733";
const GRID = "#e8ecf0";
const TEXTBOOK = "#d9822b";
const OWN = "#c2185b";
const CUT_OFF = "#9aa5b1";
const COLOUR_SCALE = [[0, "#c9e58a"], [0.45, "#3fb6a8"], [0.8, "#2166ac"], [1, "#1a2570"]];

/** Two panels: step time against cost, and resilience against cost. */
class FrontPlot {
  constructor(place, onPick) {
    Object.assign(this, { place, onPick });
    place.replaceChildren();
    place.style.display = "block";
  }

  async show(marks, finalists, picked) {
    const traces = ["step_time_s", "resilience"].flatMap((objective, panel) =>
      plotSeries(marks, finalists, picked).map(({ members, ...style }) => ({
        type: "scatter",
        mode: "markers",
        x: members.map((mark) => mark.cost),
        y: members.map((mark) => mark[objective]),
        xaxis: panel ? "x2" : "x",
        yaxis: panel ? "y2" : "y",
        customdata: members.map((mark) => mark.key),
        hovertext: members.map(hoverText),
        hoverinfo: "text",
        legendgroup: style.name,
        showlegend: panel === 0 && Boolean(style.name),
        cliponaxis: true,
        ...style,
      })),
    );
    await Plotly.react(this.place, traces, plotLayout(marks), {
      responsive: true,
      displaylogo: false,
      modeBarButtons: [["resetScale2d", "toImage"]],
    });
    this.place.removeAllListeners("plotly_click");
    this.place.on("plotly_click", (event) => this.onPick(event.points[0].customdata));
  }
}

function plotSeries(marks, finalists, picked) {
  const front = marks.filter((mark) => mark.on_front);
  const survivors = front.filter((mark) => mark.resilience >= 0);
  const listed = marks.filter((mark) => finalists.includes(mark.key));
  const outline = { color: "white", width: 0.7 };
  return [
    {
      name: "Textbook design",
      members: marks.filter((mark) => mark.known_as),
      marker: { symbol: "diamond-open", size: 10, color: TEXTBOOK, line: { width: 1.6 } },
    },
    {
      name: "Front: one switch can cut GPUs off",
      members: front.filter((mark) => mark.resilience < 0),
      marker: { size: 8, color: CUT_OFF, line: outline },
    },
    {
      name: "Front: survives any switch",
      members: survivors,
      marker: {
        size: 9,
        color: survivors.map((mark) => mark.resilience),
        coloraxis: "coloraxis",
        line: outline,
      },
    },
    {
      name: "Shortlist",
      members: listed,
      mode: "markers+text",
      text: listed.map((mark) => `<b>${finalists.indexOf(mark.key) + 1}</b>`),
      textposition: "top center",
      marker: { symbol: "circle-open", size: 15, color: INK, line: { width: 1.4 } },
    },
    {
      name: "Your wiring",
      members: marks.filter((mark) => mark.own),
      marker: { symbol: "star", size: 15, color: OWN, line: outline },
    },
    {
      members: marks.filter((mark) => picked.includes(mark.key)),
      marker: { symbol: "circle-open", size: 24, color: OWN, line: { width: 1.6 } },
    },
  ];
}

function hoverText({ cells: [name, family, cost, step, resilience, failure, power] }) {
  return [
    `<b>${name}</b>`,
    family,
    `Cost ${cost}, step time ${step}, resilience ${resilience}`,
    `Worst switch down: ${failure}. Power ${power}`,
  ].join("<br>");
}

/** A label on each textbook family's fastest build. */
function familyLabels(marks) {
  const fastest = new Map();
  for (const mark of marks.filter((mark) => mark.known_as)) {
    const best = fastest.get(mark.known_as);
    if (!best || mark.step_time_s < best.step_time_s) fastest.set(mark.known_as, mark);
  }
  const labelled = [...fastest.values()].sort((a, b) => a.cost - b.cost);
  return labelled.map((mark, index) => ({
    x: mark.cost,
    y: mark.step_time_s,
    text: mark.known_as,
    font: { color: "#9c5410", size: 11 },
    bgcolor: "rgba(255, 255, 255, 0.75)",
    arrowcolor: TEXTBOOK,
    arrowwidth: 0.7,
    arrowhead: 0,
    standoff: 6,
    ax: 14,
    ay: -24 - 17 * (index % 3),
  }));
}

function plotLayout(marks) {
  const axis = (text, rest) => ({
    title: { text, standoff: 8 },
    gridcolor: GRID,
    zerolinecolor: CUT_OFF,
    automargin: true,
    ...rest,
  });
  return {
    height: 500,
    font: { family: getComputedStyle(document.body).fontFamily, size: 12, color: INK },
    margin: { l: 56, r: 0, t: 36, b: 44 },
    hovermode: "closest",
    hoverlabel: { bgcolor: "white", bordercolor: CUT_OFF, font: { color: INK }, align: "left" },
    legend: { orientation: "h", x: 0, y: 1.02, yanchor: "bottom", traceorder: "normal" },
    xaxis: axis("Cost", { domain: [0, 0.57], tickformat: "~s" }),
    yaxis: axis("Step time, s (lower is better)"),
    xaxis2: axis("Cost", { domain: [0.65, 1], tickformat: "~s", matches: "x", anchor: "y2" }),
    yaxis2: axis("Resilience (higher is better)", { anchor: "x2" }),
    coloraxis: {
      colorscale: COLOUR_SCALE,
      colorbar: { title: { text: "Resilience", side: "right" }, thickness: 10, outlinewidth: 0 },
    },
    annotations: familyLabels(marks),
  };
}
