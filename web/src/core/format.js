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
