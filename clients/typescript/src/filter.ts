/**
 * Picks records. A record with no time is picked if it may belong to the range, which is
 * when no later record is dated before since, and no earlier one at or after until.
 */
export interface Filter {
  /** The first instant of the range. */
  since?: Date;
  /** The first instant after the range. */
  until?: Date;
  gateway?: string;
}

/** A filter as the API spells it, or undefined if it picks every record. */
export type FilterParameters = Record<keyof Filter, string | undefined> | undefined;

export function toParameters({ since, until, gateway }: Filter): FilterParameters {
  for (const [name, time] of Object.entries({ since, until })) {
    if (time !== undefined && !(time instanceof Date && time.getTime() >= 0 && time.getUTCFullYear() <= 9999)) {
      throw new RangeError(`${name} must be a Date from 1970 to 9999, not ${time}`);
    }
  }
  if (since && until && until <= since) throw new RangeError("until must be later than since");
  if (gateway !== undefined && !/^[\w.-]{1,64}$/.test(gateway)) throw new TypeError(`${JSON.stringify(gateway)} is no gateway's name`);
  return since || until || gateway ? { since: since?.toISOString(), until: until?.toISOString(), gateway } : undefined;
}
