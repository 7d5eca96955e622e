import type { Endpoint } from "./endpoint.js";

// A lone write of so many bytes in JSON cannot be split to suit the line, so it may get the time that it needs
// at THIN_LINE_RATE, in bytes a second. A validator would not wait for the largest at a lower rate.
export const LARGE_WRITE_BYTES = 43_992;
const THIN_LINE_RATE = 12_000;

/**
 * Gives a request more time, if its validator answers another meanwhile.
 * Nothing else tells a thin line from a paused validator.
 */
export function allowForUpload(endpoint: Endpoint, bytes: number, timeoutMs: number): { deservesMore(): boolean; end(): void } {
  const until = performance.now() + timeoutMs + (1000 * bytes) / THIN_LINE_RATE;
  const asking = new AbortController();
  let answers = false;
  const timer = setTimeout(() => {
    endpoint.call({ path: "/v1/info", signal: asking.signal }).then(
      () => (answers = true),
      () => asking.signal.aborted || timer.refresh(),
    );
  }, timeoutMs / 4);
  return {
    deservesMore: () => answers && performance.now() < until,
    end() {
      clearTimeout(timer);
      asking.abort();
    },
  };
}
