// The decoders of payloads, without a browser.

import assert from "node:assert/strict";
import { describe, it } from "node:test";

import { decodeRosMessage } from "../src/payload/ros-decoder.js";
import { decodeText, formatMessage, indentJson } from "../src/payload/text-formats.js";

/**
 * @param {string} hex
 * @param {string} definition
 * @param {boolean} isCdr
 */
function decodeHex(hex, definition, isCdr) {
  return decodeRosMessage(Buffer.from(hex.replaceAll(" ", ""), "hex"), { name: "test/msg/Root", definition, isCdr });
}

describe("ROS messages", () => {
  const definition = `uint8 MODE=1 # a constant
    bool ok true
    Point[<=2] points
    string<=8 name "a=b"
    uint64 count
    ====
    MSG: test/msg/Point
    float32[2] xy`;
  const expected = { ok: true, points: [{ xy: [0.1, -2] }], name: "hi", count: 2n ** 64n - 1n };

  it("decodes CDR of either byte order, with its alignment", () => {
    const littleEndian = "00010000 01000000 01000000 cdcccc3d 000000c0 03000000 68690000 ffffffffffffffff";
    const bigEndian = "00000000 01000000 00000001 3dcccccd c0000000 00000003 68690000 ffffffffffffffff";
    for (const hex of [littleEndian, bigEndian]) assert.deepEqual(decodeHex(hex, definition, true), expected);
  });

  it("decodes ROS 1, which has no alignment or terminator", () => {
    const message = decodeHex("01 01000000 cdcccc3d 000000c0 02000000 6869 ffffffffffffffff", definition, false);
    assert.equal(
      formatMessage(message),
      'ok: true\npoints:\n  -\n    xy: [0.1, -2]\nname: "hi"\ncount: 18446744073709551615',
    );
  });

  it("prefers a package's own Header to that of std_msgs", () => {
    const standard = "Header header\n====\nMSG: std_msgs/Header\nuint8 seq";
    assert.deepEqual(decodeHex("0001000007", standard, true), { header: { seq: 7 } });
    const own = `${standard}\n====\nMSG: test/Header\nuint8 id`;
    assert.deepEqual(decodeHex("0001000007", own, true), { header: { id: 7 } });
  });

  it("refuses a payload that contradicts its schema, without unbounded work", () => {
    assert.throws(() => decodeHex("01", "int32 value", false), /shorter/);
    assert.throws(() => decodeHex("0102", "int8 value", false), /longer/);
    assert.throws(() => decodeHex("ffffffff", "uint8[] data", false), /more values/);
    assert.throws(() => decodeHex("", "Root inner", false), /nests/);
    assert.throws(
      () => decodeHex("", "A[9999] a\n===\nMSG: test/A\nB[9999] b\n===\nMSG: test/B", false),
      /more values/,
    );
    assert.throws(() => decodeHex("", "Unknown value", false), /not defined/);
  });
});

describe("text payloads", () => {
  it("indents JSON without changing a number, a string or a duplicate key", () => {
    const text = String.raw`{"id":18446744073709551615,"id":[1.50,{}],"s":"a\", {b"}`;
    const expectedLines = [
      "{",
      '  "id": 18446744073709551615,',
      '  "id": [',
      "    1.50,",
      "    {}",
      "  ],",
      String.raw`  "s": "a\", {b"`,
      "}",
    ];
    assert.deepEqual(indentJson(text)?.split("\n"), expectedLines);
    assert.equal(indentJson("{not json"), null);
  });

  it("does not show binary data as text", () => {
    assert.equal(decodeText(Buffer.from("Müller")), "Müller");
    assert.equal(decodeText(Uint8Array.of(0xff, 0xfe)), null);
  });
});
