export { type Info, type LogRecord, type Outcome, type Page, type Recovery, type Result, MAX_PAYLOAD_BYTES } from "./api.js";
export { Client, type Config, type Query } from "./client.js";
export { Entry, newId } from "./entry.js";
export { ApiError, EpochError, GapError, UnreachableError, WriteError, WrongLogError } from "./errors.js";
export type { Filter } from "./filter.js";
export type { Gateway } from "./gateway.js";
export { Key, type KeyName, type Scheme } from "./key.js";
export type { Stats } from "./throttle.js";
export type { CallOptions } from "./wait.js";
