"use strict";

/** A file's drafted mapping as fields, with each question above its proposed answer. */
function answerFields({ values, questions }, areCountsTyped) {
  const { file, confirmed, expect, rows = {}, ...others } = values;
  const asked = (key) =>
    questions.filter((each) => each.key === key).map(({ text }) => element("p", {}, text));
  const choice = ([name, value]) => {
    const options = [new Option("Cables of the fabric", "keep"), new Option("Left out", "skip")];
    const select = element("select", { dataset: { row: name } }, ...options);
    return element("label", {}, name, Object.assign(select, { value }));
  };
  const entry = ([key, value]) => {
    const input = element("input", { value: JSON.stringify(value), dataset: { key } });
    return [...asked(key), element("label", {}, key, input)];
  };
  const counts = expect.links === null || areCountsTyped ? {} : { expect };
  const entries = Object.entries({ ...counts, ignore: [], ...others });
  entries.sort(([a], [b]) => asked(b).length - asked(a).length);
  return [
    ...asked("file"),
    ...asked("rows"),
    ...Object.entries(rows).map(choice),
    ...entries.flatMap(entry),
  ];
}

/** The mapping that those fields now hold. JSON is YAML too. */
function answeredMapping(place, digest) {
  const fields = (name) => [...place.querySelectorAll(`[data-${name}]`)];
  const rows = Object.fromEntries(fields("row").map((each) => [each.dataset.row, each.value]));
  const lines = fields("key").map((each) => `${each.dataset.key}: ${each.value}`);
  return [`file: ${digest}`, `rows: ${JSON.stringify(rows)}`, ...lines].join("\n");
}

function withCounts(mapping, { switches, links }) {
  if (!switches.value && !links.value) return mapping;
  if (!switches.value || !links.value) throw new Error("Give both of the quote's counts, or none.");
  const others = mapping.replace(/^expect:.*(\n .*)*/m, "");
  return `${others}\nexpect: {switches: ${switches.valueAsNumber}, links: ${links.valueAsNumber}}\n`;
}

/** The form for a vendor's file. `score` takes a design and its name, and returns its result. */
function proposalForm(api, score) {
  const [form, answers, saved] = ["score", "answers", "saved-mapping"].map(byId);
  const [notice, fields] = [form.querySelector(".notice"), form.elements];
  let draft;
  function show(next) {
    draft = next;
    answers.replaceChildren(...(draft ? answerFields(draft, Boolean(fields.links.value)) : []));
    fields.mapping.parentElement.hidden = Boolean(draft);
    form.querySelector(".primary").textContent = draft ? "Confirm and score it" : "Score it";
  }
  /** A file that is refused may only need answers. Those that were given stay in view. */
  async function ask(design, refusal) {
    if (!form.isConnected) throw refusal; // Whoever is signed in now did not send it.
    if (refusal.passing || !refusal.message.startsWith("cable list:")) throw refusal;
    const next = await callJson(`${api}/imports`, { json: { design } });
    if (!next.questions.length) throw refusal;
    show({ ...next, questions: [...(draft?.questions ?? []), ...next.questions] });
    const problem = next.problem ? `\nWith them as they are, ${next.problem}` : "";
    throw new Error(`The file has more than one reading. Check the answers above.${problem}`);
  }

  fields.file.addEventListener("change", () => show(undefined));
  onSubmit(form, async ({ file, title }) => {
    showNotes(notice, []);
    saved.hidden = true;
    const given = draft ? answeredMapping(answers, draft.values.file) : fields.mapping.value;
    const mapping = withCounts(given, fields);
    const design = { kind: "cables", file: await base64Of(await readChosen(file)), mapping };
    if (fields.offer.value) design.offer = fields.offer.value;
    const [{ name }] = file.files;
    const shownAs = title.value.trim() || [...name].slice(0, title.maxLength).join("");
    const result = await score(design, shownAs).catch((refusal) => ask(design, refusal));
    // A running search redraws the verdict, so the form keeps what was inferred too.
    showNotes(notice, result.inferred ?? []);
    saved.href = `data:application/yaml,${encodeURIComponent(mapping)}`;
    saved.download = `${name.replace(/\.[^.]*$/, "")}.mapping.yaml`;
    saved.hidden = !draft;
    form.reset();
    show(undefined);
  });
}
