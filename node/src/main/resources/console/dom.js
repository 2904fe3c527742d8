// Element construction and formatting. Strings always become text nodes, never markup.

const renderedKeys = new WeakMap();

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat(2).filter((child) => child !== null && child !== false));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createPanel(title, ...children) {
  return createElement("section", { class: "panel" }, createElement("h3", {}, title), ...children);
}

export function createNote(...children) {
  return createElement("p", { class: "note" }, ...children);
}

export function createRow(tag, cells, attributes = {}) {
  return createElement(
    "tr",
    attributes,
    cells.map((cell) => createElement(tag, {}, cell)),
  );
}

export function createScrollable(label, child) {
  const attributes = { class: "scrollable", tabindex: 0, role: "region", "aria-label": label };
  return createElement("div", attributes, child);
}

/**
 * Each of `rows` has `cells`, and can have `attributes`. On a narrow screen the style sheet shows
 * a row as a block, with each cell's `data-label` beside it.
 */
export function createTable(label, className, columns, rows) {
  const createBodyRow = ({ cells, attributes = {} }) =>
    createElement(
      "tr",
      attributes,
      cells.map((cell, index) => createElement("td", { "data-label": columns[index] }, cell)),
    );
  return createScrollable(
    label,
    createElement(
      "table",
      { class: className },
      createElement("thead", {}, createRow("th", columns)),
      createElement("tbody", {}, rows.map(createBodyRow)),
    ),
  );
}

function listControls(element) {
  return [...element.querySelectorAll("a, button, [tabindex]")];
}

/** Identifies a control across rebuilds. */
function getControlKey(control) {
  return control.getAttribute("aria-label") ?? control.textContent;
}

/**
 * Rebuilds an element only if `inputs` changed, so that a text selection survives. The focus and
 * scroll positions survive a rebuild too.
 */
export function renderContent(id, inputs, createChildren) {
  const element = document.getElementById(id);
  const key = JSON.stringify(inputs);
  if (renderedKeys.get(element) !== key) {
    const states = new Map(
      listControls(element).map((control) => [
        getControlKey(control),
        {
          top: control.scrollTop,
          left: control.scrollLeft,
          hasFocus: control === document.activeElement,
        },
      ]),
    );
    element.replaceChildren();
    fillElement(element, {}, [createChildren()]);
    for (const control of listControls(element)) {
      const state = states.get(getControlKey(control));
      control.scrollTo(state?.left ?? 0, state?.top ?? 0);
      if (state?.hasFocus) {
        control.focus({ preventScroll: true });
      }
    }
    renderedKeys.set(element, key);
  }
}

export function renderText(id, text) {
  renderContent(id, text, () => text);
}

/** Accepts a number, or a decimal string of any length. */
export function formatInteger(value) {
  return BigInt(value).toLocaleString("en-US");
}

export function formatCount(value, singular, plural = `${singular}s`) {
  return `${formatInteger(value)} ${Number(value) === 1 ? singular : plural}`;
}

export function formatDuration(millis) {
  const seconds = Math.max(0, millis / 1000);
  const wholeSeconds = Math.floor(seconds);
  if (seconds < 60) {
    return `${seconds < 10 ? seconds.toFixed(1) : wholeSeconds} s`;
  }
  const minutes = Math.floor(seconds / 60);
  if (minutes < 60) {
    return `${minutes} min ${wholeSeconds % 60} s`;
  }
  const hours = Math.floor(minutes / 60);
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} days`;
}

export function formatClockTime(time) {
  return new Date(time).toISOString().slice(11, 19);
}

/** Exact for any size: the amount never becomes a floating-point number. */
export function formatAmount(amount, currency, minorDigits) {
  const digits = minorDigits ?? 0;
  const format = new Intl.NumberFormat("en-US", {
    signDisplay: "exceptZero",
    minimumFractionDigits: digits,
  });
  const decimal = /** @type {Intl.StringNumericLiteral} */ (`${amount}e-${digits}`);
  const unit = minorDigits === undefined ? `${currency ?? ""} minor units`.trim() : currency;
  return `${format.format(decimal).replace("-", "−")} ${unit}`;
}

export function formatHash(hex) {
  return `${hex.slice(0, 10)}…`;
}

/** Turns a constant such as LOCK_VIOLATION into "Lock violation". */
export function formatConstant(name) {
  return name[0] + name.slice(1).toLowerCase().replaceAll("_", " ");
}
