"use strict";

/** Returns what keeps the vendors' claims in step with a finished campaign's pick. */
function claimsPanel(ui, signal) {
  const place = byId("claims");
  let shown = {};
  async function load(own, query) {
    const isStale = () => shown !== own || signal.aborted;
    await new Promise((resolve) => setTimeout(resolve, TYPING_MS));
    if (isStale()) return;
    const problem = ({ message }) => element("p", { className: "notice" }, message).outerHTML;
    const html = await patiently(`${ui}/claims?${query}`, signal, isStale).catch(problem);
    if (isStale()) return;
    fill(place, (own.html = html));
    place.hidden = !html;
  }
  return ({ has_claims, running, stage, version }, typed, pick) => {
    const query = String(new URLSearchParams(typed));
    const subject = has_claims && !running && stage === "fine" && `${pick} ${query}`;
    if (subject !== shown.subject || version !== shown.version) {
      const html = subject === shown.subject ? shown.html : "<p>Weighing the vendors' claims…</p>";
      shown = { subject, version, html };
      fill(place, html);
      if (subject) load(shown, query);
    }
    place.hidden = !(subject && shown.html);
  };
}
