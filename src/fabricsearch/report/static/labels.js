"use strict";

const LABEL_HEIGHT = 17;
const LABEL_DISTANCES = [17, 30, 46, 64];
const LABEL_DIRECTIONS = [-45, 135, -90, 0, 180, 90, -135, 45].map(
  (angle) => (angle * Math.PI) / 180,
);

/** Number the finalists and name the marked wirings, each where it hides the least. */
function placeLabels(spots, finalists, frame, withNames) {
  const placed = [];
  const label = (spot, words, name) => {
    const width = name === "rank" ? LABEL_HEIGHT : 6.4 * words.length + 4;
    const box = clearestBox(spot, width, spots, placed, frame);
    placed.push(box);
    return shape(
      "g",
      { class: `label ${name}` },
      shape("path", { d: `M${spot.x} ${spot.y}L${box.anchor}` }),
      ...(name === "rank" ? [shape("circle", { cx: box.x, cy: box.y, r: LABEL_HEIGHT / 2 })] : []),
      shape("text", { x: box.x, y: box.y + 4 }, words),
    );
  };
  const ranked = spots.filter(({ mark }) => finalists.includes(mark.key));
  const named = spots.filter(({ mark }) => withNames && mark.label);
  return [
    ...ranked.map((spot) => label(spot, String(finalists.indexOf(spot.mark.key) + 1), "rank")),
    ...named.map((spot) => label(spot, spot.mark.label, spot.mark.own ? "yours" : "family")),
  ];
}

function clearestBox(spot, width, spots, placed, frame) {
  const reach = LABEL_DISTANCES.at(-1) + LABEL_HEIGHT + width;
  const around = spots.filter(
    ({ x, y }) => Math.max(Math.abs(x - spot.x), Math.abs(y - spot.y)) < reach,
  );
  const boxes = LABEL_DISTANCES.flatMap((distance) =>
    LABEL_DIRECTIONS.map((angle) => {
      const [dx, dy] = [Math.cos(angle), Math.sin(angle)];
      const box = {
        x: spot.x + distance * dx + ((width - LABEL_HEIGHT) / 2) * Math.round(dx),
        y: spot.y + distance * dy,
        width,
        anchor: [spot.x + (distance - 7) * dx, spot.y + (distance - 7) * dy],
      };
      const near = (other, across, down) =>
        Math.abs(other.x - box.x) < (width + across) / 2 &&
        Math.abs(other.y - box.y) < (LABEL_HEIGHT + down) / 2;
      const outside =
        box.x - width / 2 < frame.left ||
        box.x + width / 2 > frame.right ||
        box.y - LABEL_HEIGHT / 2 < frame.top ||
        box.y + LABEL_HEIGHT / 2 > frame.bottom;
      const hidden = around.filter((other) => near(other, 8, 8)).length;
      const clashes = placed.filter((other) => near(other, other.width, LABEL_HEIGHT)).length;
      return { ...box, harm: 1000 * (outside + clashes) + hidden + distance / 20 };
    }),
  );
  return boxes.reduce((best, box) => (box.harm < best.harm ? box : best));
}
