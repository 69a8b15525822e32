// Payloads as text.

const HEX_ROW_BYTES = 8;
const MAX_INDENT_DEPTH = 32;
const MAX_LISTED_BYTES = 256;

/** @param {string} text */
export function decodeBase64(text) {
  const characters = atob(text);
  // For an image, this is many times faster than `Uint8Array.from`.
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return bytes;
}

/**
 * Returns `null` unless `bytes` are UTF-8 text.
 * @param {Uint8Array} bytes
 */
export function decodeText(bytes) {
  try {
    return bytes.includes(0) ? null : new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return null;
  }
}

/**
 * Indents JSON, or returns `null` for other text. It changes only whitespace, whereas parsing would
 * round large integers and drop duplicate keys.
 * @param {string} text
 */
export function indentJson(text) {
  try {
    JSON.parse(text);
  } catch {
    return null;
  }
  let depth = 0;
  const breakLine = () => `\n${"  ".repeat(Math.min(depth, MAX_INDENT_DEPTH))}`;
  return text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|\{\s*\}|\[\s*\]|[{}[\],:]|\s+/g, (token) => {
    if (token === "{" || token === "[") depth += 1;
    if (token === "}" || token === "]") depth -= 1;
    if (token === "{" || token === "[" || token === ",") return token + breakLine();
    if (token === "}" || token === "]") return breakLine() + token;
    return token === ":" ? ": " : token.trim();
  });
}

/** @param {Uint8Array} bytes */
export function formatHex(bytes) {
  const rows = Array.from({ length: Math.ceil(bytes.length / HEX_ROW_BYTES) }, (_, rowIndex) => {
    const offset = rowIndex * HEX_ROW_BYTES;
    const row = [...bytes.subarray(offset, offset + HEX_ROW_BYTES)];
    const digits = row.map((byte) => byte.toString(16).padStart(2, "0")).join(" ");
    const characters = String.fromCharCode(...row).replace(/[^ -~]/g, ".");
    return `${offset.toString(16).padStart(4, "0")}  ${digits.padEnd(3 * HEX_ROW_BYTES)} ${characters}`;
  });
  return rows.join("\n");
}

/**
 * Formats a decoded message in the YAML style of `ros2 topic echo`.
 * @param {object} message
 * @param {string} [indent]
 * @returns {string}
 */
export function formatMessage(message, indent = "") {
  const formatScalar = (/** @type {unknown} */ value) =>
    typeof value === "string" ? JSON.stringify(value) : String(value);
  const lines = Object.entries(message).map(([name, value]) => {
    const prefix = `${indent}${Array.isArray(message) ? "-" : `${name}:`}`;
    if (typeof value !== "object") return `${prefix} ${formatScalar(value)}`;
    if (value instanceof Uint8Array) {
      const rest = value.length > MAX_LISTED_BYTES ? `, … ${value.length - MAX_LISTED_BYTES} more` : "";
      return `${prefix} [${value.subarray(0, MAX_LISTED_BYTES).join(", ")}${rest}]`;
    }
    if (Array.isArray(value) && typeof value[0] !== "object")
      return `${prefix} [${value.map(formatScalar).join(", ")}]`;
    return `${prefix}\n${formatMessage(value, `${indent}  `)}`;
  });
  return lines.join("\n");
}
