/** A first-in, first-out queue. `Array.shift` copies a large array at every call. */
export class Queue<Element> {
  #incoming: Element[] = [];
  /** The oldest element is last. */
  #outgoing: Element[] = [];

  pushLast(element: Element): void {
    this.#incoming.push(element);
  }

  peekFirst(): Element | undefined {
    if (this.#outgoing.length === 0 && this.#incoming.length > 0) {
      this.#outgoing = this.#incoming.reverse();
      this.#incoming = [];
    }
    return this.#outgoing.at(-1);
  }

  popFirst(): Element | undefined {
    return this.peekFirst() === undefined ? undefined : this.#outgoing.pop();
  }

  takeAll(): Element[] {
    return [...this.#outgoing.splice(0).reverse(), ...this.#incoming.splice(0)];
  }
}
