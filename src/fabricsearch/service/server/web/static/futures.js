"use strict";

/**
 * Shows the last what-if, and asks for another at the page's GPU price and filters. It returns
 * what the explorer calls whenever the pick may have changed.
 */
function futuresPanel(api, ui, signal) {
  const [form, doing] = [byId("futures"), byId("futures-doing")];
  let [shown, question] = [{}, {}];
  async function load() {
    const { place, pick } = shown;
    const isStale = () => shown.pick !== pick;
    const path = `${ui}/firmness?${new URLSearchParams({ pick })}`;
    const html = await patiently(path, signal, isStale).catch(() => null);
    if (html && !isStale()) fill(place, html);
  }
  onSubmit(form, async ({ files, text }) => {
    const chosen = [...files.files].map(async (file) => ({
      filename: file.name,
      text: await textOf(file),
    }));
    const typed = text.value.trim() ? [{ filename: "future", text: text.value }] : [];
    const json = { files: [...(await Promise.all(chosen)), ...typed] };
    try {
      const path = `${api}/whatif?${new URLSearchParams(question)}`;
      const { problem } = await untilSettled(path, { json, signal }, (line) => {
        doing.textContent = `${line.doing}…`;
      });
      if (shown.place) await load();
      if (problem) throw new Error(`It is not settled: ${problem}`);
      shown.place?.scrollIntoView();
    } finally {
      doing.textContent = "";
    }
  });
  return (place, typed, pick) => {
    question = typed;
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
