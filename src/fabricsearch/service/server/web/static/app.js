"use strict";

const VIEWS = [
  [/^#\/campaigns\/([\w-]+)[.,;:!)/]*$/, "campaign", campaignView], // A link may end a sentence.
  [/^#\/campaigns\/./, "missing", () => {}],
  [/^#\/tokens$/, "tokens", tokensView],
  [/^/, "campaigns", campaignsView],
];

/** Aborting it stops whatever the current view keeps asking for. */
let leaving = new AbortController();

sitting = sessionStorage.getItem("sitting");

function enter(name) {
  const root = element("main", {}, byId(`${name}-view`).content.cloneNode(true));
  root.dataset.view = name;
  byId("view").replaceChildren(root);
  byId("session").hidden = name === "sign-in";
  entitle(root);
  return root;
}

/** Name the tab after the page's heading. */
function entitle(root) {
  const heading = root.querySelector("h1")?.textContent;
  document.title = heading ? `${heading} · fabricsearch` : "fabricsearch";
}

function signInView(signal, reason) {
  enter("sign-in");
  showProblem(byId("sign-in").querySelector(".notice"), reason);
  onSubmit(byId("sign-in"), async (fields) => {
    const token = fields.token.value.trim();
    const refusal = new Error("That token is wrong or revoked. Copy it again, or ask your admin.");
    if (!/^[\x20-\x7e]+$/.test(token)) throw refusal;
    await read("v1/whoami", signal, { token, patienceMs: 6 * ANSWER_MS }).catch((error) => {
      throw [400, 401].includes(error.status) ? refusal : error;
    });
    session.token = token;
    sitting = crypto.getRandomValues(new Uint32Array(2)).join("-");
    sessionStorage.setItem("sitting", sitting);
    await route();
  });
}

async function route(reason) {
  leaving.abort();
  const { signal } = (leaving = new AbortController());
  for (const alert of byId("alerts").children) showProblem(alert, null);
  if (!session.token) return signInView(signal, reason);
  byId("view").replaceChildren(); // The last page's buttons must not act under this address.
  while (!signal.aborted) {
    try {
      const identity = await readJson("v1/whoami", signal);
      signal.throwIfAborted();
      const hasTokens = ["admin", "team"].includes(identity.role);
      const allowed = VIEWS.filter(([, name]) => hasTokens || name !== "tokens");
      const [pattern, name, view] = allowed.find(([pattern]) => pattern.test(addressPath()));
      if (addressed().size) address({}); // The question is now this sitting's.
      byId("who").textContent = `${identity.team} (${identity.role})`;
      document.body.dataset.role = identity.role;
      byId("tokens-link").hidden = !hasTokens;
      showProblem(byId("problem"), null);
      return view(enter(name), signal, addressPath().match(pattern)[1]);
    } catch (error) {
      if (!signal.aborted) showProblem(byId("problem"), { message: `Trying again: ${error.message}` });
      await pause();
    }
  }
}

function signOut(reason) {
  session.token = null;
  // A team's question must not pass to the next user. That of another team's link is not theirs.
  const isAnothers = byId("view").firstElementChild?.dataset.view === "missing";
  const query = isAnothers ? String(addressed()) : "";
  history.replaceState(null, "", (addressPath() || "#") + (query && `?${query}`));
  sitting = null;
  sessionStorage.removeItem("sitting");
  byId("who").textContent = "";
  route(reason);
}

addEventListener("hashchange", () => {
  const isAnothers = history.state && history.state.sitting !== sitting;
  if (isAnothers) history.replaceState(null, "", addressPath() || "#");
  if (session.token) route(); // A sign-in routes when it ends.
});
addEventListener("signout", () =>
  signOut(new Error("You were signed out, as your token has been revoked. Ask your admin.")),
);
byId("sign-out").addEventListener("click", () => signOut());
route();
