// The secret that gives this browser a cache scope of its own, also among people who share a link and an address.

const STORAGE_KEY = "cacheSalt";
const SALT_WORD_COUNT = 4;

const newSalt = crypto.getRandomValues(new Uint32Array(SALT_WORD_COUNT)).join("-");

/** @returns {string} */
export function getCacheSalt() {
  try {
    if (!localStorage.getItem(STORAGE_KEY)) localStorage.setItem(STORAGE_KEY, newSalt);
  } catch {
    // While `localStorage` is full, the salt lasts until the next page load.
  }
  return localStorage.getItem(STORAGE_KEY) ?? newSalt;
}
