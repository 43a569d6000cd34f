"use strict";

/** The service sends only the parts that differ, and a pair of numbers for a run of old marks. */
function withChanges(page, changes) {
  const marks = changes.marks.flatMap((m) => (Array.isArray(m) ? page.marks.slice(...m) : m));
  return { ...changes, marks, parts: { ...page.parts, ...changes.parts } };
}

function showOffers(root, offers) {
  for (const place of root.querySelectorAll(".offers")) {
    place.hidden = offers.length < 2;
    place.required = !place.hidden;
    if (place.options?.length !== 0) continue;
    if (place.form) place.append(new Option("Choose one", ""));
    place.append(...offers.map((name) => new Option(`Offer ${name}`, name)));
  }
}

/** One campaign, kept up to date, and what a team can do with it. */
function campaignView(root, signal, id) {
  const [api, ui] = [`v1/campaigns/${id}`, `ui/campaigns/${id}`];
  const stage = byId("stage");
  const pathOf = ({ key, holder }) => `ui/campaigns/${holder || id}/designs/${key}`;
  const design = (wiring, rest = "") => `${pathOf(wiring)}${rest}?stage=${explorer.openedAt}`;
  const study = (key, holder) =>
    patiently(design({ key, holder }), signal, () => !explorer.picked.includes(key));
  const futures = futuresPanel(api, ui, signal, () => explorer.filters);
  const claims = claimsPanel(ui, signal);
  function firmness(place, typed, pick) {
    futures(place, pick);
    claims(explorer.page, typed, pick);
  }
  const answers = new Answers(api, ui, signal, async () => {
    if (clickUnderWay) await clickUnderWay;
    if (!signal.aborted) explorer.draw();
  });
  const lookUp = async (keys, stage) => {
    const path = `${ui}/marks?${new URLSearchParams({ keys: keys.join("-"), stage })}`;
    const marks = JSON.parse(await patiently(path, signal, () => signal.aborted));
    signal.throwIfAborted();
    return marks;
  };
  const explorer = new Explorer(root, study, firmness, answers, lookUp);

  // Until the user picks a stage, the service shows fine scores as soon as there are any.
  const asked = addressed().get("stage");
  const query = new URLSearchParams(["screen", "fine"].includes(asked) ? { stage: asked } : {});
  let shown = { version: "", marks: [], parts: {} };
  let [lastAsked, lastAnswered, awaited] = [0, 0, 0];
  async function show(poll, patienceMs) {
    const [turn, had] = [++lastAsked, shown];
    const path = `${ui}?${query}&poll=${poll}&have=${had.version}`;
    const changes = await readJson(path, signal, { patienceMs });
    signal.throwIfAborted();
    if (turn < lastAnswered) return; // A slow answer must not undo a later one.
    lastAnswered = turn;
    if (changes.version === shown.version) return;
    const page = (shown = withChanges(had, changes));
    stage.value = page.stage;
    byId("cancel").hidden = !page.running;
    if (!page.running) byId("extended").hidden = true;
    if (!page.running && byId("failure").button === byId("cancel")) showProblem(byId("failure"), null);
    byId("extend").hidden = page.running || page.archived;
    byId("futures").hidden = page.running || page.archived;
    byId("score").hidden = page.archived;
    byId("archived").hidden = !page.archived;
    showOffers(root, page.offers);
    await explorer.update(page, signal);
    if (!signal.aborted) entitle(root);
  }
  // A poll's answer may lag, so it must not overtake one that shows what the user has just done.
  const gone = new AbortController();
  keepFresh(AbortSignal.any([signal, gone.signal]), () =>
    show(!awaited).catch((error) => {
      if (error.status !== 404 || signal.aborted) throw error;
      gone.abort();
      showProblem(byId("problem"), null);
      enter("missing");
    }),
  );
  function refresh() {
    awaited++;
    return show(false, 6 * ANSWER_MS).finally(() => awaited--);
  }

  function showStage(name) {
    signal.throwIfAborted(); // The address would be another page's.
    Object.assign(explorer, { isInUse: false, isSwitched: true });
    query.set("stage", name);
    address({ stage: name });
    return refresh();
  }

  stage.addEventListener("change", () => {
    attempt(stage, () => showStage(stage.value).finally(() => (stage.value = shown.stage)));
  });
  byId("front-csv").addEventListener("click", ({ target }) =>
    attempt(target, () => download(`${ui}/front.csv?stage=${stage.value}`)),
  );
  byId("unpriced").addEventListener("click", ({ target }) => {
    const offer = byId("unpriced-offer").value;
    const options = new URLSearchParams({ stage: stage.value, offer, ...explorer.filters.typed });
    attempt(target, async () =>
      showNotes(target.parentElement, await download(`${api}/unpriced-report?${options}`)),
    );
  });
  onClick(root, "export", (format, button) => {
    const place = button.closest(".design");
    const given = [...new FormData(place.querySelector(".export-options"))].filter(([, v]) => v);
    const options = new URLSearchParams([["format", format], ...given]);
    const path = `${design(place.dataset, "/export")}&${options}`;
    attempt(button, async () => {
      showNotes(button.parentElement, await download(path).catch((error) => [error.message]));
    });
  });
  outageForms(root, pathOf, signal);
  byId("cancel").addEventListener("click", ({ target }) => {
    if (!confirm("Cancel this campaign? Its saved results stay.")) return;
    attempt(target, () => call(`${api}/cancel`, { method: "POST" }).then(refresh));
  });
  onSubmit(byId("extend"), async ({ budget }) => {
    if (shown.done && budget.valueAsNumber <= shown.budget) {
      throw new Error(`It has a total of ${shown.budget.toLocaleString("en")}. Type a larger one.`);
    }
    await call(`${api}/extend`, { json: { budget: budget.valueAsNumber } });
    await refresh();
    signal.throwIfAborted();
    const total = budget.valueAsNumber.toLocaleString("en");
    const where = shown.running ? "Its progress is at the top of the page." : "It has ended again.";
    showProblem(byId("extended"), { message: `It was extended to ${total} evaluations. ${where}` });
  });
  diffForm(id, ui, signal, () => explorer.filters.typed);
  proposalForm(api, async (design, name) => {
    // The page may move on to fine scores meanwhile, and then the proposal needs one too.
    let result;
    while (!result || result.stage !== shown.stage) {
      result = await callJson(`${api}/evaluations`, { json: { design, stage: shown.stage, name } });
      if (result.outcome === "failed") throw new Error(`It could not be scored: ${result.reason}`);
      await refresh();
      signal.throwIfAborted();
    }
    explorer.pick([result.key]);
    showNotes(byId(`about-${result.key}`).querySelector("h2"), result.inferred ?? []);
    byId(`about-${result.key}`).scrollIntoView();
    return result;
  });
}
