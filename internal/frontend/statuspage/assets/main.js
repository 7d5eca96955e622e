// Asks for a token, then polls the validator that served the page.

import { byId, setText } from "./dom.js";
import { History } from "./history.js";
import { describeGateway } from "./outboxes.js";
import { judge, judgeSilence } from "./verdict.js";
import { showCharts, showStatus, showVerdict } from "./view.js";

const TOKEN_KEY = "weir-token";
const POLL_MS = 1000;
const TIMEOUT_MS = 3000;
const STALE_MS = 3000;

class TokenRefused extends Error {}

/** Polls with one token, from construction until stop. */
class Watch {
  #history = new History();
  #stopped = false;
  #status;
  #failure;
  #token;
  #gateway = "";
  // The page ages by its own timer, so a request that hangs cannot freeze it.
  #clock = setInterval(() => this.#draw(), POLL_MS);

  constructor(token) {
    this.#token = token;
    this.#draw();
    this.#poll(token);
  }

  /** Keeps showing one gateway's report, or none if the name is empty. */
  follow(gateway) {
    this.#gateway = gateway;
    setText("found", gateway && "Asking…");
    this.#showGateway();
  }

  async #showGateway() {
    const gateway = this.#gateway;
    if (!gateway) return;
    const text = await get(`status/outbox?${new URLSearchParams({ gateway })}`, this.#token)
      .then(describeGateway, (error) => `${gateway}: ${error.message}`);
    if (gateway === this.#gateway && !this.#stopped) setText("found", text);
  }

  stop() {
    this.#stopped = true;
    clearInterval(this.#clock);
  }

  async #poll(token) {
    while (!this.#stopped) {
      try {
        const status = await get("status", token);
        if (this.#stopped) return;
        this.#history.add(status, Date.now());
        showStatus(status, this.#history.samples.at(-1));
        [this.#status, this.#failure] = [status, undefined];
      } catch (error) {
        if (this.#stopped) return;
        if (error instanceof TokenRefused) return signOut(`The token was refused: ${error.message}`);
        this.#failure = `The last request failed: ${error.message}`;
      }
      this.#draw();
      this.#showGateway();
      await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    }
  }

  #draw() {
    const figures = byId("figures");
    figures.hidden = !this.#status;
    if (!this.#status) return showVerdict(judgeSilence(undefined, this.#failure));

    const now = Date.now();
    const { at, reasons } = this.#history.samples.at(-1);
    const stale = now - at > STALE_MS;
    figures.classList.toggle("stale", stale);
    showVerdict(stale ? judgeSilence(now - at, this.#failure) : judge(this.#status, reasons));
    showCharts(this.#history.samples, now);
  }
}

async function get(route, token) {
  const response = await fetch(`../v1/${route}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (response.ok) return response.json();
  // A proxy's error page is not JSON.
  const { message = `HTTP ${response.status}` } = await response.json().catch(() => ({}));
  throw response.status === 401 || response.status === 403 ? new TokenRefused(message) : new Error(message);
}

let watch;

function showSignedIn(signedIn) {
  byId("sign-in").hidden = signedIn;
  byId("status").hidden = byId("sign-out").hidden = !signedIn;
}

function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  showSignedIn(true);
  watch = new Watch(token);
}

function signOut(why = "") {
  watch?.stop();
  sessionStorage.removeItem(TOKEN_KEY);
  showSignedIn(false);
  setText("source", "");
  setText("found", "");
  setText("sign-in-error", why);
  document.title = "Weir";
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  byId("token").value = "";
  if (/^[!-~]+$/.test(token)) signIn(token);
  else signOut("A token is one word of ASCII letters, digits and punctuation.");
});
byId("find").addEventListener("submit", (event) => {
  event.preventDefault();
  watch.follow(byId("find-name").value.trim());
});
byId("sign-out").addEventListener("click", () => signOut());

const saved = sessionStorage.getItem(TOKEN_KEY);
if (saved) signIn(saved);
else signOut();
