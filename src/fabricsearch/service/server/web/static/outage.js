"use strict";

/** Answer the form in each wiring's panel that asks about an outage. */
function outageForms(root, pathOf, signal) {
  root.addEventListener("submit", (event) => {
    const form = event.target.closest("form.outage");
    if (!form) return;
    event.preventDefault();
    const answer = form.parentElement.querySelector(".outage-answer");
    const query = new URLSearchParams(new FormData(form));
    const path = `${pathOf(form.closest(".design").dataset)}/outage?${query}`;
    const ask = async () => {
      fill(answer, "");
      fill(answer, await patiently(path, signal, () => !form.isConnected));
    };
    attempt(form.querySelector("button"), ask, form.querySelector(".notice"));
  });
}
