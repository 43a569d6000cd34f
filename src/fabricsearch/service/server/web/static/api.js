"use strict";

const POLL_MS = 2000;
/** How long a read that should be quick may take, before it counts as unanswered. */
const ANSWER_MS = 10_000;

const NO_MAJORITY = "Too few of the cluster's nodes answer. Saved results are safe. Ask your admin.";

/** The token lives in this tab's storage, and travels only in a header: there is no cookie. */
const session = {
  get token() {
    return sessionStorage.getItem("token");
  },
  set token(value) {
    if (value) sessionStorage.setItem("token", value);
    else sessionStorage.removeItem("token");
  },
};

const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Call the service. `json` is a body to encode. A refusal throws, with the service's message. */
async function call(path, { json, headers, token = session.token, ...options } = {}) {
  const request = new Request(path, {
    ...(json && { method: "POST", body: JSON.stringify(json) }),
    ...options,
    headers: { Authorization: `Bearer ${token}`, ...headers },
  });
  // A browser may send a request again by itself, if a connection closes without an answer.
  if (request.method === "POST" && !request.headers.has("Idempotency-Key")) {
    request.headers.set("Idempotency-Key", newKey());
  }
  const response = await fetch(request).catch(unanswered);
  if (response.ok) return response;
  const isRevoked = response.status === 401 && token && token === session.token;
  if (isRevoked) dispatchEvent(new Event("signout"));
  const passing = response.status >= 502 && response.status <= 504;
  const { error } = await response.json().catch(() => ({ error: `HTTP ${response.status}` }));
  const message = error.startsWith("no majority") ? NO_MAJORITY : error;
  throw Object.assign(new Error(message), { passing, status: response.status });
}

function unanswered(error) {
  if (!(error instanceof TypeError || error.name === "TimeoutError")) throw error;
  throw Object.assign(new Error(`${location.host} does not answer.`), { passing: true });
}

/** The text of a quick read. It is given up once nothing has arrived for a while. */
async function read(path, signal, { token = session.token, patienceMs = ANSWER_MS } = {}) {
  const silence = new AbortController();
  let timer;
  const wait = () => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(new DOMException("", "TimeoutError")), patienceMs);
  };
  wait();
  try {
    const { body } = await call(path, { token, signal: AbortSignal.any([signal, silence.signal]) });
    const reader = body.pipeThrough(new TextDecoderStream()).getReader();
    for (let text = ""; ; ) {
      wait();
      const { done, value } = await reader.read().catch(unanswered);
      if (done) return text;
      text += value;
    }
  } finally {
    clearTimeout(timer);
  }
}

const readJson = async (...request) => JSON.parse(await read(...request));

/** A part of a page that is slow to make. It outlasts a node's outage, unless it is `unwanted`. */
async function patiently(path, signal, unwanted) {
  for (;;) {
    try {
      return await (await call(path, { signal })).text().catch(unanswered);
    } catch (error) {
      if (!error.passing) throw error;
      await pause();
      if (unwanted()) throw error;
    }
  }
}

const pause = () => new Promise((resolve) => setTimeout(resolve, POLL_MS));

const callJson = async (path, options) => (await call(path, options)).json();

/** Save a file, and return what its user must know. */
async function download(path) {
  const response = await call(path);
  const [, name] = response.headers.get("Content-Disposition").match(/filename="(.*)"/);
  const href = URL.createObjectURL(await response.blob());
  element("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
  return JSON.parse(response.headers.get("Export-Notes") ?? "[]");
}

/** The contents of a chosen file. No browser reads one that has changed since it was chosen. */
async function readChosen(input) {
  const [file] = input.files;
  try {
    return new Blob([await file.arrayBuffer()]);
  } catch {
    input.value = "";
    input.addEventListener("change", () => input.form.requestSubmit(), { once: true });
    input.click();
    throw new Error(`${file.name} has changed or moved. Choose it again, and it is sent at once.`);
  }
}

function base64Of(blob) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result.split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(blob);
  });
}

/** Show these lines after `place`, in place of the last ones shown there. */
function showNotes(place, lines) {
  if (place.nextElementSibling?.matches(".notes")) place.nextElementSibling.remove();
  if (!lines.length) return;
  const properties = { className: "notice notes", role: "status", dataset: { kept: "" } };
  place.after(element("p", properties, lines.join("\n")));
}

function showProblem(place, error) {
  place.hidden = !error;
  place.textContent = error?.message ?? "";
}

/**
 * Run what a button does, and keep it from being pressed twice. A failure stays in `place` until
 * the next attempt. One that is shown away from its button names the button.
 */
async function attempt(button, action, place = byId("failure")) {
  const view = button.closest("main");
  button.disabled = true;
  showProblem(place, null);
  try {
    await action();
  } catch (error) {
    const isAway = button.matches("button") && place.id === "failure";
    const outcome = error.passing ? "may not have worked" : "failed";
    const message = `${isAway ? `“${button.textContent}” ${outcome}: ` : ""}${error.message}`;
    // A view that has been left must not show it on another page.
    if (view.isConnected) showProblem(Object.assign(place, { button }), { message });
  } finally {
    button.disabled = false;
  }
}

function onSubmit(form, action) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    attempt(
      form.querySelector(".primary"),
      () => action(form.elements),
      form.querySelector(".notice"),
    );
  });
}

/** Call `refresh` now and then until `signal` aborts, carrying on through a node's outage. */
async function keepFresh(signal, refresh) {
  for (let failed = false; !signal.aborted;) {
    try {
      await refresh();
      if (failed && !signal.aborted) showProblem(byId("problem"), null);
      failed = false;
    } catch (error) {
      failed = true;
      if (!signal.aborted)
        showProblem(byId("problem"), { message: `Not up to date: ${error.message}` });
    }
    await pause();
  }
}

const localTime = (unixTime) => new Date(unixTime * 1000).toLocaleString();
/** Show rows, each a key and its cells. */
function fillRows(body, rows) {
  const cell = (content) => element("td", {}, content);
  const row = ([key, ...contents]) => element("tr", { dataset: { key } }, ...contents.map(cell));
  redraw(body, ...rows.map(row));
}
