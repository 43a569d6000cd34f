"use strict";

/** The title of each of a mapping's keys that a draft may hold. */
const ANSWER_TITLES = {
  expect: "The quote's counts",
  sheets: "Sheets to read",
  columns: "The titles of each table's columns",
  quantity: "Columns that give a row's number of links",
  links_per_row: "Links in a row between switches",
  skip_rows: "Rows to leave out",
  labels: "Columns that only tell cables apart",
  skip_columns: "Columns that say nothing about the wiring",
  skip_remarks: "Notes that change nothing",
  ignore: "Devices or ports to leave out",
  switches: "Devices that are switches",
  hosts: "Hosts, in rank order",
  nics: "The port of each of a host's GPUs, or its ports in brackets",
  other_nics: "Hosts whose ports have other names",
  gbps: "Speeds of the GPUs' links, then of each tier's uplinks",
  uncabled_gpus: "Whether GPUs that lack cables are meant",
};

/** A list of words is shown without its brackets. */
const isOfWords = (value) => Array.isArray(value) && value.every((each) => typeof each !== "object");

/** What a field holds, as YAML. A list may be typed with its outer brackets or without. */
function answerIn({ value, dataset }) {
  const text = value.trim();
  const inner = text.replace(/"(\\.|[^"])*"/g, "").slice(1, -1);
  const isBracketed = /^\[.*\]$/.test(text) && !/[[\]]/.test(inner.replace(/\[[^[\]]*\]/g, ""));
  const isFlag = dataset.key === "skip_remarks" && /^(true|false)$/.test(text);
  return "list" in dataset && !isBracketed && !isFlag ? `[${text}]` : text;
}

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
    const [json, isList] = [JSON.stringify(value), Array.isArray(value)];
    const input = element("input", {
      value: isOfWords(value) ? json.slice(1, -1) : json,
      placeholder: isList ? "items, with commas between them" : "",
      dataset: { key, ...(isList && { list: "" }) },
    });
    return [...asked(key), element("label", {}, `${ANSWER_TITLES[key]} (${key})`, input)];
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
  const lines = fields("key").map((each) => `${each.dataset.key}: ${answerIn(each)}`);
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
