"use strict";

/**
 * Shows the last what-if, and asks for another at the page's GPU price and filters. It returns
 * what the explorer calls whenever the pick may have changed.
 */
function futuresPanel(api, ui, signal, filtersNow) {
  const [form, doing, unfinished] = ["futures", "futures-doing", "futures-unfinished"].map(byId);
  let [shown, lastAsked] = [{}, 0];
  async function load() {
    const { place, pick } = shown;
    const turn = ++lastAsked;
    const isStale = () => turn !== lastAsked;
    const path = `${ui}/firmness?${new URLSearchParams({ pick })}`;
    const html = await patiently(path, signal, isStale).catch(() => null);
    if (html && !isStale()) fill(place, html);
  }
  // Another tab or a command may make a what-if at any time.
  (async () => {
    for (await pause(); !signal.aborted; await pause()) if (shown.place && !form.hidden) await load();
  })();
  async function ask(question, json) {
    remember({ whatIf: { api, question, json } });
    unfinished.hidden = true;
    try {
      const path = `${api}/whatif?${new URLSearchParams(question)}`;
      const { problem } = await untilSettled(path, { json, signal }, (line) => {
        doing.textContent = `${line.doing}…`;
      });
      if (shown.place) await load();
      if (problem) throw new Error(`It is not settled: ${problem}`);
      shown.place?.scrollIntoView();
      const isHidden = byId("firmness").hidden;
      doing.textContent = isHidden ? "The answer is saved, and is shown beside a pick by fine scores." : "";
    } catch (error) {
      doing.textContent = "";
      throw error;
    } finally {
      if (!signal.aborted) remember({ whatIf: null });
    }
  }
  // Its comparisons last only as long as its request, which a reload ends.
  const { whatIf } = remembered();
  unfinished.hidden = whatIf?.api !== api;
  unfinished.querySelector("button").addEventListener("click", () => {
    const again = () => ask(whatIf.question, whatIf.json);
    attempt(form.querySelector(".primary"), again, form.querySelector(".notice"));
  });
  onSubmit(form, async ({ files, text }) => {
    const { typed: question, problem: unreadable } = filtersNow();
    if (unreadable) throw new Error(unreadable);
    const chosen = [...files.files].map(async (file) => ({
      filename: file.name,
      text: await textOf(file),
    }));
    const typed = text.value.trim() ? [{ filename: "future", text: text.value }] : [];
    await ask(question, { files: [...(await Promise.all(chosen)), ...typed] });
  });
  return (place, pick) => {
    if (pick === shown.pick) return;
    shown = { place, pick };
    load();
  };
}

/** A campaign file is UTF-8, or UTF-16 with a byte-order mark. */
async function textOf(file) {
  const bytes = new Uint8Array(await file.arrayBuffer());
  const encoding = { 0xff: "utf-16le", 0xfe: "utf-16be" }[bytes[0]] ?? "utf-8";
  try {
    return new TextDecoder(encoding, { fatal: true }).decode(bytes);
  } catch {
    throw new Error(`${file.name} is not plain UTF-8 text. Save it as UTF-8.`);
  }
}
