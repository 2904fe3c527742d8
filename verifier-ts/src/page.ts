import { checkDocumentSize } from "./json.js";
import { createInvalidVerdict, createVerdict } from "./verdict.js";

const genesisInput = document.getElementById("genesis") as HTMLInputElement;
const documentInput = document.getElementById("document") as HTMLInputElement;
const output = document.getElementById("verdict") as HTMLElement;

/** Identifies the newest selection, so that a slow verdict cannot appear beside other files. */
let selectionCount = 0;

function createTextElement(tagName: string, text: string): HTMLElement {
  const element = document.createElement(tagName);
  element.textContent = text;
  return element;
}

function showMessage(state: string, headline: string, details: readonly string[] = []): void {
  output.className = state;
  output.replaceChildren(
    createTextElement("h2", headline),
    ...details.map((detail) => createTextElement("p", detail)),
  );
}

async function readDocument(file: File): Promise<Uint8Array> {
  checkDocumentSize(file.size);
  return new Uint8Array(await file.arrayBuffer());
}

async function verifySelection(): Promise<void> {
  const selection = ++selectionCount;
  const genesisFile = genesisInput.files?.[0];
  const documentFile = documentInput.files?.[0];
  if (!isSecureContext) {
    showMessage("failed", "This page cannot verify at this address", [
      "The browser provides SHA-256 only over HTTPS, on localhost, or to a page opened from disk.",
    ]);
    return;
  }
  if (genesisFile === undefined || documentFile === undefined) {
    showMessage("waiting", "Choose both files");
    return;
  }
  showMessage("waiting", "Verifying…");
  const { verdict, headline, details } = await Promise.all([
    readDocument(genesisFile),
    readDocument(documentFile),
  ])
    .then((files) => createVerdict(...files), createInvalidVerdict)
    .catch((error) => ({ verdict: "failed", headline: "No verdict", details: [String(error)] }));
  if (selection === selectionCount) {
    showMessage(verdict, headline, details);
  }
}

for (const input of [genesisInput, documentInput]) {
  input.addEventListener("change", () => void verifySelection());
}
void verifySelection();
