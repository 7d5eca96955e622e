# In JavaScript, a bare cursor made a read begin at the start

It was found by a model that had not written the code, as it used the client from its manual.

## How it showed

`client.tail(cursor)` goes on after a cursor. `gateway.follow(cursor)` and `gateway.read(cursor)` gave the first records again, with no error. So did a bare position, and `client.read` and `client.tailFiltered` had the same flaw. TypeScript's compiler refuses such calls, but plain JavaScript has none.

## Cause

Those calls take an object. A string has no field `cursor`, so it passed for an empty query.

## Fix

The one function that finds a query's start throws unless it is given an object.

## Test

The case "a bare cursor, position or ID is not taken for a query or a list" in `clients/typescript/test/own.test.ts`.

## Cost

None.
