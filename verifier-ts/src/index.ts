export { verifyGenesis } from "./anchors.js";
export type { Chain } from "./chain.js";
export { EPOCH, GATEWAY, I64 } from "./codec.js";
export { ENTRY_CONTENT } from "./content.js";
export { formatReceiptDocument, type VerifiedDocument, verifyDocument } from "./documents.js";
export { InvalidDocumentError, UnsupportedDocumentError } from "./errors.js";
export { prependTag, Tag } from "./hashes.js";
export type { ReplicaIdentity } from "./structures.js";
export { createVerdict, type Verdict } from "./verdict.js";
