import assert from "node:assert/strict";
import { test } from "node:test";
import { follows, type Info } from "../src/api.js";

test("a growth does not put an old cluster after a restore", () => {
  const founded = 1.8e15;
  const [restored, grown] = [founded + 10, founded + 20];
  const recoveries = [
    { epoch: founded, fromEpoch: 1, keptThrough: 5 },
    { epoch: grown, fromEpoch: founded, keptThrough: 9, lossless: true },
  ];
  const old = { epoch: grown, recoveries } as Info;
  assert.deepEqual([1, founded - 1, founded, restored].map((epoch) => follows(old, epoch)), [true, true, true, false]);
});

test("nor does a move", () => {
  const [restored, moved] = [1.8e15, 1.8e15 + 10];
  const old = { epoch: moved, recoveries: [{ epoch: moved, fromEpoch: 1, keptThrough: 9, moved: true }] } as Info;
  assert.deepEqual([follows(old, 1), follows(old, restored)], [true, false]);
});
