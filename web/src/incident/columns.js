// Decodes the response of `POST /v1/timeline`, each column as soon as its bytes have arrived.

const COLUMN_ALIGNMENT = 8;
const COLUMN_TYPES = {
  time: Float64Array,
  wall_time: Float64Array,
  earliest_offset: Float32Array,
  latest_offset: Float32Array,
  time_basis: Uint8Array,
  sequence: BigUint64Array,
  hash_prefix: Uint32Array,
  type_index: Uint32Array,
  schema: Uint32Array,
  flags: Uint8Array,
  pose_event: Uint32Array,
  pose: Float64Array,
  edge_cause: Uint32Array,
  edge_effect: Uint32Array,
  edge_kind: Uint8Array,
};

/**
 * @import { Header } from "./model.js"
 * @typedef {{[Name in keyof typeof COLUMN_TYPES]: (typeof COLUMN_TYPES)[Name]["prototype"]}} Columns
 * @typedef {{header: Header, columns: Columns}} TimelineContents
 */

/**
 * Returns the elements of a column that is stored as differences, grouped by byte position.
 * @param {Uint8Array} filtered
 * @param {number} width Of an element, in bytes.
 */
function reverseByteDelta(filtered, width) {
  const bytes = new Uint8Array(filtered.length);
  for (let byteIndex = 0, source = 0, value = 0; byteIndex < width; byteIndex++) {
    for (let target = byteIndex; target < bytes.length; target += width) {
      bytes[target] = value = (value + filtered[source++]) & 0xff;
    }
  }
  return bytes;
}

/**
 * Yields each buffer that the next bytes of the response must fill.
 * @returns {Generator<Uint8Array, TimelineContents>}
 */
function* parseResponse() {
  const lengthBytes = new Uint8Array(4);
  yield lengthBytes;
  const headerBytes = new Uint8Array(new DataView(lengthBytes.buffer).getUint32(0, true));
  yield headerBytes;
  /** @type {Header} */
  const header = JSON.parse(new TextDecoder().decode(headerBytes));
  /** @type {Record<string, unknown>} */
  const columns = {};
  let previousLength = lengthBytes.length + headerBytes.length;
  for (const [name, byteLength] of header.columns) {
    yield new Uint8Array(-previousLength & (COLUMN_ALIGNMENT - 1));
    const [bytes, ArrayType] = [new Uint8Array(byteLength), COLUMN_TYPES[/** @type {keyof Columns} */ (name)]];
    yield bytes;
    const { buffer } = header.byte_delta ? reverseByteDelta(bytes, ArrayType.BYTES_PER_ELEMENT) : bytes;
    [columns[name], previousLength] = [new ArrayType(buffer), byteLength];
  }
  return { header, columns: /** @type {Columns} */ (columns) };
}

export class TimelineDecoder {
  #parser = parseResponse();
  /** What remains of the buffer that is being filled, or the result. */
  #step = this.#parser.next();

  /** @param {Uint8Array} chunk The next bytes of the response. */
  addChunk(chunk) {
    while (!this.#step.done) {
      const [target, source] = [this.#step.value, chunk.subarray(0, this.#step.value.length)];
      target.set(source);
      if (source.length < target.length) {
        this.#step.value = target.subarray(source.length);
        return;
      }
      [chunk, this.#step] = [chunk.subarray(source.length), this.#parser.next()];
    }
  }

  finish() {
    if (!this.#step.done) throw new Error("The timeline ended early.");
    return this.#step.value;
  }
}
