"use strict";

/** List, create and revoke tokens. */
function tokensView(root, signal) {
  const form = byId("create");
  const others = document.body.dataset.role === "admin" ? ".for-teams" : ".for-admins";
  for (const part of form.querySelectorAll(others)) part.remove();

  let listed, lastCreated;
  let [lastAsked, lastAnswered] = [0, 0];
  async function refresh() {
    const turn = ++lastAsked;
    const listing = await read("v1/tokens", signal);
    if (clickUnderWay) await clickUnderWay;
    if (signal.aborted || turn < lastAnswered) return;
    lastAnswered = turn;
    const tokens = JSON.parse(listing);
    const isGone = lastCreated?.turn < turn && !tokens.some(({ id }) => id === lastCreated.id);
    if (isGone) showSecret("");
    if (listing === listed) return;
    listed = listing;
    fillRows(
      byId("tokens"),
      tokens.map(({ id, team, role, note, created_at, only_teams }) => {
        const revoke = element("button", { dataset: { revoke: id } }, "Revoke");
        const created = created_at ? localTime(created_at) : "";
        const rights = only_teams ? `${role}, only for ${only_teams.join(", ")}` : role;
        return [id, element("code", {}, id), team, rights, note, created, revoke];
      }),
    );
  }
  keepFresh(signal, refresh);

  function showSecret(secret) {
    root.querySelector("#secret").textContent = secret;
    root.querySelector("#created").hidden = !secret;
  }

  onSubmit(form, async () => {
    const json = Object.fromEntries(new FormData(form));
    json.only_teams = (json.only_teams ?? "").split("\n").filter((team) => team.trim());
    const created = await callJson("v1/tokens", { json });
    lastCreated = { id: created.id, turn: lastAsked };
    showSecret(created.secret);
    await refresh();
  });
  onClick(root, "revoke", (id, button) => {
    if (!confirm(`Revoke token ${id}? Whatever uses it stops working.`)) return;
    attempt(button, () => call(`v1/tokens/${id}`, { method: "DELETE" }).then(refresh));
  });
}
