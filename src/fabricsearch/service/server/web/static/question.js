"use strict";

/** A question is asked once its typing has paused for this long. */
const TYPING_MS = 600;

/** The service's answer to the question on the page. What the pick lacks is scored meanwhile. */
class Answers {
  /** `redraw()` is called whenever `to` would give something new. */
  constructor(api, ui, signal, redraw) {
    Object.assign(this, { api, ui, signal, redraw });
  }

  /**
   * The latest `PageAnswer` of pages.py to a question, if one has come, and what is being `done`
   * about it. With no question, any work for the last one ends.
   */
  to(question, page) {
    const query = question && String(new URLSearchParams(question));
    const [{ version }, isNew] = [page, query !== this.query];
    // Anything that anyone saves may change the answer.
    if (isNew || (version !== this.version && !this.isBusy)) {
      this.asking?.abort();
      Object.assign(this, { query, version, isBusy: Boolean(question) }, isNew && { answer: null });
      this.doing = question && "Asking the service…";
      if (question) this.ask(query, (this.asking = new AbortController()).signal);
    }
    return { answer: this.answer, doing: page.running && this.answer ? null : this.doing };
  }

  async ask(query, ours) {
    const signal = AbortSignal.any([this.signal, ours]);
    const tell = (news) => {
      signal.throwIfAborted();
      Object.assign(this, news);
      this.redraw();
    };
    const fetchAnswer = async () => {
      const text = await patiently(`${this.ui}/answer?${query}`, signal, () => false);
      tell({ answer: JSON.parse(text) });
    };
    try {
      await new Promise((resolve) => setTimeout(resolve, TYPING_MS));
      await fetchAnswer();
      let problem = null;
      if (this.answer.is_scorable) {
        ({ problem } = await this.settle(query, signal, (doing) => tell({ doing })));
        await fetchAnswer();
      }
      tell({ isBusy: false, doing: problem && `The pick could not be settled: ${problem}` });
    } catch (error) {
      if (!signal.aborted) tell({ isBusy: false, doing: error.message });
    }
  }

  async settle(query, signal, show) {
    if (document.body.dataset.role === "viewer") return { problem: "this token only reads" };
    return untilSettled(`${this.api}/question?${query}`, { signal }, (standing) => {
      const { stage, left, scored } = standing;
      if (standing.needs_copy) return show(`Choosing parts under the cap: ${scored} done…`);
      const rest = stage ? `, and ${left} left for ${stage} scores` : "";
      show(`Scoring the wirings that could win: ${scored} done${rest}…`);
    });
  }
}

/** The last line of a request's progress. It outlasts a node's outage, as a repeat carries on. */
async function untilSettled(path, options, show) {
  for (; ; await pause()) {
    try {
      const { body } = await call(path, { method: "POST", ...options });
      for await (const line of jsonLines(body)) {
        if (line.settled || line.problem) return line;
        show(line);
      }
    } catch (error) {
      if (!error.passing) throw error;
    }
  }
}

async function* jsonLines(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ; ) {
    const { done, value } = await reader.read().catch(unanswered);
    if (done) return;
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    yield* lines.map((line) => JSON.parse(line));
  }
}
