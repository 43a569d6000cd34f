"use strict";

/** List, create and revoke tokens. */
function tokensView(root, signal) {
  const form = byId("create");

  let listed, lastCreated;
  let [lastAsked, lastAnswered] = [0, 0];
  async function refresh() {
    const turn = ++lastAsked;
    const listing = await read("v1/tokens", signal);
    if (signal.aborted || turn < lastAnswered) return;
    lastAnswered = turn;
    const tokens = JSON.parse(listing);
    const isGone = lastCreated?.turn < turn && !tokens.some(({ id }) => id === lastCreated.id);
    if (isGone) showSecret("");
    if (listing === listed) return;
    listed = listing;
    byId("tokens").replaceChildren(
      ...tokens.map(({ id, team, role, note, created_at }) => {
        const revoke = element("button", { dataset: { revoke: id } }, "Revoke");
        const created = created_at ? localTime(created_at) : "";
        return tableRow(element("code", {}, id), team, role, note, created, revoke);
      }),
    );
  }
  keepFresh(signal, refresh);

  function showSecret(secret) {
    root.querySelector("#secret").textContent = secret;
    root.querySelector("#created").hidden = !secret;
  }

  onSubmit(form, async () => {
    const created = await callJson("v1/tokens", { json: Object.fromEntries(new FormData(form)) });
    lastCreated = { id: created.id, turn: lastAsked };
    showSecret(created.secret);
    await refresh();
  });
  onClick(root, "revoke", (id, button) => {
    if (!confirm(`Revoke token ${id}? Whatever uses it stops working.`)) return;
    attempt(button, () => call(`v1/tokens/${id}`, { method: "DELETE" }).then(refresh));
  });
}
