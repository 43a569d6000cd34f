"use strict";

/** Stands in for the service's answer at another GPU price, which the page cannot work out. */
const NO_ANSWER = {
  key: null,
  pick: "<h2>No recommendation at this price yet</h2>",
  shortlist: "",
  finals: [],
};

/** A campaign's page: the filters, the plot, the table and the chosen designs, kept in step. */
class Explorer {
  /**
   * `showFirmness(place, typed, pick)` is told whenever the page or the filters may have changed.
   * A page that has a service behind it has `Answers`, and `lookUp(keys, stage)` for their marks.
   */
  constructor(root, loadDesign, showFirmness, answers = null, lookUp = null) {
    Object.assign(this, { showFirmness, answers, lookUp });
    /** The marks of the open designs, as they were when they were opened. */
    this.opened = [];
    this.capped = new Map();
    /** The keys that the user has asked to see. Until there are any, the pick is open. */
    this.chosen = (addressed().get("open")?.match(/[0-9a-f]{32}/g) ?? []).slice(0, 2);
    /** Whether the page has yet to scroll to them. After a reload it stays where it is. */
    this.isUnseen = this.chosen.length > 0 && !remembered().designs;
    /** Whether the user has chosen the stage since, which closes a design that it lacks. */
    this.isSwitched = false;
    /** What the service has of chosen wirings that the page does not plot. */
    this.found = {};
    this.plot = new FrontPlot(byId("plot"), (key) => this.pick([key]));
    this.table = new WiringTable(byId("table"), byId("more"));
    this.designs = new DesignPanel(loadDesign);
    this.filters = new Filters(byId("filters"), () => {
      this.isInUse = false;
      this.draw({ refiltered: true });
    });
    /** Whether the user has turned to the open designs. No refresh then closes them. */
    this.isInUse = false;
    for (const use of ["focusin", "pointerdown"]) {
      byId("studies").addEventListener(use, () => (this.isInUse = true));
    }
    onClick(root, "show", (key) => this.pick([key]));
    onClick(root, "compare", (key) => this.pick([...new Set([...this.picked.slice(0, 1), key])]));
    byId("uncompare").addEventListener("click", () => this.pick(this.picked.slice(0, 1)));
  }

  get picked() {
    return this.opened.map((mark) => mark.key);
  }

  /** Show a `FrontPage` of pages.py. Filters, sorting, zoom and a chosen design stay. */
  async update(page, signal) {
    if (clickUnderWay) await clickUnderWay; // Or the button would move from under the pointer.
    if (signal?.aborted) return;
    const restaged = this.page?.stage !== page.stage;
    this.page = page;
    const { pick, shortlist, ...parts } = page.parts; // Those two depend on the question.
    for (const [id, html] of Object.entries(parts)) fill(byId(id), html);
    byId("order-filter").hidden = !(page.has_orders_apart || this.filters.typed.max_order);
    if (restaged) this.recall();
    for (const mark of page.marks) this.seen.set(mark.key, mark);
    this.draw({ restaged });
  }

  /** Start on a stage, with the open designs as they were before a reload. */
  recall() {
    const { campaign, stage, opened = [] } = remembered().designs ?? {};
    const ours = campaign === this.page.campaign;
    this.earlier = new Map(ours && stage === this.page.stage ? opened.map((m) => [m.key, m]) : []);
    this.seen = new Map(this.earlier);
    this.found = {};
  }

  pick(keys) {
    this.earlier.clear();
    Object.assign(this, { chosen: keys, isInUse: false, isSwitched: false, isUnseen: true });
    this.open(keys);
    address({ open: keys.join("-") });
    this.draw();
  }

  /** Go to the designs that the user has asked for, or else to the notice of why there are none. */
  turnToChosen() {
    const { campaign } = this.page;
    this.isUnseen = false;
    remember({ designs: { campaign, stage: this.openedAt, opened: this.opened } });
    byId(byId("absent").hidden ? "designs" : "absent").scrollIntoView({ block: "start" });
    byId("designs").querySelector("h2").focus({ preventScroll: true });
  }

