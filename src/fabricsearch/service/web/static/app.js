"use strict";

const VIEWS = [
  [/^#\/campaigns\/([\w-]+)$/, "campaign", campaignView],
  [/^#\/tokens$/, "tokens", tokensView],
  [/^/, "campaigns", campaignsView],
];

/** Aborting it stops whatever the current view keeps asking for. */
let leaving = new AbortController();

function enter(name) {
  const root = element("main", {}, byId(`${name}-view`).content.cloneNode(true));
  byId("view").replaceChildren(root);
  byId("session").hidden = name === "sign-in";
  return root;
}

function signInView() {
  enter("sign-in");
  onSubmit(byId("sign-in"), async (fields) => {
    const token = fields.token.value.trim();
    await call("v1/whoami", { token });
    session.token = token;
    await route();
  });
}

async function route() {
  leaving.abort();
  const { signal } = (leaving = new AbortController());
  showProblem(byId("problem"), null);
  if (!session.token) return signInView();
  try {
    const identity = await callJson("v1/whoami", { signal });
    const [pattern, name, view] = VIEWS.find(([pattern]) => pattern.test(location.hash));
    byId("who").textContent = `${identity.team} (${identity.role})`;
    byId("tokens-link").hidden = identity.role !== "admin";
    view(enter(name), signal, location.hash.match(pattern)[1]);
  } catch (error) {
    if (!signal.aborted) showProblem(byId("problem"), error);
  }
}

function signOut() {
  session.token = null;
  route();
}

addEventListener("hashchange", route);
addEventListener("signout", signOut);
byId("sign-out").addEventListener("click", signOut);
route();
