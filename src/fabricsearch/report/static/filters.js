"use strict";

const POWERS_OF_TEN = { "": 0, k: 3, m: 6, b: 9, ms: -3 };

const PARAMETERS = {
  cost: "max_cost",
  order_cost: "max_order",
  step_time_s: "max_step_time_s",
  resilience: "min_resilience",
  watts: "max_watts",
  gpu_price: "gpu_price",
};

/** The form of bounds, each named after what it bounds, and perhaps of a GPU's price. */
class Filters {
  constructor(form, onChange) {
    this.inputs = [...form.querySelectorAll("input")];
    for (const input of this.inputs) input.value = addressed().get(PARAMETERS[input.name]) ?? "";
    form.addEventListener("submit", (event) => event.preventDefault());
    form.addEventListener("input", () => {
      address(Object.fromEntries(this.inputs.map((i) => [PARAMETERS[i.name], i.value.trim()])));
      onChange();
    });
  }

  /** The fields that are set, as they were typed, by their names in the API. */
  get typed() {
    const set = this.inputs.filter((input) => input.value.trim());
    return Object.fromEntries(set.map((input) => [PARAMETERS[input.name], input.value.trim()]));
  }

  /** The same for the command line. They have been read as numbers, so they need no quotes. */
  get options() {
    const option = ([name, text]) =>
      `--${name.replace(/_s$/, "").replaceAll("_", "-")}=${text.replace(/[ $€£¥]/g, "")}`;
    return Object.entries(this.typed).map(option).join(" ");
  }

  /** What keeps a filter from being read, if anything does. */
  get problem() {
    return this.inputs.map((input) => input.validationMessage).find(Boolean);
  }

  /** A test of marks. */
  admission() {
    const tests = this.inputs.map(testOf);
    return (mark) => tests.every((test) => test(mark));
  }

  /** The titles of the filters that leave a mark out. */
  failedBy(mark) {
    const failed = this.inputs.filter((input) => !testOf(input)(mark));
    return failed.map((input) => input.labels[0].textContent.split(",")[0].trim().toLowerCase());
  }
}

/**
 * One filter's test of marks. A figure typed as the page shows it admits its wiring, however it
 * rounded. One that cannot be read admits nothing.
 */
function testOf(input) {
  const [field, bound] = [input.name, typedFigure(input)];
  if (!bound) return () => !input.value.trim();
  if (field === "gpu_price") return () => true;
  const sign = field === "resilience" ? -1 : 1;
  return (mark) => {
    if (mark[field] === null) return false;
    if (sign * mark[field] <= sign * bound.value) return true;
    const cell = mark.cells[SORT_FIELDS.indexOf(field)] ?? mark.order_shown;
    const shown = figure(cell, field === "resilience");
    return shown?.value === bound.value && shown.digits === bound.digits;
  };
}

const FIGURE =
  /^[$€£¥]?(-?(?:[1-9]\d{0,2}(?:,\d{3})+|\d*)(?:\.\d*)?(?:e[+-]?\d+)?) ?(ms|[kmb]?)[ws]?$/;

/** A number such as `60M`, `$60,000,000`, `6e7` or `900 kW`, or else null: see filters.py. */
function figure(text, small = false) {
  const plain = text.trim().toLowerCase();
  if ((small ? /[,kb]|m(?!s)/ : /^[^,.]*,\d+ ?[mb]/).test(plain)) return null;
  const [, number, multiple] = plain.match(FIGURE) ?? [];
  const digits = number?.replaceAll(",", "");
  const mayBeThousands = !(small || multiple || plain.endsWith("s"));
  if (mayBeThousands && /^[1-9]\d{0,2}\.\d{3}$/.test(digits)) return null;
  const [mantissa, exponent = 0] = digits?.split("e") ?? [];
  const value = Number(`${mantissa}e${Number(exponent) + POWERS_OF_TEN[multiple]}`);
  return Number.isNaN(value) ? null : { value, digits };
}

function typedFigure(input) {
  const small = ["step_time_s", "resilience"].includes(input.name);
  const [text, typed] = [input.value.trim(), figure(input.value, small)];
  const example = small ? "0.9" : "1.5M";
  const problem = `The filter "${text}" cannot be read. Type a number, such as ${example}.`;
  input.setCustomValidity(text && !typed ? problem : "");
  input.title = input.validationMessage;
  return typed;
}
