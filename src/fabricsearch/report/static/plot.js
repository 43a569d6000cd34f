"use strict";

const REACH = 14;
const LEAST_DRAG = 8;

/** Step time and resilience against cost. A drag in either panel zooms both. */
class FrontPlot {
  constructor(place, onPick) {
    Object.assign(this, {
      place,
      onPick,
      panels: [...place.querySelectorAll("svg[data-objective]")],
    });
    for (const panel of this.panels) this.listen(panel);
    byId("unzoom").addEventListener("click", () => this.zoomTo(null));
    const resized = () => place.isConnected && this.scene && place.clientWidth !== this.width;
    new ResizeObserver(() => resized() && this.draw()).observe(place);
  }

  show(marks, finalists, picked) {
    const [old, scene] = [this.scene, { marks, finalists, picked }];
    const isSame = (list, name) =>
      list.length === old?.[name].length && list.every((each, i) => each === old[name][i]);
    this.scene = scene;
    if (!Object.entries(scene).every(([name, list]) => isSame(list, name))) this.draw();
  }

  draw() {
    const marks = this.scene.marks.filter(this.zoom ?? Boolean);
    const survivors = marks.filter((mark) => mark.on_front && mark.resilience >= 0);
    const ranked = survivors.map((mark) => mark.resilience).sort((a, b) => a - b);
    const [least = 0, most = 0] = [ranked[Math.floor(ranked.length / 10)], ranked.at(-1)];
    const colour = ({ resilience, on_front }) =>
      resilience >= 0 && on_front
        ? resilienceColour(Math.max(0, resilience - least) / (most - least || 1))
        : "#9aa5b1";
    byId("ramp").hidden = !survivors.length;
    byId("least").textContent = `≤ ${least.toFixed(2)}`;
    byId("most").textContent = most.toFixed(2);
    byId("own-legend").hidden = !marks.some((mark) => mark.own);
    byId("unzoom").hidden = !this.zoom;
    this.width = this.place.clientWidth;
    for (const panel of this.panels) {
      if (!marks.length) redraw(panel, shape("text", { x: "50%", y: "50%" }, "Nothing to plot"));
      panel.spots = marks.length ? drawPanel(panel, { ...this.scene, marks, colour }) : [];
    }
  }

  listen(panel) {
    let start = null;
    const where = (event) => {
      const { left, top } = panel.getBoundingClientRect();
      return { x: event.clientX - left, y: event.clientY - top };
    };
    const brush = shape("path", { class: "brush", "data-kept": "" });
    panel.addEventListener("pointerdown", (event) => {
      start = where(event);
      panel.setPointerCapture(event.pointerId);
    });
    panel.addEventListener("pointermove", (event) => {
      const at = where(event);
      this.describe(panel, start ? null : nearestSpot(panel.spots, at), event);
      if (!start) return;
      brush.setAttribute("d", `M${start.x} ${start.y}H${at.x}V${at.y}H${start.x}z`);
      panel.append(brush);
    });
    panel.addEventListener("pointerup", (event) => {
      brush.remove();
      if (start) this.release(panel, start, where(event));
    });
    panel.addEventListener("lostpointercapture", () => (start = null));
    panel.addEventListener("pointerleave", () => this.describe(panel, null));
  }

  /** The end of a click, which opens a wiring, or of a drag, which zooms to those in its box. */
  release(panel, start, end) {
    if (Math.hypot(end.x - start.x, end.y - start.y) < LEAST_DRAG) {
      const spot = nearestSpot(panel.spots, end);
      if (spot) this.onPick(spot.mark.key);
      return;
    }
    const between = (spot, axis) => (spot[axis] - start[axis]) * (spot[axis] - end[axis]) <= 0;
    const boxed = (panel.spots ?? []).filter((spot) => between(spot, "x") && between(spot, "y"));
    const fields = ["cost", panel.dataset.objective];
    const ranges = fields.map((field) => [field, ...extent(boxed.map((spot) => spot.mark[field]))]);
    if (!boxed.length) return;
    this.zoomTo((mark) =>
      ranges.every(([field, low, high]) => low <= mark[field] && mark[field] <= high),
    );
  }

  zoomTo(zoom) {
    this.zoom = zoom;
    this.draw();
  }

  describe(panel, spot, event) {
    const tip = byId("tip");
    tip.hidden = !spot;
    panel.style.cursor = spot ? "pointer" : "";
    if (!spot) return;
    const [name, family, cost, step, resilience, failure, power] = spot.mark.cells;
    tip.replaceChildren(
      element("b", {}, name),
      `\n${family}\nCost ${cost}, step time ${step}, resilience ${resilience}`,
      `\nWorst switch down: ${failure}. Power ${power}`,
    );
    tip.style.left = `${Math.max(0, Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20))}px`;
    tip.style.top = `${event.clientY + 14}px`;
  }
}

function nearestSpot(spots = [], { x, y }) {
  const distance = (spot) => Math.hypot(spot.x - x, spot.y - y);
  return spots
    .filter((spot) => distance(spot) < REACH)
    .sort((a, b) => distance(a) - distance(b))[0];
}
