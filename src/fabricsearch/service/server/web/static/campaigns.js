"use strict";

/** The team's campaigns, and the form that submits another. */
function campaignsView(root, signal) {
  const form = byId("submit");
  let shown;
  keepFresh(signal, async () => {
    const listing = await read("ui/campaigns", signal);
    if (clickUnderWay) await clickUnderWay; // A new row would move the others.
    signal.throwIfAborted();
    if (listing !== shown) listCampaigns(JSON.parse((shown = listing)), form.elements.from);
  });

  // Pressing Submit again after a lost answer must not start a second campaign.
  let idempotencyKey;
  form.addEventListener("input", () => (idempotencyKey = newKey()));
  onSubmit(form, async ({ file, text, from }) => {
    const [chosen] = file.files;
    if (chosen && text.value.trim()) throw new Error("Choose a file or paste its text, not both.");
    const query = new URLSearchParams({ filename: chosen?.name ?? "campaign" });
    if (from.value) query.set("from", from.value);
    const status = await callJson(`v1/campaigns?${query}`, {
      method: "POST",
      body: chosen ? await readChosen(file) : text.value,
      headers: idempotencyKey && { "Idempotency-Key": idempotencyKey },
    });
    if (!signal.aborted) location.hash = `#/campaigns/${status.id}`;
  });
}

function listCampaigns(campaigns, reusable) {
  byId("none").hidden = campaigns.length > 0;
  fillRows(
    byId("campaigns"),
    campaigns.map(({ id, name, team, submitted_at, share_done, progress, message }) => [
      id,
      element("a", { href: `#/campaigns/${id}` }, name),
      team,
      localTime(submitted_at),
      element("progress", { value: share_done, ariaLabel: "Progress" }),
      element("div", {}, progress, message ? element("p", { className: "notice" }, message) : ""),
    ]),
  );
  const offered = new Set([...reusable.options].map((option) => option.value));
  for (const { id, name } of campaigns) {
    if (!offered.delete(id)) reusable.add(new Option(`${name} (${id})`, id));
  }
  // One that is chosen stays, so that submitting is refused and does not start afresh in silence.
  for (const option of [...reusable.options]) {
    if (option.value && offered.has(option.value) && !option.selected) option.remove();
  }
}
