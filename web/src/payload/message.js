// A payload as structured values.

import { decodeRosMessage } from "./ros-decoder.js";
import { decodeBase64, decodeText } from "./text-formats.js";

/** @import { ChannelSchema } from "../core/api-types.js" */

/** @typedef {{name: string, fields: Record<string, unknown>}} RosMessage */

const MAX_LISTED_PATHS = 200;
const MAX_LISTED_ELEMENTS = 8;

/**
 * Returns `null` if there is no schema or it is for JSON, and throws if the message cannot be decoded.
 * @param {Uint8Array} bytes
 * @param {string | undefined} schemaJson The payload of the event type's schema entry.
 * @returns {RosMessage | null}
 */
export function decodeWithSchema(bytes, schemaJson) {
  if (!schemaJson) return null;
  /** @type {ChannelSchema} */
  const { message_encoding: encoding, schema } = JSON.parse(schemaJson);
  if (!schema || encoding === "json") return null;
  if (!["cdr ros2msg", "ros1 ros1msg"].includes(`${encoding} ${schema.encoding}`)) {
    throw new Error(
      `${encoding} messages with a ${schema.encoding} schema are not supported; export MCAP to read them`,
    );
  }
  const definition = new TextDecoder().decode(decodeBase64(schema.data_base64));
  const fields = decodeRosMessage(bytes, { name: schema.name, definition, isCdr: encoding === "cdr" });
  return { name: schema.name, fields };
}

/**
 * @param {unknown} value
 * @param {string[]} keys The path of `value`.
 * @returns {Generator<string>}
 */
function* iterateNumericPaths(value, keys) {
  if (["number", "bigint", "boolean"].includes(typeof value) && keys.length > 0) yield keys.join(".");
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return;
  for (const [key, child] of Object.entries(Array.isArray(value) ? value.slice(0, MAX_LISTED_ELEMENTS) : value)) {
    yield* iterateNumericPaths(child, [...keys, key]);
  }
}

/**
 * Returns paths of numbers in a JSON or ROS payload, as suggestions.
 * @param {Uint8Array} bytes
 * @param {string | undefined} schemaJson
 */
export function listNumericPaths(bytes, schemaJson) {
  try {
    const value = decodeWithSchema(bytes, schemaJson)?.fields ?? JSON.parse(decodeText(bytes) ?? "");
    return [...iterateNumericPaths(value, [])].slice(0, MAX_LISTED_PATHS);
  } catch {
    return [];
  }
}
