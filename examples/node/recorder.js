// Sends measurements to the agent in batches. A batch keeps its id and its bytes until it is answered.
import { randomUUID } from "node:crypto";
import { hostname } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

const MAX_BATCH = 2_000;
const MAX_WAITING = 200_000;
/** An agent that restarts remembers this client, and counts a death unless it hears the closing call. */
const CLOSING_MS = 10_000;

export class Recorder {
  dropped = 0;
  /** The agent counts a death if a client of this name falls silent without closing. */
  client = `${hostname().slice(0, 80)}:${randomUUID()}`;
  #url;
  #waiting = [];
  #closing = false;
  #giveUpAt = Infinity;
  #running;

  constructor(agentUrl) {
    this.#url = `${agentUrl}/v1/record`;
    this.#running = this.#run();
  }

  /** Call it as the request finishes. `flag` is what the request's evaluation returned. */
  record(flag, metrics) {
    if (this.#waiting.length >= MAX_WAITING) {
      this.dropped += 1;
      return;
    }
    // After an error the request ran its default, so no stamp describes it.
    const stamp = flag.errorCode ? null : flag.flagMetadata.stamp;
    this.#waiting.push({ stamp, time_ms: Date.now(), metrics });
  }

  async close() {
    this.#closing = true;
    this.#giveUpAt = performance.now() + CLOSING_MS;
    await this.#running;
  }

  async #run() {
    await this.#send([], false);
    for (let closing = false; !closing; ) {
      if (this.#waiting.length < MAX_BATCH) await sleep(500);
      const measurements = this.#waiting.splice(0, MAX_BATCH);
      closing = this.#closing && !this.#waiting.length;
      await this.#send(measurements, closing);
    }
  }

  async #send(measurements, closing) {
    const body = JSON.stringify({ id: randomUUID(), client: this.client, closing, measurements });
    const headers = { "Content-Type": "application/json" };
    for (;;) {
      try {
        const signal = AbortSignal.timeout(10_000);
        const response = await fetch(this.#url, { method: "POST", headers, body, signal });
        const answer = await response.text();
        if (response.ok) return;
        if (response.status < 500 && response.status !== 408) {
          this.dropped += measurements.length;
          console.error(`The agent refused a batch: ${answer}`);
          return;
        }
      } catch {
        // It may or may not have arrived. Sending it again is safe.
      }
      if (!measurements.length && performance.now() > this.#giveUpAt) return;
      await sleep(250 + 500 * Math.random());
    }
  }
}
