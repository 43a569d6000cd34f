"use strict";

/** List, create and revoke tokens. */
function tokensView(root, signal) {
  const form = byId("create");

  async function refresh() {
    const tokens = await callJson("v1/tokens", { signal });
    byId("tokens").replaceChildren(
      ...tokens.map(({ id, team, role, note, created_at }) => {
        const revoke = element("button", { dataset: { revoke: id } }, "Revoke");
        return tableRow(element("code", {}, id), team, role, note, localTime(created_at), revoke);
      }),
    );
  }
  attempt(form.querySelector(".primary"), refresh);

  onSubmit(form, async () => {
    const created = await callJson("v1/tokens", { json: Object.fromEntries(new FormData(form)) });
    byId("secret").textContent = created.secret;
    byId("created").hidden = false;
    await refresh();
  });
  onClick(root, "revoke", (id, button) => {
    if (!confirm(`Revoke token ${id}? Whatever uses it stops working.`)) return;
    attempt(button, () => call(`v1/tokens/${id}`, { method: "DELETE" }).then(refresh));
  });
}
