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

/** Rebuilds an element only if `inputs` changed, so that text selection and focus survive. */
export function renderContent(id, inputs, createChildren) {
  const element = document.getElementById(id);
  const key = JSON.stringify(inputs);
  if (renderedKeys.get(element) !== key) {
    element.replaceChildren();
    fillElement(element, {}, [createChildren()]);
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

export function formatHash(hex) {
  return `${hex.slice(0, 10)}…`;
}

/** Turns a constant such as LOCK_VIOLATION into "Lock violation". */
export function formatConstant(name) {
  return name[0] + name.slice(1).toLowerCase().replaceAll("_", " ");
}
