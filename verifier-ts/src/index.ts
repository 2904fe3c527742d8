export { type Chain, verifyGenesis } from "./chain.js";
export { type VerifiedDocument, verifyDocument } from "./documents.js";
export { InvalidDocumentError } from "./errors.js";
export { createVerdict, type Verdict } from "./verdict.js";
