// An IndexedDB database with one object store, whose values have an `id`.

export class Database {
  /** @type {?Promise<IDBDatabase>} */
  #connection = null;
  #databaseName;
  #storeName;

  /**
   * @param {string} databaseName
   * @param {string} storeName
   */
  constructor(databaseName, storeName) {
    this.#databaseName = databaseName;
    this.#storeName = storeName;
  }

  /**
   * @template T
   * @param {IDBTransactionMode} mode
   * @param {(store: IDBObjectStore) => IDBRequest<T>} startRequest
   * @returns {Promise<T>} The request's result, once the transaction has committed.
   */
  async runTransaction(mode, startRequest) {
    try {
      const transaction = (await (this.#connection ??= this.#openDatabase())).transaction(this.#storeName, mode);
      const request = startRequest(transaction.objectStore(this.#storeName));
      return await new Promise((resolve, reject) => {
        transaction.oncomplete = () => resolve(request.result);
        transaction.onabort = () => reject(transaction.error);
      });
    } catch (error) {
      // A browser may close the connection of a suspended tab.
      this.#connection = null;
      throw error;
    }
  }

  /** @returns {Promise<IDBDatabase>} */
  #openDatabase() {
    return new Promise((resolve, reject) => {
      const request = indexedDB.open(this.#databaseName, 1);
      request.onupgradeneeded = () => request.result.createObjectStore(this.#storeName, { keyPath: "id" });
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error);
    });
  }
}
