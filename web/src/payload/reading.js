// Decodes and draws an image or a laser scan. The payload is untrusted, so its sizes are checked first.

import { roundUpToStep } from "../core/math.js";
import { decodeWithSchema } from "./message.js";

/** @import { CanvasSurface, Point } from "../ui/canvas-surface.js" */

/**
 * @typedef {{description: string, bitmap: ImageBitmap}} ImageReading
 * @typedef {{description: string, points: Point[], radius: number}} ScanReading Metres ahead and to the left.
 * @typedef {ImageReading | ScanReading} Reading
 */

const READING_SCHEMA = /^sensor_msgs\/(?:msg\/)?(Image|CompressedImage|LaserScan)$/;
const IMAGE_SIGNATURES = [
  [0xff, 0xd8, 0xff],
  [0x89, 0x50, 0x4e, 0x47],
];
/**
 * The bytes of a pixel, and the offsets of its red, green and blue. A Bayer mosaic is shown in gray.
 * @type {[RegExp, number, number[]][]}
 */
const COLOR_ENCODINGS = [
  [/^rgb8$/, 3, [0, 1, 2]],
  [/^rgba8$/, 4, [0, 1, 2]],
  [/^(bgr8|8UC3)$/, 3, [2, 1, 0]],
  [/^(bgra8|8UC4)$/, 4, [2, 1, 0]],
  [/^(mono8|8UC1|bayer_\w{4}8)$/, 1, [0, 0, 0]],
];
/** @type {[RegExp, number, "getUint16" | "getFloat32"][]} */
const DEPTH_ENCODINGS = [
  [/^(mono16|16UC1|bayer_\w{4}16)$/, 2, "getUint16"],
  [/^32FC1$/, 4, "getFloat32"],
];

/**
 * Returns the name of the ROS type of an image or a scan, without its package.
 * @param {string | undefined} schemaJson
 */
export function findReadingType(schemaJson) {
  try {
    return READING_SCHEMA.exec(JSON.parse(schemaJson ?? "").schema.name)?.[1];
  } catch {
    return undefined;
  }
}

/**
 * @param {ImageBitmapSource} source
 * @param {string} format
 * @returns {Promise<ImageReading>}
 */
async function createImage(source, format) {
  const bitmap = await createImageBitmap(source).catch(() => {
    throw new Error(`the browser cannot decode this ${format} image`);
  });
  return { description: `Image of ${bitmap.width} × ${bitmap.height} pixels, ${format}`, bitmap };
}

/** @param {Record<string, unknown>} fields Of a `sensor_msgs/Image`. */
function convertPixels({ data, encoding, is_bigendian: isBigEndian, ...sizes }) {
  const [width, height, step] = [sizes.width, sizes.height, sizes.step].map(Number);
  const color = COLOR_ENCODINGS.find(([pattern]) => pattern.test(String(encoding)));
  const depth = DEPTH_ENCODINGS.find(([pattern]) => pattern.test(String(encoding)));
  const pixelBytes = (color ?? depth)?.[1];
  if (!pixelBytes) throw new Error(`images with the encoding ${encoding} are not supported`);
  if (!(
    data instanceof Uint8Array &&
    width * height > 0 &&
    step >= width * pixelBytes &&
    step * height <= data.length
  )) {
    throw new Error(`the data do not fit width=${width}, height=${height} and step=${step}`);
  }
  const getOffset = (/** @type {number} */ pixel) => Math.floor(pixel / width) * step + (pixel % width) * pixelBytes;
  const pixels = new Uint8ClampedArray(4 * width * height).fill(255);
  if (color) {
    const [red, green, blue] = color[2];
    for (let pixel = 0; pixel < width * height; pixel++) {
      const offset = getOffset(pixel);
      pixels[4 * pixel] = data[offset + red];
      pixels[4 * pixel + 1] = data[offset + green];
      pixels[4 * pixel + 2] = data[offset + blue];
    }
  } else if (depth) {
    const view = new DataView(data.buffer, data.byteOffset, data.length);
    const values = new Float32Array(width * height).map((_, pixel) => view[depth[2]](getOffset(pixel), !isBigEndian));
    const maximum = values.reduce((result, value) => (Number.isFinite(value) ? Math.max(result, value) : result), 0);
    values.forEach((value, pixel) => pixels.fill((255 * value) / maximum, 4 * pixel, 4 * pixel + 3));
  }
  return new ImageData(pixels, width, height);
}

