// Drives the status page in Chromium. TestInABrowser runs this against a real
// cluster that is over capacity and has one validator down. States that a
// cluster cannot be held in are made by editing its answers on their way.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const { WEIR_URL, WEIR_TOKEN, WEIR_DOWN, WEIR_GATEWAY, SCREENSHOTS } = process.env;
const STATUS = "**/v1/status";
const PHONE = { width: 320, height: 640 };

let browser;
before(async () => {
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  });
});
after(() => browser.close());

/** Opens the page. The test fails if it throws, breaks its policy or calls elsewhere. */
async function open(t, options) {
  const page = await browser.newPage(options);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content.Security.Policy/i.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => {
    const url = request.url();
    if (!url.startsWith(WEIR_URL) || url.includes(WEIR_TOKEN)) problems.push(`requested ${url}`);
  });
  t.after(async () => {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(`${WEIR_URL}/ui/`);
  return page;
}

async function signIn(page, token = WEIR_TOKEN) {
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
}

async function findGateway(page, name) {
  await page.getByLabel("Gateway name").fill(name);
  await page.keyboard.press("Enter");
}

const sees = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

const editAnswers = (page, edit) => page.route(STATUS, async (route) => {
  const json = await (await route.fetch()).json();
  edit(json);
  await route.fulfill({ json });
});

const assertFitsWidth = async (page) =>
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth - innerWidth), 0);

test("it shows nothing without a good token, and keeps one only for the tab", async (t) => {
  const page = await open(t);
  await signIn(page, "not-the-token");
  await sees(page, "#sign-in-error", "The token was refused");
  assert.equal(await page.locator("#status").isVisible(), false);

  await signIn(page, ` ${WEIR_TOKEN} `);
  await sees(page, "#source", "as seen by");
  await page.reload();
  await sees(page, "#source", "as seen by");
  assert.deepEqual(await page.evaluate(() => [localStorage.length, document.cookie]), [0, ""]);

  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  assert.equal(await page.locator("#status").isVisible(), false);
});

for (const [name, options] of Object.entries({
  desktop: { colorScheme: "light", viewport: { width: 1280, height: 800 } },
  phone: { colorScheme: "dark", viewport: PHONE },
})) {
  test(`on a ${name} it explains a rush with a validator down`, async (t) => {
    const page = await open(t, options);
    await signIn(page);
    await sees(page, "#verdict-title", "Over capacity");
    await sees(page, "#verdict-detail", `Not current: ${WEIR_DOWN}`);
    await sees(page, "#commits", /^[1-9]/);
    await sees(page, "#share", /B\/s/);
    await sees(page, "#bound", /^[1-9]/);
    await sees(page, "#refused", /^[1-9]/);
    await sees(page, "#gateways td", WEIR_GATEWAY);
    await sees(page, "#waiting", /^[1-9][\d,]{5,}$/);
    await sees(page, "#facts", "no upgrade is under way");
    await findGateway(page, `${WEIR_GATEWAY}20`);
    await sees(page, "#found", /had 2,99\d writes waiting (just now|\d+\ss ago), the oldest for 60\ss/);
    await sees(page, "#validators tbody:first-of-type", new RegExp(`^${WEIR_DOWN}unreachable`));
    await sees(page, "#validators .why", /\w/);
    await page.waitForFunction(() => document.querySelector("#commits-chart .line")?.points.length > 2);
    await assertFitsWidth(page);
    if (SCREENSHOTS) await page.screenshot({ path: `${SCREENSHOTS}/${name}.png`, fullPage: true });
  });
}

for (const [name, answer] of Object.entries({
  "hangs": () => {},
  "is a proxy's error page": (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }),
})) {
  test(`it owns up to old figures when the answer ${name}, and recovers`, async (t) => {
    const page = await open(t);
    await signIn(page);
    await sees(page, "#source", "as seen by");
    await page.route(STATUS, answer);
    await sees(page, "#verdict", /Out of date\s*The figures below are \d+\ss old/);
    await page.locator("#figures.stale").waitFor();

    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.locator("#figures:not(.stale)").waitFor();
  });
}

