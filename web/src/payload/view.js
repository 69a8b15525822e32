// An event's payload, in each format that applies to it.

import { formatBytes } from "../core/format.js";
import { CanvasSurface } from "../ui/canvas-surface.js";
import { setChildren, tags } from "../ui/dom.js";
import { saveFile } from "../ui/download.js";
import { createSwitch } from "../ui/widgets.js";
import { decodeWithSchema } from "./message.js";
import { decodeReading, paintReading } from "./reading.js";
import { decodeBase64, decodeText, formatHex, formatMessage, indentJson } from "./text-formats.js";

/** @import { EventRow } from "../core/api-types.js" */

/** @typedef {{json: string | undefined, caveat?: string}} PayloadSchema The payload of a schema entry. */

const { button, div, h3, p, pre, section } = tags;
const MAX_SHOWN_CHARACTERS = 100_000;

/**
 * Returns a drawing of an image or a laser scan, and nothing for another payload.
 * @param {Uint8Array<ArrayBuffer>} bytes
 * @param {string | undefined} schemaJson
 * @param {AbortSignal} signal
 */
async function renderReading(bytes, schemaJson, signal) {
  const reading = await decodeReading(bytes, schemaJson);
  if (!reading) return null;
  const element = tags.canvas({ class: "reading", role: "img", "aria-label": reading.description });
  /** @type {CanvasSurface} */
  const surface = new CanvasSurface(element, () => paintReading(surface, reading), signal);
  return element;
}

/** @param {EventRow} event */
function describeAbsentPayload({ payload_base64: text, payload_deferred: isDeferred }) {
  if (isDeferred) return "Deferred: it is still on the robot, or gone. Its digest is in the chain.";
  return text === null ? "Withheld or expired. Its digest is still in the chain." : "Empty.";
}

/**
 * @param {EventRow} event
 * @param {PayloadSchema} schema
 * @param {AbortSignal} signal
 */
export async function renderPayload(event, { json: schemaJson, caveat }, signal) {
  if (!event.payload_base64) return section(h3("Payload"), p({ class: "muted" }, describeAbsentPayload(event)));
  const bytes = decodeBase64(event.payload_base64);
  const text = decodeText(bytes);
  /** @type {Record<string, string | null>} */
  const formats = {
    ROS: null,
    JSON: text && indentJson(text),
    Text: text,
    Hex: formatHex(bytes.subarray(0, MAX_SHOWN_CHARACTERS / 4)),
  };
  let [schemaProblem, drawing] = /** @type {(HTMLElement | null)[]} */ ([null, null]);
  try {
    const message = decodeWithSchema(bytes, schemaJson);
    formats.ROS = message && `# ${message.name}\n${formatMessage(message.fields)}`;
    drawing = await renderReading(bytes, schemaJson, signal);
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
    drawing,
    output,
  );
}