  /** A chosen design stays open, and can be compared, even after a better one has replaced it. */
  open(keys) {
    const now = (key) => this.markOf(key) && { ...this.markOf(key), was_pick: key === this.best };
    const asBefore = (key) => !this.capped.has(key) && !this.earlier.get(key)?.holder;
    this.opened = keys.flatMap((key) => (asBefore(key) && this.earlier.get(key)) || now(key) || []);
    this.openedAt = this.page.stage;
    byId("designs").hidden = !this.opened.length;
    if (this.opened.length) this.designs.show(this.opened);
  }

  /** Open designs by the marks that the service has found for them. */
  openFound({ stage, marks }) {
    [this.opened, this.openedAt] = [marks, stage];
    byId("designs").hidden = false;
    this.designs.show(marks);
  }

  /**
   * Ask the service for wirings that the page does not plot, with the page's scores or else with the
   * others. It returns that `stage` and its `marks`, or null until they have come.
   */
  find(keys) {
    const { stage } = this.page;
    const stages = this.isSwitched ? [stage] : [stage, stage === "fine" ? "screen" : "fine"];
    const subject = String([keys, stages]);
    if (!this.lookUp) return { marks: [] };
    if (this.found.subject === subject) return this.found.marks ? this.found : null;
    const own = (this.found = { subject });
    Promise.all(stages.map((each) => this.lookUp(keys, each))).then(
      (lists) => {
        const at = Math.max(0, lists.findIndex((marks) => marks.length === keys.length));
        const marks = keys.flatMap((key) => lists[at].filter((mark) => mark.key === key));
        Object.assign(own, { stage: stages[at], marks });
        if (own.stage === this.page.stage) {
          for (const mark of marks) if (!this.seen.has(mark.key)) this.seen.set(mark.key, mark);
        }
        this.draw();
      },
      () => (own.subject = null), // The next redraw asks again.
    );
    return null;
  }

  /** Under a cap on the order, a wiring has the parts of the copy that is its `holder`. */
  markOf(key) {
    return this.capped.get(key) ?? this.seen.get(key);
  }

  draw({ restaged, refiltered } = {}) {
    if (!this.page) return; // A filter was typed before the front arrived.
    const admits = this.filters.admission();
    const answer = this.ask();
    const holder = answer?.capped_copy;
    this.capped = new Map(holder ? answer.marks.map((m) => [m.key, { ...m, holder }]) : []);
    const others = this.page.marks.filter((mark) => !this.capped.has(mark.key));
    const [marks, { columns }] = [[...others, ...this.capped.values()], this.page];
    const own = deciding(this.page, admits);
    const precise = (mark) => finalOf(mark, (answer ?? this.page).finals) ?? mark;
    const admitted = marks.filter((mark) => admits(mark) || admits(precise(mark)));
    this.best = answer ? answer.key : own.candidates[0]?.key;
    fill(byId("shortlist"), answer?.shortlist ?? this.page.parts.shortlist);
    this.recommend(own, (mark) => admits(precise(mark)), answer);
    const isThere = this.reopen(restaged, refiltered);
    const finals = this.openedAt === this.page.stage ? (answer ?? own).finals : [];
    this.designs.compare(this.opened, finals, this.page, this.openedAt);
    const cards = [...byId("shortlist").querySelectorAll(".finalist")];
    for (const card of cards) {
      const failed = answer ? [] : this.filters.failedBy(precise(this.seen.get(card.dataset.key)));
      card.classList.toggle("filtered", failed.length > 0);
      card.querySelector(".fails").textContent = failed.length ? `Fails: ${failed.join(", ")}` : "";
      card.classList.toggle("picked", this.picked.includes(card.dataset.key));
    }
    const members = (list) => list.filter((mark) => mark.on_front).length.toLocaleString("en");
    byId("shown").value = `${members(admitted)} of ${members(marks)} on the front pass the filters`;
    const comparable = this.openedAt === this.page.stage ? this.opened : [];
    this.designs.warnOfSuccessors(comparable, marks, this.markOf(this.best));
    admitted.sort((a, b) => b.on_front - a.on_front || a.cost - b.cost);
    this.table.show(columns, admitted, this.picked);
    const finalists = cards.map((card) => card.dataset.key);
    this.plot.show(admitted, finalists, this.picked);
    if (this.isUnseen && isThere) this.turnToChosen();
  }

