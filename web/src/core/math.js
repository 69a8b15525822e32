// Arithmetic that the views share.

/**
 * @param {number} value
 * @param {number} minimum
 * @param {number} maximum
 */
export function clamp(value, minimum, maximum) {
  return Math.max(minimum, Math.min(maximum, value));
}

/**
 * Returns the first index in `start..end` for which `isBefore` is false, by binary search.
 * @param {number} start
 * @param {number} end
 * @param {(index: number) => boolean} isBefore
 */
export function findPartitionPoint(start, end, isBefore) {
  while (start < end) {
    const middle = (start + end) >>> 1;
    if (isBefore(middle)) start = middle + 1;
    else end = middle;
  }
  return start;
}

/**
 * Returns the first index from `start` whose value is at least `value`.
 * @param {Float64Array | Uint32Array} sortedValues
 * @param {number} value
 * @param {number} [start]
 */
export function findLowerBound(sortedValues, value, start = 0) {
  return findPartitionPoint(start, sortedValues.length, (index) => sortedValues[index] < value);
}

/**
 * Rounds up to 1, 2 or 5 times a power of ten.
 * @param {number} value
 */
export function roundUpToStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((factor) => factor * power >= value) ?? 10);
}
