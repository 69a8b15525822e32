// Decodes a ROS 1 or ROS 2 (CDR) message by its recorded schema. Both are untrusted, so the work is
// bounded by the payload's length.

import { normalizeTypeName, parseRosSchema } from "./ros-schema.js";

/** @import { Field } from "./ros-schema.js" */

/**
 * The size and the `DataView` method of each numeric type.
 * @type {Map<string, [number, Extract<keyof DataView, `get${string}`>]>}
 */
const NUMERIC_TYPES = new Map([
  ["int8", [1, "getInt8"]],
  ["uint8", [1, "getUint8"]],
  ["char", [1, "getUint8"]],
  ["int16", [2, "getInt16"]],
  ["uint16", [2, "getUint16"]],
  ["int32", [4, "getInt32"]],
  ["uint32", [4, "getUint32"]],
  ["int64", [8, "getBigInt64"]],
  ["uint64", [8, "getBigUint64"]],
  ["float32", [4, "getFloat32"]],
  ["float64", [8, "getFloat64"]],
]);
const CDR_HEADER_BYTES = 4;
const MAX_DEPTH = 64;

/**
 * Returns the shortest decimal that is the same 32-bit float as `value`.
 * @param {number} value
 */
function shortenFloat32(value) {
  const candidates = [6, 7, 8, 9].map((digitCount) => Number(value.toPrecision(digitCount)));
  return candidates.find((candidate) => Math.fround(candidate) === value) ?? value;
}

class MessageReader {
  offset = 0;

  /**
   * @param {Map<string, Field[]>} types
   * @param {Uint8Array} payload
   * @param {boolean} isCdr
   */
  constructor(types, payload, isCdr) {
    if (isCdr && (payload.length < CDR_HEADER_BYTES || payload[0] !== 0 || payload[1] > 1)) {
      throw new Error("the payload does not start with a plain CDR header");
    }
    this.types = types;
    this.isCdr = isCdr;
    this.isLittleEndian = !isCdr || payload[1] === 1;
    this.bytes = payload.subarray(isCdr ? CDR_HEADER_BYTES : 0);
    this.view = new DataView(this.bytes.buffer, this.bytes.byteOffset, this.bytes.length);
    // Nested empty messages consume no bytes.
    this.remainingFieldCount = 10_000 + 4 * payload.length;
  }

  /**
   * Returns the offset of the next `byteCount` bytes.
   * @param {number} byteCount
   */
  consumeBytes(byteCount) {
    if (this.offset + byteCount > this.bytes.length) throw new Error("the payload is shorter than its schema says");
    this.offset += byteCount;
    return this.offset - byteCount;
  }

  /**
   * @param {string} type
   * @param {number} depth
   * @returns {unknown}
   */
  readValue(type, depth) {
    const numericType = NUMERIC_TYPES.get(type);
    if (numericType) {
      const [size, method] = numericType;
      if (this.isCdr) this.offset += -this.offset & (size - 1);
      const value = this.view[method](this.consumeBytes(size), this.isLittleEndian);
      return type === "float32" ? shortenFloat32(Number(value)) : value;
    }
    switch (type) {
      case "bool":
        return this.readValue("uint8", depth) !== 0;
      case "byte":
        return this.readValue(this.isCdr ? "uint8" : "int8", depth);
      case "time":
      case "duration": {
        const integerType = type === "time" ? "uint32" : "int32";
        return { secs: this.readValue(integerType, depth), nsecs: this.readValue(integerType, depth) };
      }
      case "string": {
        const start = this.consumeBytes(Number(this.readValue("uint32", depth)));
        const terminatorLength = Number(this.isCdr);
        return new TextDecoder().decode(this.bytes.subarray(start, this.offset - terminatorLength));
      }
      default:
        return this.readMessage(type, depth + 1);
    }
  }

  /**
   * @param {string} type
   * @param {number} depth
   */
  readMessage(type, depth) {
    const fields = this.types.get(type);
    if (!fields) throw new Error(`the type ${type} is not defined or not supported`);
    if (depth > MAX_DEPTH) throw new Error(`the schema nests more than ${MAX_DEPTH} types`);
    // ROS 2 gives an empty message one placeholder byte.
    if (this.isCdr && fields.length === 0) this.consumeBytes(1);
    return Object.fromEntries(fields.map((field) => [field.name, this.readField(field, depth)]));
  }

  /**
   * @param {Field} field
   * @param {number} depth
   */
  readField({ type, arrayLength }, depth) {
    const length = arrayLength === "variable" ? Number(this.readValue("uint32", depth)) : arrayLength;
    this.remainingFieldCount -= length || 1;
    if (this.remainingFieldCount < 0) throw new Error("the schema describes more values than the payload can hold");
    if (length !== null && type === "uint8") return this.bytes.subarray(this.consumeBytes(length), this.offset);
    return length === null ? this.readValue(type, depth) : Array.from({ length }, () => this.readValue(type, depth));
  }
}

/**
 * @param {Uint8Array} payload
 * @param {{name: string, definition: string, isCdr: boolean}} schema
 */
export function decodeRosMessage(payload, { name, definition, isCdr }) {
  const reader = new MessageReader(parseRosSchema(name, definition), payload, isCdr);
  const message = reader.readMessage(normalizeTypeName(name), 0);
  const [extraCount, maxPadding] = [reader.bytes.length - reader.offset, isCdr ? 3 : 0];
  if (extraCount > maxPadding) throw new Error(`the payload is ${extraCount} bytes longer than its schema says`);
  return message;
}
