// DOM construction. Strings only ever become text nodes, so no name or model output can be markup.

/** @typedef {Node | string | false | null | undefined} Child */

const COPY_RESULT_MILLISECONDS = 1500;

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
 * Gives `container` these children. Nodes that are unchanged stay, so that a selection or a click survives a refresh.
 * Keyboard focus moves to the new element that has the focused one's id.
 * @param {string | HTMLElement} container Or its id.
 * @param {Child[]} children
 * @returns {void}
 */
export function updateChildren(container, children) {
  const element = typeof container === "string" ? getElement(container) : container;
  const focusedId = element.contains(document.activeElement) && document.activeElement?.id;
  mergeChildren(element, createElement("div", "", children));
  if (focusedId) document.getElementById(focusedId)?.focus({ preventScroll: true });
}

/**
 * An equal button keeps its old handler, so a button whose handler depends on its row needs that row in its id.
 * @param {Node} target
 * @param {Node} source
 * @returns {void}
 */
function mergeChildren(target, source) {
  const [oldNodes, newNodes] = [[...target.childNodes], [...source.childNodes]];
  newNodes.forEach((newNode, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) target.appendChild(newNode);
    else if (oldNode.isEqualNode(newNode)) return;
    else if (oldNode.nodeName !== "BUTTON" && oldNode.cloneNode().isEqualNode(newNode.cloneNode())) mergeChildren(oldNode, newNode);
    else oldNode.replaceWith(newNode);
  });
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
}

/**
 * @param {...Child} children
 * @returns {HTMLDialogElement} A modal dialog, which removes itself when it closes.
 */
export function openDialog(...children) {
  const dialog = document.body.appendChild(createElement("dialog", "", children));
  const opener = /** @type {HTMLElement} */ (document.activeElement);
  dialog.onclose = () => {
    dialog.remove();
    // The browser restores a field's focus, but not its caret if the selection has changed meanwhile.
    if (document.activeElement !== opener) return;
    opener.blur();
    opener.focus();
  };
  dialog.showModal();
  return dialog;
}

/**
 * @param {...Child} children
 * @returns {HTMLDialogElement} A dialog that leaves the focus where it is, and removes itself when it closes.
 */
export function openModelessDialog(...children) {
  const dialog = document.body.appendChild(createElement("dialog", "modeless", children));
  return Object.assign(dialog, { open: true, role: "alertdialog", onclose: () => dialog.remove() });
}

/**
 * @param {string} className
 * @param {string} label
 * @param {(button: HTMLElement) => string} getText
 * @returns {HTMLButtonElement}
 */
export function createCopyButton(className, label, getText) {
  const button = createButton(className, label, () => {
    // `navigator.clipboard` does not exist on a page that is served over plain HTTP.
    document.oncopy = (event) => {
      event.clipboardData?.setData("text/plain", getText(button));
      event.preventDefault();
    };
    // Safari copies only while something is selected.
    getSelection()?.selectAllChildren(button);
    button.textContent = document.execCommand("copy") ? "Copied" : "Not copied";
    document.oncopy = null;
    getSelection()?.removeAllRanges();
    setTimeout(() => (button.textContent = label), COPY_RESULT_MILLISECONDS);
  });
  return button;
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
