// The edge cases are constructed with an independent implementation of the curve.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { formatHex, parseHex } from "../src/bytes.js";
import { SignatureVerifier } from "../src/ed25519.js";

const { Point } = ed25519;
const ORDER = Point.Fn.ORDER;
const SECRET_SCALAR = 123456789n;
const KEY = Point.BASE.multiply(SECRET_SCALAR);
const TORSION_POINTS = ED25519_TORSION_SUBGROUP.map((hex) => Point.fromHex(hex));
const verifier = new SignatureVerifier();

function createSignature(
  key: string,
  message: string,
  r: string,
  nonce: bigint,
  scalar = SECRET_SCALAR,
): string {
  const challenge = bytesToNumberLE(
    createHash("sha512")
      .update(r + key + message, "hex")
      .digest(),
  );
  return r + formatHex(numberToBytesLE((nonce + challenge * scalar) % ORDER, 32));
}

test("accepts a valid signature and rejects it after any one byte changes", async () => {
  for (let index = 0; index < 128; index++) {
    const seed = createHash("sha256").update(`${index}`).digest();
    const input = Buffer.concat([ed25519.getPublicKey(seed), seed, ed25519.sign(seed, seed)]);
    const verifyInput = () =>
      verifier.isValidSignature(
        input.toString("hex", 0, 32),
        input.toString("hex", 32, 64),
        input.toString("hex", 64),
      );
    assert.equal(await verifyInput(), true);
    input.writeUInt8(input.readUInt8(index) ^ (1 << (index % 8)), index);
    assert.equal(await verifyInput(), false, `byte ${index}`);
  }
});

test("rejects S that is not below the group order", async () => {
  const signature = createSignature(KEY.toHex(), "00", Point.BASE.toHex(), 1n);
  const largeS = numberToBytesLE(bytesToNumberLE(parseHex(signature.slice(64))) + ORDER, 32);
  assert.equal(await verifier.isValidSignature(KEY.toHex(), "00", signature), true);
  assert.equal(
    await verifier.isValidSignature(KEY.toHex(), "00", signature.slice(0, 64) + formatHex(largeS)),
    false,
  );
});

test("rejects R with a torsion component, which a cofactored check accepts", async () => {
  for (const torsion of TORSION_POINTS) {
    const signature = createSignature(KEY.toHex(), "00", Point.BASE.add(torsion).toHex(), 1n);
    assert.ok(ed25519.verify(parseHex(signature), parseHex("00"), KEY.toBytes()));
    assert.equal(await verifier.isValidSignature(KEY.toHex(), "00", signature), torsion.is0());
  }
});

test("accepts the identity as R only in its canonical encoding", async () => {
  for (const r of [Point.ZERO.toHex(), `${"01".padEnd(62, "0")}80`, `${"ee".padEnd(62, "f")}7f`]) {
    const signature = createSignature(KEY.toHex(), "00", r, 0n);
    assert.equal(
      await verifier.isValidSignature(KEY.toHex(), "00", signature),
      r === Point.ZERO.toHex(),
    );
  }
});

test("rejects keys of small or mixed order, for which some messages satisfy the equation", async () => {
  for (const torsion of TORSION_POINTS) {
    for (const [key, scalar] of [
      [torsion.toHex(), 0n],
      [KEY.add(torsion).toHex(), SECRET_SCALAR],
    ] as const) {
      for (let index = 10; index < 42; index++) {
        const signature = createSignature(key, `${index}`, Point.BASE.toHex(), 1n, scalar);
        assert.equal(
          await verifier.isValidSignature(key, `${index}`, signature),
          key === KEY.toHex(),
        );
      }
    }
  }
});
