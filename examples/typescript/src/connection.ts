// Server identity and access token, as in "Other languages" of docs/gateway.md.

import assert from "node:assert/strict";
import { type KeyObject, sign, type X509Certificate } from "node:crypto";
import { once } from "node:events";
import { connect } from "node:tls";
import { fileURLToPath } from "node:url";
import { credentials, loadPackageDefinition, Metadata } from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { type Chain, GATEWAY, I64, prependTag, type ReplicaIdentity, Tag } from "zinnia-verifier";
import type { ProtoGrpcType } from "../generated/gateway.js";
import type { GatewayServiceClient } from "../generated/zinnia/v1/GatewayService.js";

const PROTO_FILE = new URL(
  "../../../../client/src/main/proto/zinnia/v1/gateway.proto",
  import.meta.url,
);

export function signHex(message: string, key: KeyObject): string {
  return sign(null, Buffer.from(message, "hex"), key).toString("hex");
}

/** Sends no data. The certificate is self-signed, so `verifyCertificate` takes the role of a CA. */
async function fetchCertificate(address: string): Promise<X509Certificate> {
  const { hostname, port } = new URL(`tls://${address}`);
  const socket = connect({
    host: hostname.replace(/^\[|]$/g, ""),
    port: Number(port),
    ALPNProtocols: ["h2"],
    rejectUnauthorized: false,
  });
  try {
    await once(socket, "secureConnect", { signal: AbortSignal.timeout(30_000) });
    return socket.getPeerX509Certificate() ?? assert.fail("the replica sent no certificate");
  } finally {
    socket.destroy();
  }
}

async function verifyCertificate(
  chain: Chain,
  certificate: X509Certificate,
  transportKey: string,
): Promise<void> {
  const identity = new RegExp(`URI:zinnia-identity:01${transportKey}([0-9a-f]*)([0-9a-f]{128})`);
  const [, attachment, signature] = identity.exec(certificate.subjectAltName ?? "") ?? [];
  const publicKey = certificate.publicKey.export({ type: "spki", format: "der" });
  const length = publicKey.length.toString(16).padStart(8, "0");
  const message = prependTag(Tag.TRANSPORT, `00${length}${publicKey.toString("hex")}${attachment}`);
  assert(
    signature && (await chain.signatureVerifier.isValidSignature(transportKey, message, signature)),
    `the server's certificate is not signed by transport key ${transportKey}`,
  );
}

export async function connectToReplica(
  chain: Chain,
  replica: ReplicaIdentity,
): Promise<GatewayServiceClient> {
  const certificate = await fetchCertificate(replica.gateway_address);
  await verifyCertificate(chain, certificate, replica.transport_key);
  const definition = loadSync(fileURLToPath(PROTO_FILE), {
    longs: String,
    enums: String,
    defaults: true,
  });
  const { GatewayService } = (loadPackageDefinition(definition) as unknown as ProtoGrpcType).zinnia
    .v1;
  return new GatewayService(
    replica.gateway_address,
    credentials.createSsl(Buffer.from(certificate.toString())),
    {
      "grpc.ssl_target_name_override": "zinnia-replica",
      "grpc.enable_http_proxy": 0,
    },
  );
}

/** The token is valid for ten minutes, at `replica` only. */
export function createMetadata(
  chain: Chain,
  replica: ReplicaIdentity,
  gatewayId: string,
  key: KeyObject,
): Metadata {
  const claims = GATEWAY.encode(gatewayId) + I64.encode(BigInt(Date.now()) / 1000n + 600n);
  const message = prependTag(Tag.TRANSPORT, `01${chain.id}${replica.transport_key}${claims}`);
  const metadata = new Metadata();
  metadata.set("authorization", `Bearer 01${claims}${signHex(message, key)}`);
  return metadata;
}