/**
 * @param {Record<string, unknown>} fields Of a `sensor_msgs/LaserScan`.
 * @returns {ScanReading}
 */
function convertScan({ ranges, ...fields }) {
  if (!Array.isArray(ranges)) throw new Error("the scan has no ranges");
  const [minimum, maximum] = [Number(fields.range_min), Number(fields.range_max)];
  let [nearest, farthest] = [Infinity, 0];
  const points = ranges.map(Number).flatMap((range, beam) => {
    if (!(Number.isFinite(range) && range >= minimum && range <= maximum)) return [];
    [nearest, farthest] = [Math.min(nearest, range), Math.max(farthest, range)];
    const angle = Number(fields.angle_min) + beam * Number(fields.angle_increment);
    return [/** @type {Point} */ ([range * Math.cos(angle), range * Math.sin(angle)])];
  });
  const description = `Laser scan with ${points.length > 0 ? `its nearest return at ${nearest.toFixed(2)} m` : "no return"}`;
  const step = 2 * roundUpToStep(Math.max(farthest / 20, 1));
  return { description, points, radius: step * Math.ceil(Math.max(farthest, 1) / step) };
}

/**
 * Returns `null` unless the payload is a JPEG or PNG file, or a ROS image or laser scan.
 * @param {Uint8Array<ArrayBuffer>} bytes
 * @param {string | undefined} schemaJson
 * @returns {Promise<Reading | null>}
 */
export async function decodeReading(bytes, schemaJson) {
  const type = findReadingType(schemaJson);
  const fields = type && decodeWithSchema(bytes, schemaJson)?.fields;
  if (!fields) {
    const index = IMAGE_SIGNATURES.findIndex((signature) => signature.every((byte, offset) => bytes[offset] === byte));
    return index < 0 ? null : createImage(new Blob([bytes]), ["JPEG", "PNG"][index]);
  }
  if (type === "LaserScan") return convertScan(fields);
  if (type === "Image") return createImage(convertPixels(fields), String(fields.encoding));
  return createImage(new Blob([/** @type {Uint8Array<ArrayBuffer>} */ (fields.data)]), String(fields.format));
}

/**
 * Draws an image as large as fits, or a scan from above, with the sensor's heading upwards.
 * @param {CanvasSurface} surface
 * @param {Reading} reading
 */
export function paintReading(surface, reading) {
  const { width, height } = surface;
  if ("bitmap" in reading) {
    const scale = Math.min(width / reading.bitmap.width, height / reading.bitmap.height);
    const [drawnWidth, drawnHeight] = [scale * reading.bitmap.width, scale * reading.bitmap.height];
    surface.context.drawImage(
      reading.bitmap,
      (width - drawnWidth) / 2,
      (height - drawnHeight) / 2,
      drawnWidth,
      drawnHeight,
    );
    return;
  }
  const [x, y, scale] = [width / 2, height / 2, Math.min(width, 1.6 * height) / 2 / reading.radius];
  for (const radius of [reading.radius / 2, reading.radius]) {
    surface.traceCircle([x, y], radius * scale);
    surface.strokePath("border");
    surface.drawText(`${radius} m`, [x + radius * scale - 3, y], { color: "muted", align: "right" });
  }
  surface.tracePoints([
    [x, y - 5],
    [x + 3.5, y + 4],
    [x - 3.5, y + 4],
  ]);
  surface.fillPath("text");
  for (const [ahead, left] of reading.points)
    surface.fillRectangle("danger", x - left * scale - 1, y - ahead * scale - 1, 2, 2);
}
