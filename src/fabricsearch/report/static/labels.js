"use strict";

const LABEL_HEIGHT = 17;
const LABEL_DISTANCES = [17, 30, 46, 64, 90, 120, 160, 210];
const LABEL_DIRECTIONS = [-45, 135, -90, 0, 180, 90, -135, 45, -68, -22, 112, 158].map(
  (angle) => (angle * Math.PI) / 180,
);
/** The most of the plot's width that one name may take. */
const LABEL_SHARE = 0.4;
const labelPen = document.createElement("canvas").getContext("2d");

/**
 * Number the finalists and name the marked wirings, each in the nearest clear place. A name that
 * has no such place is left to its point's tip, and users' own wirings choose first.
 */
function placeLabels(spots, finalists, frame, withNames) {
  labelPen.font = `600 11.5px ${getComputedStyle(document.body).fontFamily}`;
  const placed = [];
  const label = (spot, words, name) => {
    const isRank = name === "rank";
    const width = isRank ? LABEL_HEIGHT : labelPen.measureText(words).width + 4;
    const box = clearestBox(spot, width, spots, placed, frame);
    if (box.harm && !isRank) return [];
    placed.push(box);
    return shape(
      "g",
      { class: `label ${name}` },
      shape("path", { d: `M${spot.x} ${spot.y}L${box.anchor}` }),
      ...(isRank ? [shape("circle", { cx: box.x, cy: box.y, r: LABEL_HEIGHT / 2 })] : []),
      shape("text", { x: box.x, y: box.y + 4 }, words),
    );
  };
  const ranked = spots.filter(({ mark }) => finalists.includes(mark.key));
  const named = spots.filter(({ mark }) => withNames && mark.label);
  named.sort((a, b) => b.mark.own - a.mark.own);
  const room = LABEL_SHARE * (frame.right - frame.left);
  return [
    ...ranked.map((spot) => label(spot, String(finalists.indexOf(spot.mark.key) + 1), "rank")),
    ...named.flatMap((spot) =>
      label(spot, shortened(spot.mark.label, room), spot.mark.own ? "yours" : "family"),
    ),
  ];
}

/** Without its middle, if need be, since files' names often differ only at their ends. */
function shortened(words, room) {
  const letters = [...words];
  for (let kept = letters.length >> 1; kept && labelPen.measureText(words).width > room; kept--) {
    words = [...letters.slice(0, kept), "…", ...letters.slice(-kept)].join("");
  }
  return words;
}

/** The nearest box that hides nothing, or else the one that does the least `harm`. */
function clearestBox(spot, width, spots, placed, frame) {
  let best = { harm: Infinity };
  for (const distance of LABEL_DISTANCES) {
    for (const angle of LABEL_DIRECTIONS) {
      const [dx, dy] = [Math.cos(angle), Math.sin(angle)];
      const x = spot.x + distance * dx + ((width - LABEL_HEIGHT) / 2) * Math.round(dx);
      const y = spot.y + distance * dy;
      const near = (other, across, down) =>
        Math.abs(other.x - x) < (width + across) / 2 &&
        Math.abs(other.y - y) < (LABEL_HEIGHT + down) / 2;
      const outside =
        x - width / 2 < frame.left ||
        x + width / 2 > frame.right ||
        y - LABEL_HEIGHT / 2 < frame.top ||
        y + LABEL_HEIGHT / 2 > frame.bottom;
      if (outside) continue;
      const hidden = spots.filter((other) => near(other, 12, 12)).length;
      const clashes = placed.filter((other) => near(other, other.width, LABEL_HEIGHT)).length;
      const anchor = [spot.x + (distance - 7) * dx, spot.y + (distance - 7) * dy];
      const box = { x, y, width, anchor, harm: 1000 * clashes + hidden };
      if (!box.harm) return box;
      if (box.harm < best.harm) best = box;
    }
  }
  return { x: spot.x, y: spot.y, width, anchor: [spot.x, spot.y], ...best };
}