test("it does not pass off a former leader's figures as current", async (t) => {
  const page = await open(t);
  await editAnswers(page, (status) => Object.assign(status, { ready: false, waiting: "no majority is reachable" }));
  await signIn(page);
  await sees(page, "#verdict", /is not taking writes\s*No majority is reachable/);
  await page.locator("#figures.no-session").waitFor();
  assert.equal(await page.locator("#commits-chart .line").count(), 0);
});

test("a quiet cluster is within capacity, and its decaying rate reads zero", async (t) => {
  const page = await open(t);
  await editAnswers(page, (status) => {
    Object.assign(status.flow, { over_capacity: false, fair_bytes_per_s: 0, commits_per_s: 1.6e-16 });
    for (const peer of status.validators) peer.current = true;
  });
  await signIn(page);
  await sees(page, "#verdict.good", "Within capacity");
  await sees(page, "#commits", /^0$/);
  await sees(page, "#share", "None");
});

test("it says when the total rests on one gateway's word, and when the rest will clear", async (t) => {
  const page = await open(t);
  const rest = { waiting: 45_000, gateways: 300, oldest_seconds: 20, growth_per_s: -500, clear_seconds: 90 };
  await editAnswers(page, (status) => (status.outboxes = {
    waiting: 4e9 + 45_000, gateways: 301, oldest_seconds: 20, growth_per_s: 1e6, without_largest: rest,
    largest: [{ name: "liar", waiting: 4e9, oldest_seconds: 1 }],
  }));
  await signIn(page);
  for (const place of ["#verdict", "#waiting-note"]) {
    await sees(page, place, /growing by 1,000,000.*the report of liar\. Without it, 45,000 at 300 gateways.*clear in about 90\ss/);
  }
  await findGateway(page, "nobody");
  await sees(page, "#found", "no gateway of this name is registered");
});

test("a short status does not pass for one in which nothing waits", async (t) => {
  const page = await open(t);
  await editAnswers(page, (status) => Object.assign(status, { short: true, outboxes: undefined, format: undefined }));
  await signIn(page);
  await sees(page, "#waiting-note", "does not show them");
  await sees(page, "#facts", "Format–");
});

test("behind a proxy it never subtracts one validator's counter from another's", async (t) => {
  const page = await open(t);
  let polls = 0;
  await editAnswers(page, (status) => {
    status.validator = `v${++polls % 2}`;
    status.ingress.failed = { over_share: (polls % 2) * 1e6 };
  });
  await signIn(page);
  await sees(page, "#refused-note", "Nothing is being refused");
  await sees(page, "#refused-chart", /peak 0$/);
});

test("it names a region that cannot be spared", async (t) => {
  const page = await open(t);
  await editAnswers(page, (status) => {
    status.regions = [{ name: "ams", spare: true }, { name: "fra", spare: false }];
    status.validators[0].region = "fra";
  });
  await signIn(page);
  await sees(page, "body", "would NOT survive the loss of fra.");
  await sees(page, "#validators", "fra/v1");
});

test("text from the server stays text, and fits", async (t) => {
  const page = await open(t, { viewport: PHONE });
  const text = `<b id="injected">${"x".repeat(64)}</b>`;
  await editAnswers(page, (status) => {
    Object.assign(status, { validator: text, version: text, leader: text, waiting: text, ready: false });
    Object.assign(status.validators[0], { name: text, why: text, lag: 2_200_000_000, reachable: true });
    status.outboxes.largest = [{ name: text, waiting: 4e9, oldest_seconds: 4e6 }];
    Object.assign(status.outboxes, { waiting: 4e9 + 1, without_largest: { waiting: 1, gateways: 1, oldest_seconds: 0 } });
  });
  await signIn(page);
  await findGateway(page, text);
  for (const place of ["#found", "#waiting-note", "#source", "#verdict", "#validators", "#gateways", "#facts"]) await sees(page, place, text);
  assert.equal(await page.locator("#injected").count(), 0);
  await assertFitsWidth(page);
});
