"use strict";

const RESILIENCE_COLOURS = [
  [171, 214, 96],
  [47, 172, 160],
  [33, 102, 172],
  [26, 32, 104],
];

function extent(values) {
  return values.reduce(
    ([low, high], v) => [Math.min(low, v), Math.max(high, v)],
    [Infinity, -Infinity],
  );
}

/** Fit values into the pixels `from` to `to`, with a margin. Gives `at(value)` and round `ticks`. */
function fitScale(values, from, to, { logarithmic = false, ticks = 6 } = {}) {
  const [warp, unwarp] = logarithmic ? [Math.log, Math.exp] : [Number, Number];
  const [least, most] = extent(values).map(warp);
  const margin = 0.06 * (most - least) || 0.01 * (logarithmic ? 1 : Math.abs(most)) || 0.01;
  const [low, high] = [least - margin, most + margin];
  const wide = logarithmic && high - low > Math.log(3);
  return {
    at: (value) => from + ((to - from) * (warp(value) - low)) / (high - low),
    ticks: (wide ? decadeTicks : evenTicks)(unwarp(low), unwarp(high), ticks),
  };
}

function evenTicks(low, high, most) {
  const decade = 10 ** Math.floor(Math.log10((high - low) / most));
  const step =
    decade * [1, 2, 5, 10].find((multiple) => (high - low) / (multiple * decade) <= most);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => (first + i) * step);
}

function decadeTicks(low, high, most) {
  const first = Math.floor(Math.log10(low));
  const decades = Array.from(
    { length: Math.ceil(Math.log10(high)) - first },
    (_, i) => 10 ** (first + i),
  );
  const choices = [[1, 1.5, 2, 3, 4, 5, 6, 8], [1, 1.5, 2, 3, 5, 7], [1, 2, 5], [1]].map(
    (multiples) =>
      decades
        .flatMap((d) => multiples.map((m) => m * d))
        .filter((tick) => low <= tick && tick <= high),
  );
  return choices.find((ticks) => ticks.length <= most) ?? choices.at(-1);
}

function tickText(value) {
  return (value + 0).toLocaleString("en", { notation: "compact", maximumSignificantDigits: 6 });
}

/** The colour at a share, from 0 to 1, of the way from the least resilient to the most. */
function resilienceColour(share) {
  const place = share * (RESILIENCE_COLOURS.length - 1);
  const [from, to] = [Math.floor, Math.ceil].map((round) => RESILIENCE_COLOURS[round(place)]);
  return `rgb(${from.map((channel, i) => Math.round(channel + (to[i] - channel) * (place % 1)))})`;
}
