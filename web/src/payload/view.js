// An event's payload, in each format that applies to it.

import { formatBytes } from "../core/format.js";
import { setChildren, tags } from "../ui/dom.js";
import { saveFile } from "../ui/download.js";
import { createSwitch } from "../ui/widgets.js";
import { decodeRosMessage } from "./ros-decoder.js";
import { decodeBase64, decodeText, formatHex, formatMessage, indentJson } from "./text-formats.js";

/** @import { ChannelSchema, EventRow } from "../core/api-types.js" */

/** @typedef {{json: string | undefined, caveat?: string}} PayloadSchema The payload of a schema entry. */

const { button, div, h3, p, pre, section } = tags;
const MAX_SHOWN_CHARACTERS = 100_000;

/**
 * Returns the message as text, or `null` if the schema is for JSON.
 * @param {Uint8Array} bytes
 * @param {string} schemaJson The payload of the event type's schema entry.
 */
function decodeWithSchema(bytes, schemaJson) {
  /** @type {ChannelSchema} */
  const { message_encoding: encoding, schema } = JSON.parse(schemaJson);
  if (!schema || encoding === "json") return null;
  if (!["cdr ros2msg", "ros1 ros1msg"].includes(`${encoding} ${schema.encoding}`)) {
    throw new Error(
      `${encoding} messages with a ${schema.encoding} schema are not supported; export MCAP to read them`,
    );
  }
  const definition = new TextDecoder().decode(decodeBase64(schema.data_base64));
  const message = decodeRosMessage(bytes, { name: schema.name, definition, isCdr: encoding === "cdr" });
  return `# ${schema.name}\n${formatMessage(message)}`;
}

/**
 * @param {EventRow} event
 * @param {PayloadSchema} schema
 */
export function renderPayload(event, { json: schemaJson, caveat }) {
  if (!event.payload_base64) {
    const text = event.payload_base64 === null ? "Withheld or expired. Its digest is still in the chain." : "Empty.";
    return section(h3("Payload"), p({ class: "muted" }, text));
  }
  const bytes = decodeBase64(event.payload_base64);
  const text = decodeText(bytes);
  /** @type {Record<string, string | null>} */
  const formats = {
    ROS: null,
    JSON: text && indentJson(text),
    Text: text,
    Hex: formatHex(bytes.subarray(0, MAX_SHOWN_CHARACTERS / 4)),
  };
  let schemaProblem = null;
  try {
    formats.ROS = schemaJson ? decodeWithSchema(bytes, schemaJson) : null;
  } catch (error) {
    schemaProblem = p({ class: "callout warning" }, `Not decoded: ${/** @type {Error} */ (error).message}.`);
  }
  const output = pre({ tabindex: 0, role: "group", "aria-label": "Payload contents" });
  const showFormat = (/** @type {string} */ name) => {
    const contents = formats[name] ?? "";
    const isTruncated = contents.length > MAX_SHOWN_CHARACTERS;
    setChildren(
      output,
      contents.slice(0, MAX_SHOWN_CHARACTERS),
      isTruncated && "\n… Save the payload to see the rest.",
    );
  };
  const names = Object.keys(formats).filter((name) => formats[name] !== null);
  showFormat(names[0]);
  const savePayload = () => saveFile(new Blob([bytes]), `${event.robot}-${event.sequence}.bin`);
  return section(
    div(
      { class: "row" },
      h3("Payload"),
      button({ class: "link push-right", onclick: savePayload }, `Save ${formatBytes(bytes.length)}`),
      createSwitch(
        "Payload format",
        names.map((name) => [name, name]),
        names[0],
        showFormat,
      ).element,
    ),
    caveat && p({ class: "callout warning" }, caveat),
    schemaProblem,
    output,
  );
}