  /**
   * Open the chosen designs, or else the pick of a finished campaign. Only the user closes a design
   * that is in use or chosen, or the pick of a campaign that runs again. It returns false while the
   * service is asked for one.
   */
  reopen(restaged, refiltered) {
    const { stage, done } = this.page;
    const isHeld = this.picked.length && (this.isInUse || !(done || refiltered || restaged));
    const pick = isHeld ? this.picked : done && this.best ? [this.best] : [];
    const wanted = this.chosen.length ? this.chosen : pick;
    const [present, absent] = [true, false].map((is) => wanted.filter((k) => !this.markOf(k) !== is));
    const isKept = this.isInUse || (this.chosen.length && !this.isSwitched);
    const isOpen = () => String(wanted) === String(this.picked);
    const found = absent.length && !(isKept && isOpen()) ? this.find(wanted) : { marks: [] };
    const isElsewhere = found?.stage !== stage && found?.marks.length === wanted.length;
    if (absent.length && isElsewhere) this.openFound(found);
    const stays = absent.length > 0 && (this.isInUse || (isKept && isOpen()));
    const hasOtherParts = this.opened.some((m) => m.holder !== this.capped.get(m.key)?.holder);
    const isOther = this.openedAt !== stage || String(present) !== String(this.picked);
    if (!stays && (isOther || hasOtherParts)) {
      this.open(present);
    }
    const names = absent.map((key) => key.slice(0, 8)).join(" and ");
    const why = `it is not among the wirings shown with ${stage} scores`;
    const lack = this.lookUp
      ? `The campaign has kept no scores of ${names}.`
      : `This file does not hold ${names}. Give its key to \`fabricsearch explain\`.`;
    byId("absent").hidden = !(absent.length && found);
    byId("absent").textContent = stays
      ? `${names} stays open with ${this.openedAt} scores: ${why}.`
      : this.isSwitched
        ? `${names} cannot stay open: ${why}. Switch the scores back to see it.`
        : lack;
    return Boolean(found);
  }

  /** The service's answer, if the page's own pick will not do and that has come. */
  ask() {
    if (!this.answers) return null;
    const { typed, problem } = this.filters;
    const { stage, running, done, settled } = this.page;
    const isOther = running ? "gpu_price" in typed : Object.keys(typed).length > 0;
    const isWanted = stage === "fine" && !problem && (isOther || (done && !settled));
    const { answer, doing } = this.answers.to(isWanted ? typed : null, this.page);
    const unpriced = stage !== "fine" && typed.gpu_price && this.page.how_to_price;
    showProblem(byId("doing"), (doing || unpriced) && { message: doing || unpriced });
    for (const mark of answer?.marks ?? []) {
      if (!this.seen.has(mark.key) && !answer.capped_copy) this.seen.set(mark.key, mark);
    }
    return answer ?? (typed.gpu_price && !problem ? NO_ANSWER : null);
  }

  /** Show the service's answer. Without one, pick again by the page's own ranking. */
  recommend(own, admits, answer) {
    const { marks, screened, parts } = this.page;
    const isWhole = [...marks, ...screened.map(({ mark }) => mark)].every(admits);
    const place = byId("repick");
    fill(byId("pick"), answer?.pick ?? parts.pick);
    place.hidden = Boolean(answer) || isWhole;
    byId("pick").hidden = !place.hidden;
    const shown = place.hidden ? [] : repicked(own, admits, this.page, this.filters);
    redraw(place, ...shown);
    byId("firmness").hidden = !this.best;
    if (!this.best) byId("claims").hidden = true;
    if (this.best) this.showFirmness(byId("firmness"), this.filters.typed, this.best);
  }
}
