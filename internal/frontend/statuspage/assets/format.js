// Numbers as people read them.

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const tenths = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

export const count = (n) => (n < 10 ? tenths : whole).format(n);

const withUnit = (n, unit) => `${count(n)}\u00a0${unit}`;

export const millis = (ms) => withUnit(ms, "ms");

export function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  let unit = 0;
  for (; n >= 1024 && unit < units.length - 1; unit++) n /= 1024;
  return withUnit(n, units[unit]);
}

export const byteRate = (n) => `${bytes(n)}/s`;

export function age(ms) {
  const seconds = Math.round(ms / 1000);
  if (seconds >= 7200) return withUnit(seconds / 3600, "h");
  return seconds < 120 ? withUnit(seconds, "s") : withUnit(seconds / 60, "min");
}

/** Turns a name from the API, such as over_share, into words. */
export const words = (name) => name.replaceAll("_", " ");
