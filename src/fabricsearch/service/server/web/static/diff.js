"use strict";

/** Holds the campaign against another, at the page's GPU price and within its filters. */
function diffForm(id, ui, signal, question) {
  const [form, place] = [byId("diff"), byId("differences")];
  const choice = form.elements.other;
  async function listOthers() {
    const listed = new Set([...choice.options].map((option) => option.value)).add(id);
    for (const other of await readJson("ui/campaigns", signal)) {
      if (!listed.has(other.id)) choice.add(new Option(`${other.name} (${other.id})`, other.id));
    }
  }
  onSubmit(form, async () => {
    const query = new URLSearchParams({ ...question(), other: choice.value });
    address({ against: choice.value });
    fill(place, "<p>Scoring each pick under the other campaign…</p>");
    let html = "";
    try {
      html = await patiently(`${ui}/diff?${query}`, signal, () => signal.aborted);
    } finally {
      fill(place, html);
    }
  });
  const against = addressed().get("against");
  listOthers()
    .then(() => {
      choice.value = against ?? "";
      if (choice.value) form.requestSubmit();
    })
    .catch(() => choice.addEventListener("focus", () => listOthers().catch(() => {})));
}
