import { readDocument } from "./documents.js";
import { createVerdict } from "./verdict.js";

const output = document.getElementById("verdict") as HTMLElement;
const fingerprintInput = document.getElementById("fingerprint") as HTMLInputElement;

/** The content of each chosen file as it was when it was chosen, by the id of its input. */
const contents = new Map<string, Promise<Uint8Array>>();

/** Read as a stream for each verdict, because it has no size limit. */
let recordsFile: File | undefined;

/** Identifies the newest selection, so that a slow verdict cannot appear beside other files. */
let selectionCount = 0;

function createTextElement(tagName: string, text: string): HTMLElement {
  const element = document.createElement(tagName);
  element.textContent = text;
  return element;
}

function showMessage(
  state: string,
  headline: string,
  details: readonly string[] = [],
  isUnconfirmed = false,
): void {
  output.className = state;
  output.toggleAttribute("data-unconfirmed", isUnconfirmed);
  output.replaceChildren(
    createTextElement("h2", headline),
    ...details.map((detail) => createTextElement("p", detail)),
  );
}

function selectFile(input: HTMLInputElement): void {
  const file = input.files?.[0];
  const caption = document.getElementById(`${input.id}-name`) as HTMLElement;
  caption.textContent = file ? `${file.name}, as it was at ${new Date().toLocaleTimeString()}` : "";
  if (input.id === "records") {
    recordsFile = file;
  } else if (file === undefined) {
    contents.delete(input.id);
  } else {
    const content = readDocument(file);
    // `verifySelection` reports the failure once both files are chosen.
    content.catch(() => undefined);
    contents.set(input.id, content);
  }
  // A browser sends no change event if the input already holds the chosen path.
  input.value = "";
  void verifySelection();
}

async function verifySelection(): Promise<void> {
  const selection = ++selectionCount;
  const genesisFile = contents.get("genesis");
  const documentFile = contents.get("document");
  const records = recordsFile;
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
  const { verdict, headline, details, isUnconfirmed } = await createVerdict(
    genesisFile,
    documentFile,
    { records: records?.stream(), fingerprint: fingerprintInput.value.trim() || undefined },
  ).catch((error) => ({
    verdict: "failed",
    headline: "No verdict",
    details: [String(error)],
    isUnconfirmed: false,
  }));
  if (selection === selectionCount) {
    showMessage(verdict, headline, details, isUnconfirmed);
  }
}

fingerprintInput.addEventListener("input", () => void verifySelection());
for (const input of Array.from(document.querySelectorAll<HTMLInputElement>("input[type=file]"))) {
  input.addEventListener("change", () => selectFile(input));
  selectFile(input);
}
