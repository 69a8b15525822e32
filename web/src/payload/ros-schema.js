// Parses ROS message definitions in MCAP's `ros1msg` and `ros2msg` encodings: the root type, then
// each dependency after a line of `=` and a line `MSG: NAME`.

/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} type A primitive, or `PACKAGE/NAME`.
 * @property {number | "variable" | null} arrayLength
 */

const FIELD_PATTERN = /^([\w/]+)(?:<=\d+)?(?:\[(<=\d+|\d*)\])?\s+(\w+)\s*(=)?/;

/** @param {string} name */
export function normalizeTypeName(name) {
  return name.replace("/msg/", "/");
}

/**
 * @param {string} type
 * @param {string} enclosingType
 */
function resolveTypeName(type, enclosingType) {
  if (type.includes("/")) return normalizeTypeName(type);
  const isPrimitive = /^(bool|byte|char|u?int(8|16|32|64)|float(32|64)|w?string|time|duration)$/.test(type);
  return isPrimitive ? type : `${enclosingType.split("/")[0]}/${type}`;
}

/**
 * Returns the fields of each type. Constants and default values are not on the wire, and are dropped.
 * @param {string} rootName
 * @param {string} definition
 */
export function parseRosSchema(rootName, definition) {
  let typeName = normalizeTypeName(rootName);
  /** @type {Map<string, Field[]>} */
  const types = new Map([[typeName, []]]);
  for (const line of definition.split("\n").map((text) => text.split("#")[0].trim())) {
    if (line.startsWith("MSG:")) {
      typeName = normalizeTypeName(line.slice("MSG:".length).trim());
      types.set(typeName, []);
    } else if (line && !line.startsWith("==")) {
      const match = FIELD_PATTERN.exec(line);
      if (!match) throw new Error(`the schema has the invalid line "${line.slice(0, 80)}"`);
      const [, type, length, name, constantSign] = match;
      const arrayLength = length === undefined ? null : /^\d/.test(length) ? Number(length) : "variable";
      if (!constantSign) types.get(typeName)?.push({ name, type: resolveTypeName(type, typeName), arrayLength });
    }
  }
  // `Header` without a package is that of `std_msgs`, unless the package defines its own.
  for (const field of [...types.values()].flat()) {
    if (field.type.endsWith("/Header") && !types.has(field.type)) field.type = "std_msgs/Header";
  }
  return types;
}
