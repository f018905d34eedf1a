// DOM construction. Strings only ever become text nodes, so no name or model output can be markup.

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Child | Child[])} children Absent and false children are left out.
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, className = "", ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  for (const child of children.flat()) {
    if (child) element.append(child);
  }
  return element;
}

/**
 * @param {string} className
 * @param {Child | Child[]} content
 * @param {() => void} handleClick
 * @returns {HTMLButtonElement}
 */
export function createButton(className, content, handleClick) {
  return Object.assign(createElement("button", className, content), { type: "button", onclick: handleClick });
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} id Of an input, a select or a textarea.
 * @returns {HTMLInputElement}
 */
export function getField(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Replaces the children of the element `id`, unless they are unchanged, so that a selection survives a refresh.
 * Keyboard focus moves to the new element that has the focused one's id.
 * @param {string} id
 * @param {Child[]} children
 * @returns {void}
 */
export function updateChildren(id, children) {
  const container = getElement(id);
  const replacement = /** @type {HTMLElement} */ (container.cloneNode(false));
  replacement.append(...createElement("div", "", children).childNodes);
  if (replacement.isEqualNode(container)) return;
  const focusedId = container.contains(document.activeElement) && document.activeElement?.id;
  container.replaceChildren(...replacement.childNodes);
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}

/**
 * The page follows the system's colour scheme until the button is pressed.
 * @returns {void}
 */
export function setUpThemeButton() {
  const button = getElement("theme");
  const applyTheme = () => {
    const systemTheme = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
    const storedTheme = localStorage.getItem("theme");
    if (storedTheme) document.documentElement.dataset.theme = storedTheme;
    const otherTheme = (storedTheme ?? systemTheme) === "dark" ? "light" : "dark";
    button.textContent = otherTheme === "dark" ? "Dark" : "Light";
    button.ariaLabel = `Switch to the ${otherTheme} theme`;
    button.onclick = () => {
      localStorage.setItem("theme", otherTheme);
      applyTheme();
    };
  };
  applyTheme();
}
