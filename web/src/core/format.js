// Numbers and recorded text as people read them.

/** @type {[number, string][]} */
const DURATION_UNITS = [
  [31_557_600_000, "years"],
  [86_400_000, "d"],
  [3_600_000, "h"],
  [60_000, "min"],
  [1000, "s"],
  [1, "ms"],
  [0.001, "µs"],
];
/** @type {[number, string][]} */
const BYTE_UNITS = [
  [1e9, "GB"],
  [1e6, "MB"],
  [1e3, "kB"],
  [1, "B"],
];

/**
 * @param {number} value
 * @param {[number, string][]} units In descending order.
 */
function formatWithUnit(value, units) {
  const [size, unit] = units.find(([size]) => value >= size * 0.9995) ?? units[units.length - 1];
  return `${Number((value / size).toFixed(value < 10 * size ? 1 : 0))} ${unit}`;
}

/** @param {number} durationMs Its sign is ignored. */
export function formatDuration(durationMs) {
  return formatWithUnit(Math.abs(durationMs), DURATION_UNITS);
}

/** @param {number} offsetMs */
export function formatOffset(offsetMs) {
  return `${offsetMs < 0 ? "−" : "+"}${formatDuration(offsetMs)}`;
}

/** A clock error is shown as one value if its bounds are within this share of that value. */
const MAX_RELATIVE_UNCERTAINTY = 0.1;

/**
 * Returns the middle of the bounds of a clock's error, or `null` if they are too wide for one value.
 * @param {[number, number]} bounds
 */
function findClockError([min, max]) {
  const middle = (min + max) / 2;
  return max - middle <= MAX_RELATIVE_UNCERTAINTY * Math.abs(middle) ? middle : null;
}

/** @param {[number, number]} bounds Of a wall clock minus the true time, in milliseconds. */
export function formatClockError(bounds) {
  const [error, [min, max]] = [findClockError(bounds), bounds];
  if (error !== null) return formatOffset(error);
  if (min <= 0 && max >= 0) return `within ${formatDuration(Math.max(-min, max))}`;
  return `${formatOffset(min)} to ${formatOffset(max)}`;
}

/** @param {[number, number]} bounds Like those of `formatClockError`. */
export function describeClockError(bounds) {
  const [error, [min, max]] = [findClockError(bounds), bounds];
  if (min <= 0 && max >= 0) return formatClockError(bounds);
  const amount = error === null ? `at least ${formatDuration(max < 0 ? max : min)}` : formatDuration(error);
  return `${amount} ${max < 0 ? "behind" : "ahead"}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  return formatWithUnit(byteCount, BYTE_UNITS);
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en-US")} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Makes control and bidirectional formatting characters visible, so that recorded text can neither
 * hide nor reorder the text around it.
 * @param {string} text
 */
export function escapeControlCharacters(text) {
  return text.replace(
    /(?![\t\n\r])[\p{Cc}\p{Bidi_Control}]/gu,
    (character) => `\\u{${character.charCodeAt(0).toString(16)}}`,
  );
}
