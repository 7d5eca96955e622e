openapi: 3.0.3
info:
  title: Weir
  version: "1"
  description: |
    A replicated write log that refuses what it cannot commit. Any validator takes any request.
    docs/api.md describes the bytes that a gateway signs.

    A TLS handshake may take 24 KiB. Beyond 16,384 at once on a port, a new one ends the oldest.
    Every answer of a founded cluster has a Weir-Epoch header. An unknown route is answered with 404
    and a wrong method with 405, both with the reason malformed. An unknown or repeated field or query parameter is an error.
    A later release may add fields and reasons to answers, so a client must not reject those that it does not know.
  license:
    name: Apache-2.0
servers:
  - url: /
security:
  - token: []

paths:
  /v1/write:
    parameters: [{$ref: "#/components/parameters/log"}, {$ref: "#/components/parameters/epoch"}, {$ref: "#/components/parameters/epochInQuery"}, {$ref: "#/components/parameters/proxy"}, {$ref: "#/components/parameters/outbox"}]
    post:
      operationId: write
      summary: Submit one signed write
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Write"}}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "409": {$ref: "#/components/responses/Invalid"}
        "410": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/writes:
    parameters: [{$ref: "#/components/parameters/log"}, {$ref: "#/components/parameters/epoch"}, {$ref: "#/components/parameters/epochInQuery"}, {$ref: "#/components/parameters/proxy"}, {$ref: "#/components/parameters/outbox"}]
    post:
      operationId: writeBatch
      summary: Submit many signed writes
      description: Only the writes of one bundle are atomic. Any status but 200 carries one result, which holds for every write.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}
      responses:
        "200":
          description: "A result for each write, in the same order. With Accept: application/x-ndjson, a Part on each line."
          content:
            application/json: {schema: {$ref: "#/components/schemas/BatchResult"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Part"}}
        "400": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/records:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: read
      summary: Read a stretch of the log (read token, or a pass)
      security: [{token: []}, {pass: []}]
      parameters:
        - {$ref: "#/components/parameters/epoch"}
        - {$ref: "#/components/parameters/epochInQuery"}
        - {$ref: "#/components/parameters/cursor"}
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/createdSince"
        - $ref: "#/components/parameters/createdUntil"
        - $ref: "#/components/parameters/undated"
        - $ref: "#/components/parameters/shard"
        - $ref: "#/components/parameters/gateway"
        - $ref: "#/components/parameters/min_position"
      responses:
        "200":
          description: |
            A page, which may be shorter than the limit, and with a filter may be empty. The reader is current
            once next is above last.
          content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Failed"}
        "403": {$ref: "#/components/responses/Failed"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "410": {$ref: "#/components/responses/Trimmed"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/lookup:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: lookup
      summary: Find a write by its ID (read token)
      description: |
        A name that no gateway has gives 401 with the reason unknown_gateway. not_found is not final while an
        attempt with an unknown outcome can still commit. To get a final answer, send the write again.
      parameters:
        - {$ref: "#/components/parameters/epoch"}
        - {$ref: "#/components/parameters/epochInQuery"}
        - {name: gateway, in: query, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/UUID"}}
        - $ref: "#/components/parameters/min_position"
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Failed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "410": {$ref: "#/components/responses/TooOld"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/lookup/own:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: lookupOwn
      summary: Find one of a gateway's own writes, with a signature in place of a token
      description: The key must not be retired. The answers are those of /v1/lookup, and always linearizable. A validator spends at most a tenth of its time reading for these, and a fortieth for one gateway. Beyond that, or while it is reading for the same ID, it answers lookups_busy.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OwnLookup"}}}
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Failed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/TooOld"}
        "413": {$ref: "#/components/responses/Failed"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/tail:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: tail
      summary: Follow the log (read token, or a pass)
      security: [{token: []}, {pass: []}]
      parameters:
        - {$ref: "#/components/parameters/epoch"}
        - {$ref: "#/components/parameters/epochInQuery"}
        - {$ref: "#/components/parameters/cursor"}
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/createdSince"
        - $ref: "#/components/parameters/createdUntil"
        - $ref: "#/components/parameters/undated"
        - $ref: "#/components/parameters/shard"
        - $ref: "#/components/parameters/gateway"
        - $ref: "#/components/parameters/min_position"
      responses:
        "200":
          description: |
            One JSON value a line. An empty line is a keep-alive. A tail that fails ends with a line that
            holds an error. To resume, give any validator the cursor of the last whole line.
            With a filter, lines that hold next and last say how far the validator has looked, and how many
            undated records it has passed over since the last such line.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Record"
                  - type: object
                    required: [error]
                    properties: {error: {$ref: "#/components/schemas/Error"}}
                  - type: object
                    required: [next, last]
                    properties:
                      next: {type: integer, format: int64}
                      last: {type: integer, format: int64}
                      cursor: {$ref: "#/components/schemas/Cursor"}
                      undated: {$ref: "#/components/schemas/Count"}
                      undated_unknown: {type: boolean}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Failed"}
        "403": {$ref: "#/components/responses/Failed"}
        "409": {$ref: "#/components/responses/WrongEpoch"}
        "410": {$ref: "#/components/responses/Trimmed"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/status:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: status
      summary: This validator's view of itself and the cluster (read token)
      responses:
        "200":
          description: The status. Counters run from the start of the process.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/status/outbox:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: outbox
      summary: One gateway's latest report of the writes that wait with it (read token)
      parameters:
        - {name: gateway, in: query, required: true, schema: {$ref: "#/components/schemas/Name"}}
      responses:
        "200":
          description: The report.
          content: {application/json: {schema: {$ref: "#/components/schemas/GatewayOutbox"}}}
        "400":
          description: The name is missing or malformed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404":
          description: No gateway of this name is registered.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/Later"}
  /v1/status/unsettled:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: unsettled
      summary: The gateways that may still hold a transfer from before a deadline (read token)
      parameters:
        - {name: deadline, in: query, required: true, description: "A date, or a time in RFC 3339.", schema: {type: string}}
        - {name: after, in: query, description: The `next` of the page before., schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: One page, which may be empty though more follow.
          content: {application/json: {schema: {$ref: "#/components/schemas/UnsettledPage"}}}
        "400":
          description: The deadline is missing or malformed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/consumers:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: consumers
      summary: Each shard's cursor, worker and lag (read token)
      parameters:
        - {name: name, in: query, schema: {$ref: "#/components/schemas/Name"}}
      responses:
        "200":
          description: The named consumer, or all.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConsumerList"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/consumers/claim:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: claim
      summary: Ask for one shard of a consumer (read token)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Claim"}}}
      responses: &leaseResponses
        "200":
          description: The lease, which lasts for 5 seconds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409":
          description: The reason is shard_held, fenced, consumer_stopped or wrong_epoch.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "410": {$ref: "#/components/responses/Trimmed"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/consumers/save:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: save
      summary: Store a shard's cursor, and renew or end its lease (read token)
      description: A cursor behind the stored one leaves that as it is, so saves may overtake each other. To go back, claim with a cursor.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Save"}}}
      responses: *leaseResponses
  /v1/check-in:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: checkIn
      summary: Report what waits in an outbox, with a signature in place of a token
      description: The figures are those of the Weir-Outbox header. A retired key gets retired_key, and can only raise them.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CheckIn"}}}
      responses:
        "200":
          description: The report counts, unless the outbox has made a later one.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckInResult"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Failed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/Failed"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/admin/forget-outbox:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: forgetOutbox
      summary: Drop the last report of an outbox that is gone for good (admin token)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ForgetOutbox"}}}
      responses:
        "200":
          description: The gateway's other reports.
          content: {application/json: {schema: {$ref: "#/components/schemas/GatewayOutbox"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Failed"}
        "404": {$ref: "#/components/responses/Failed"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/info:
    get:
      operationId: info
      summary: What a client must know before it can sign
      security: []
      parameters:
        - {name: confirm, in: query, schema: {type: boolean}, description: "Asks for an answer that is confirmed. A validator that cannot give one fails with 503."}
      responses:
        "200":
          description: The log's identity, which is all zeros until this validator has a log.
          content: {application/json: {schema: {$ref: "#/components/schemas/Info"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/Later"}
  /members:
    get:
      operationId: members
      summary: The client ports of the validators in reach, for edges
      security: []
      responses:
        "200":
          description: Each address is host:port.
          content:
            application/json:
              schema:
                type: object
                properties:
                  log_id: {type: string}
                  members: {type: array, items: {type: object, properties: {name: {type: string}, http: {type: string}, grpc: {type: string}}}}
                  replicas: {type: array, items: {type: object}, description: "Like members, for those that never vote"}
        "400": {$ref: "#/components/responses/Malformed"}
        "503": {$ref: "#/components/responses/Later"}
  /healthz:
    get:
      operationId: health
      summary: Whether the process serves
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Later"}
  /readyz:
    get:
      operationId: ready
      summary: Whether this validator can take writes, full or not
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Later"}
  /sparez:
    get:
      operationId: spare
      summary: Whether this validator is current, and any one voter may stop
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Later"}
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Text"}
  /v1/admin:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: admin
      summary: Run one command (admin token, or a backup token for report_backup)
      description: |
        Every command but found, preview_retention and raise_level needs a ticket, with which it takes effect at most once,
        and never after one that was begun later. Send Weir-Version: 2, without which a set_retention must name both limits.

        A late attempt gets the command's first answer if that has run. It gets 409 rejected if a later command about the
        same gateway, token, validator or setting has run, and 401 if its token has been removed. After 256 later commands
        or a restore it gets 504 timed_out: it cannot take effect now, and the cluster no longer knows whether it once did.
        A long trim of an archived log goes in steps, each under its own ticket, and some records are gone even if you give up.
        set_retention deletes without asking, so try preview_retention first.
      parameters:
        - name: ticket
          in: query
          description: The ticket in the latest 428 answer. To get one, leave this out or give the word new.
          schema: {type: string}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Command"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Rejected"}
        "413": {$ref: "#/components/responses/Malformed"}
        "428":
          description: "ticket_needed: no attempt has taken effect. Send the command again with this answer's ticket."
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/admin/gateways:
    parameters: [{$ref: "#/components/parameters/log"}]
    get:
      operationId: gateways
      summary: List gateways in the order of their registration (admin token)
      parameters:
        - {name: name, in: query, description: Only this gateway., schema: {$ref: "#/components/schemas/Name"}}
        - {name: after, in: query, description: The last page's next., schema: {$ref: "#/components/schemas/Uint32"}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page of gateways.
          content: {application/json: {schema: {$ref: "#/components/schemas/GatewayPage"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/admin/gateways/match:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: matchGateways
      summary: Find gateways by their names and keys (admin token)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GatewayMatch"}}}
      responses:
        "200":
          description: The gateways of those names, and the first two that have or had each key, in the order of their registration.
          content: {application/json: {schema: {$ref: "#/components/schemas/GatewayPage"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        "504": {$ref: "#/components/responses/Later"}
  /v1/admin/fetch:
    parameters: [{$ref: "#/components/parameters/log"}]
    post:
      operationId: fetch
      summary: One step of a backup (backup token)
      description: The bytes are private to the weir command.
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The answer.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        default: {$ref: "#/components/responses/Failed"}
  /v1/lab:
    post:
      operationId: setFaults
      summary: Replace this validator's faults (admin token; 404 unless the cluster is a lab)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Faults"}}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Later"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "Each of the roles read, backup and admin includes those before it."}
    pass:
      type: http
      scheme: bearer
      bearerFormat: weir-pass.VERSION.EXPIRES.SIGNATURE.GATEWAY
      description: |
        Opens one gateway's records. VERSION is its key's, and EXPIRES is in seconds since 1970, within the next hour.
        SIGNATURE is in base64url with no padding, and covers "weir-read-v1", a zero byte, the log's ID, the name's
        length in one byte, the name, and EXPIRES in 8 big-endian bytes. At its expiry a tail ends with timed_out, field pass.

  parameters:
    log:
      name: Weir-Log
      in: header
      description: The log_id of the log that is meant. A validator of another log answers 503 with the reason wrong_log.
      schema: {$ref: "#/components/schemas/UUID"}
    epoch:
      name: Weir-Epoch
      in: header
      description: The epoch of the writes, or of from and min_position. Absent means 1, the first. In another, writes are refused as wrong_epoch.
      schema: {type: integer, minimum: 1}
    epochInQuery:
      name: epoch
      in: query
      description: The same as Weir-Epoch, for a proxy that drops headers.
      schema: {type: integer, minimum: 1}
    cursor:
      name: cursor
      in: query
      description: Where to go on, in place of from and epoch.
      schema: {$ref: "#/components/schemas/Cursor"}
    outbox:
      name: Weir-Outbox
      in: header
      description: |
        What waits at the first write's gateway. Over gRPC these are a Write's outbox_ fields.

        - waiting, which is required: the writes yet to be sent, apart from those under way. Give at least 1 while another request has hung for 5 s.
        - oldest_ms: the age of the oldest unacknowledged write. Both figures are capped at 2^32 - 1.
        - source: a 32-bit number other than 0 that each of a gateway's outboxes keeps for good, so that their reports add up. Those with none share one report.
        - time_us: when it counted, in microseconds since 1970. It must rise, since only the latest report is kept. The default is the time of arrival.
        - spelling: the one that the sender holds references to. It is 1, plus 1 for capital-uuids, 2 for bare-uuids, 4 for braced-uuids, 8 for small-ulids and 16 for any. Unless that is the gateway's, each write of the request is invalid, with the reason rejected.

        A report that cannot be read is ignored, and the answer's Weir-Outbox-Error header says why.
      schema: {type: string, example: "waiting=120, oldest_ms=3400, source=7, time_us=1893456000000000"}
    from:
      name: from
      in: query
      description: The first position to read. Absent or 0 is the oldest record held. With a filter it is the start of the log, so the answer is 410 if a trimmed record may match.
      schema: {$ref: "#/components/schemas/Count"}
    since:
      name: since
      in: query
      description: The first instant wanted, as a date or an RFC 3339 time. One with no zone is UTC. It tests the record's `time`.
      schema: {type: string, example: "2030-01-01"}
    createdSince:
      name: created_since
      in: query
      description: Like since, for the time in a record's ID.
      schema: {type: string}
    createdUntil:
      name: created_until
      in: query
      description: Like until, for the time in a record's ID.
      schema: {type: string}
    shard:
      name: shard
      in: query
      description: Only the records of one of so many parts of the gateways, such as 3/8.
      schema: {type: string, pattern: "^[0-9]+/[0-9]+$"}
    undated:
      name: undated
      in: query
      description: What a range does with a record that lacks the time which it tests. Without this, the read fails at such a record. One with no `time` counts only if the range meets the times of the records around it.
      schema: {type: string, enum: [count, include]}
    until:
      name: until
      in: query
      description: The first instant that is no longer wanted, written like since.
      schema: {type: string, example: "2030-02-01T00:00:00Z"}
    gateway:
      name: gateway
      in: query
      description: The only gateway whose records are wanted. A name that no gateway has gives 401 with the reason unknown_gateway.
      schema: {$ref: "#/components/schemas/Name"}
    limit:
      name: limit
      in: query
      description: Absent or 0 is 1,000.
      schema: {type: integer, minimum: 0, maximum: 10000}
    proxy:
      name: Weir-Proxy
      in: header
      description: >-
        Set by a proxy. With "reroutes", a refusal has the status 503 only if another validator may do better, and otherwise 429.
        With "resent", an earlier copy of the request got no answer, so a refusal is reported as unknown.
      schema: {type: string, enum: [reroutes, resent]}
    min_position:
      name: min_position
      in: query
      description: Absent or 0 makes the read linearizable. Otherwise the validator answers by itself once it has applied this position.
      schema: {$ref: "#/components/schemas/Count"}

  headers:
    Retry-After:
      description: retry_after_ms in whole seconds, rounded up, and at least 1.
      required: true
      schema: {type: integer, minimum: 1}

  responses:
    Committed:
      description: Durable on a majority.
      content: &result {application/json: {schema: {$ref: "#/components/schemas/Result"}}}
    Refused:
      description: This attempt will never commit. Retry after the hint.
      headers: &retry {Retry-After: {$ref: "#/components/headers/Retry-After"}}
      content: *result
    Unknown:
      description: The write may commit. Retry with the same ID.
      headers: *retry
      content: *result
    Invalid:
      description: Retrying cannot help.
      content: *result
    Failed:
      description: The request failed.
      content: &error {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Malformed: {description: The request is wrong; field and message say how., content: *error}
    Unauthorized: {description: The token is missing or unknown., content: *error}
    Forbidden: {description: The token's role is not enough., content: *error}
    NotFound: {description: There is no such thing., content: *error}
    Rejected: {description: The command does not fit the cluster's state., content: *error}
    Trimmed: {description: The log now starts at first_position., content: *error}
    WrongEpoch: {description: A new epoch may have undone a record at or before a position that the request names., content: *error}
    TooOld: {description: "The log may have forgotten the ID. If the write committed, it is before first_position.", content: *error}
    Later: {description: "Ask again later, or ask another validator.", headers: *retry, content: *error}
    Done:
      description: It took effect.
      content: {application/json: {schema: {$ref: "#/components/schemas/CommandResult"}}}
    Text:
      description: Plain text.
      content: {text/plain: {schema: {type: string}}}

  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}
    UUID: {type: string, format: uuid, pattern: "^[0-9A-Fa-f]{8}(-[0-9A-Fa-f]{4}){3}-[0-9A-Fa-f]{12}$"}
    Bytes: {type: string, format: byte, description: "Base64, in the standard alphabet and with padding."}
    Count: {type: integer, format: int64, minimum: 0}
    Uint32: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
    Scheme:
      type: string
      enum: [ed25519, synthetic]
      description: Only a lab takes synthetic signatures. With K the 32-byte key and H SHA-256, one is A = H(K | H(signed bytes)) followed by H(K | A).
    Role: {type: string, enum: [read, backup, admin]}
    Phase: {type: string, enum: [empty, recovering, unproved, joining, follower, leader, replica, removed]}

    Write:
      type: object
      additionalProperties: false
      required: [gateway, id, payload]
      properties:
        gateway: {$ref: "#/components/schemas/Name"}
        id: {$ref: "#/components/schemas/UUID"}
        payload: {type: string, format: byte, nullable: true, description: "At most 262,144 bytes. It may be empty."}
        signature: {type: string, format: byte, description: "64 bytes. Every write needs one, except those that follow the first of a bundle."}
        key_version: {type: integer, format: int64, minimum: 0, maximum: 4294967295, description: "Absent or 0 is 1, the first key."}
        void: {type: boolean, description: "Makes the write a cancellation, which takes the ID. Its payload is empty, and it is signed under its own prefix."}
        bundle:
          type: object
          nullable: true
          additionalProperties: false
          required: [count, seed]
          description: >-
            Makes this write the first of a bundle, and its signature the bundle's. The rest follow it with the same gateway
            and key version, and distinct IDs. They commit at consecutive positions, or not at all.
          properties:
            count: {type: integer, minimum: 1, maximum: 2730}
            seed: {type: string, format: byte, description: 16 random bytes.}
    Batch:
      type: object
      additionalProperties: false
      required: [writes]
      properties:
        writes: {type: array, maxItems: 4096, items: {$ref: "#/components/schemas/Write"}}
        order:
          type: object
          additionalProperties: false
          description: >-
            Makes the request ordered, even if it is empty. The writes must be of one gateway, and only a prefix of them
            can commit, in the order given.
          properties:
            sequence: {type: string, format: uuid, description: A random UUID that joins requests which are under way at once.}
            offset:
              {type: integer, format: int64, minimum: 0, maximum: 4294967295,
              description: How many writes of the sequence come before these. None of these commits unless all of those do.}
            epoch: {type: integer, format: int64, minimum: 0, description: The only epoch in which the request may commit. Absent or 0 leaves it to Weir-Epoch.}
    OwnLookup:
      type: object
      additionalProperties: false
      required: [gateway, id, signature]
      properties:
        gateway: {$ref: "#/components/schemas/Name"}
        id: {$ref: "#/components/schemas/UUID"}
        signature: {type: string, format: byte, description: "64 bytes, over the bytes that docs/api.md gives for a lookup."}
        key_version: {type: integer, format: int64, minimum: 0, maximum: 4294967295, description: "Absent or 0 is 1, the first key."}
        later_from: {type: integer, format: int64, minimum: 0, description: "No longer served. Any value but zero gets upgrade_needed.", deprecated: true}
    GatewayMatch:
      type: object
      additionalProperties: false
      properties:
        names: {type: array, maxItems: 10000, items: {type: string}}
        keys: {type: array, maxItems: 10000, items: {type: string, format: byte, description: A public key of 32 bytes.}}
    Result:
      type: object
      required: [outcome]
      properties:
        outcome: {type: string, enum: [committed, refused, unknown, invalid]}
        position: {type: integer, format: int64, minimum: 1, description: "With a conflict, the position of the write that holds the ID. With too_old, the last position at which the write may have committed."}
        duplicate: {type: boolean, description: An earlier attempt had committed.}
        void: {type: boolean, description: "With a conflict, the write that holds the ID is a void."}
        bundles: {type: boolean, description: "With a commit, the gateway is allowed bundles."}
        slow: {type: boolean, description: "With a commit, the other validators of this one's region are answering sooner."}
        reason:
          type: string
          description: >-
            An open list, to which later releases add. Act on the outcome if the reason is new to you.
          x-extensible-enum: [over_capacity, over_share, lookups_busy, no_leader, no_space, catching_up, wrong_log, leader_lost, timed_out,
            out_of_order, unbundle, late, wrong_epoch, upgrade_needed, malformed, too_large, unknown_gateway, unknown_key, retired_key, bad_signature, conflict, too_old]
        retry_after_ms: {type: integer, format: int64, description: How long the whole gateway should send nothing.}
        pace: {type: number, description: "Writes a second that the gateway should keep to, if they are as large as this one. It is at least 0.1. Absent is no limit."}
        scope: &scope
          type: string
          description: With "validator", another validator may take the write at once. Otherwise the hints speak of the whole cluster.
          x-extensible-enum: [validator]
        field: {type: string}
        message: {type: string}
    BatchResult:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
    Part:
      type: object
      description: A first part has the results that were known at once, if other writes were accepted. The last has the rest.
      required: [runs]
      properties:
        last: {type: boolean}
        runs:
          type: array
          items:
            type: object
            description: The result of consecutive writes. If they have committed, their positions rise by one.
            required: [first, count, result]
            properties:
              first: {type: integer, minimum: 0}
              count: {type: integer, minimum: 1}
              result: {$ref: "#/components/schemas/Result"}
    Cursor:
      type: string
      maxLength: 96
      description: How far a reader has read, in which history and under which filter or shard. Store it whole. Pages and every line of a tail have one.
    Record:
      type: object
      required: [position, gateway, id, payload, signature]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        time:
          type: string
          format: date-time
          nullable: true
          description: When the record was given its position, in UTC with three decimals. If a majority failed just then, it committed only after the outage. It goes back only where wrong clocks were put right. It is null for a record that has none.
        gateway: {$ref: "#/components/schemas/Name"}
        id: {$ref: "#/components/schemas/UUID"}
        key_version: {$ref: "#/components/schemas/Uint32"}
        payload: {$ref: "#/components/schemas/Bytes"}
        signature: {$ref: "#/components/schemas/Bytes"}
        void: {type: boolean, description: "A cancellation, which has no payload and moves no money."}
        bundle:
          type: object
          required: [index, count, seed]
          description: Present if the record is in a bundle, whose signature it then has.
          properties:
            index: {type: integer, minimum: 0, description: The bundle begins so many positions earlier.}
            count: {type: integer, minimum: 1}
            seed: {$ref: "#/components/schemas/Bytes"}
        trimmed: {type: boolean, description: "The write committed, but the log no longer holds its bytes."}
        backed_up: {type: integer, format: int64, description: "In a gateway's own lookup, the last position that the log's backup holds. It is absent if retention waits for no backup."}
        cursor: {$ref: "#/components/schemas/Cursor"}
        last: {type: integer, format: int64, description: "In an unfiltered tail, the newest position that the validator has applied, if that is above the record's and no earlier line gave it."}
    Page:
      type: object
      required: [records, next, last, cursor]
      properties:
        cursor: {$ref: "#/components/schemas/Cursor"}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next: {type: integer, format: int64, description: "The position to read from next. With a filter, it says how far the validator has looked."}
        last: {type: integer, format: int64, description: The newest position that the validator had applied.}
        undated: {type: integer, format: int64, description: How many records this page passed over only because they lack the time that a range tests.}
        undated_unknown: {type: boolean, description: The page also passed over deleted records of which nobody can tell how many had no time.}
    Error:
      type: object
      required: [reason, message]
      properties:
        reason:
          type: string
          example: not_found
          description: |
            An open list. Each line gives the HTTP status, the gRPC code and what it means.
            - malformed, too_large: 400, 413, INVALID_ARGUMENT. The request is wrong.
            - unauthorized, unknown_gateway: 401, UNAUTHENTICATED. The token or the gateway is unknown.
            - forbidden: 403. The token's role is too low.
            - not_found: 404, NOT_FOUND. It does not exist so far.
            - wrong_epoch: 409, FAILED_PRECONDITION. A new epoch may have undone a record that you have read.
            - rejected: 409. The command does not fit the cluster's state.
            - trimmed, too_old: 410, OUT_OF_RANGE. The record or the ID is gone.
            - over_capacity, lookups_busy: 429, RESOURCE_EXHAUSTED. Wait for retry_after_ms.
            - no_leader, catching_up, repairing, no_space, wrong_log: 503, UNAVAILABLE. Ask again later, or ask another validator.
            - leader_lost, timed_out: 504. The command may have taken effect.
        field: {type: string}
        message: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
        scope: *scope
        ticket: {type: string}
        first_position: {$ref: "#/components/schemas/Count"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        kept_through: {type: integer, format: int64, description: "With wrong_epoch, undo what was read after this position, and go on from the cursor."}
    Info:
      type: object
      required: [log_id, epoch, signatures, validator, version]
      properties:
        log_id: {$ref: "#/components/schemas/UUID"}
        epoch: {type: integer, format: int64, description: "Changes only at a growth, or when an operator does something that may lose writes. A writer moves only to one that descends from its own, or is dated later; see docs/epochs.md."}
        confirmed: {type: boolean, description: "After the question came, the validator made sure that it was current in a cluster that takes writes. Any other answer is its own view, which may be old."}
        behind: {type: boolean, description: "The validator has a leader but is not current, so a client does better at another."}
        leads: {type: boolean, description: "The validator is the leader, so a heavy tail does better at another."}
        epoch_unconfirmed: {type: boolean, description: "The validator is in no cluster that takes writes just now, so no client should move to its epoch."}
        signatures: {type: string, enum: [ed25519, synthetic, ""], description: Empty until there is a log.}
        validator: {type: string}
        version: {type: string}
        region: {type: string, description: "The validator's, if it has one."}
        level: {type: integer, description: "Which formats the log may hold. Voids need 4."}
        upgraded_at: {type: string, nullable: true, format: date-time, description: "When the log reached level 4, unless it was founded there. An earlier transfer may have been paid under an ID that was not derived."}
        recoveries:
          type: array
          description: How this epoch and up to 1,023 of its ancestors began, oldest first. One made at level 1 is not listed.
          items:
            type: object
            required: [epoch, from_epoch, kept_through]
            properties:
              epoch: {type: integer, format: int64, description: The epoch that it began.}
              from_epoch: {type: integer, format: int64, description: Its parent.}
              kept_through: {type: integer, format: int64, description: The last position that is surely unchanged. Later ones may hold other records.}
              cut: {type: boolean, description: "The log ended at kept_through, so it kept no later record."}
              last_term: {type: integer, format: int64, description: The last term of the Raft log that it kept whole.}
              last_position: {type: integer, format: int64, description: The last position of that log.}
              in_log: {type: boolean, description: "The running cluster began it, to go on without a voter or to grow."}
              lossless: {type: boolean, description: "It was begun for a growth, and undid nothing."}
              moved: {type: boolean, description: "It was begun for a move of most folders."}
        stretches:
          type: array
          description: The parts of the ancestors' history that cannot have forked, oldest first. A cursor names one, and only a validator need compare them.
          items:
            type: object
            required: [id, epoch, term]
            properties:
              id: {type: integer, description: "As good as random, except that a growth keeps its parent's last."}
              epoch: {type: integer, format: int64}
              term: {type: integer, format: int64, description: No later than its first Raft term.}

    Status:
      allOf:
        - $ref: "#/components/schemas/Info"
        - type: object
          required: [phase, ready, raft_id, term, first_position, last_position, backed_up, gateways, bound, retention, flow, ingress, storage, validators]
          properties:
            short: {type: boolean, description: "The validator cannot tell which tokens are valid. So it asks for none, and gives only what its metrics show and what it waits for."}
            lab: {type: boolean}
            phase: {$ref: "#/components/schemas/Phase"}
            waiting: {type: string, description: What keeps the validator from serving.}
            ready: {type: boolean}
            raft_id: {type: string}
            term: {$ref: "#/components/schemas/Count"}
            leader: {type: string}
            first_position: {$ref: "#/components/schemas/Count"}
            last_position: {$ref: "#/components/schemas/Count"}
            backed_up: {$ref: "#/components/schemas/Count"}
            awaited: {type: array, items: {type: string}, description: "The validators that the cluster waits for, while too few have proved their disks."}
            forked_from: {type: array, items: {type: string}, description: Members that have applied other entries than this one.}
            problems:
              type: array
              description: What an operator must act on at once, worst first.
              items: {type: object, properties: {title: {type: string}, detail: {type: string}, stops_writes: {type: boolean}}}
            strangers: {type: array, items: {type: string}, description: "Names under this validator's `peers` that are no members. After a power cut, the cluster may wait for them."}
            clock_agreed: {type: boolean}
            gateways: {$ref: "#/components/schemas/Count"}
            voters: {type: integer, description: "Votes in the cluster, counting those of validators that are down or rejoining."}
            keys_suspended: {type: boolean, description: "Since the epoch began, every write is refused until the command confirm_keys."}
            unconfirmed: {type: boolean, description: "The gateways, bound, retention or tokens may show a command that no majority of all validators hold, since some have yet to rejoin after a recovery."}
            bound: {$ref: "#/components/schemas/Bound"}
            retention: {$ref: "#/components/schemas/Retention"}
            archive: {$ref: "#/components/schemas/ArchiveStatus"}
            tokens: {type: object, additionalProperties: {$ref: "#/components/schemas/Role"}}
            flow: {$ref: "#/components/schemas/FlowStatus"}
            ingress: {$ref: "#/components/schemas/IngressStatus"}
            storage: {$ref: "#/components/schemas/StorageStatus"}
            validators: {type: array, nullable: true, items: {$ref: "#/components/schemas/PeerStatus"}}
            regions:
              type: array
              items:
                type: object
                properties:
                  name: {type: string}
                  voters: {type: integer}
                  current: {type: integer, description: How many of its voters are current.}
                  spare: {type: boolean, description: "Commits would go on, were the whole region lost just now."}
            preferred_regions: {type: array, items: {type: string}, description: "Where the leader should be, best first."}
            consumers: {type: array, items: {$ref: "#/components/schemas/ConsumerStatus"}}
            outboxes: {$ref: "#/components/schemas/OutboxStatus"}
            format: {$ref: "#/components/schemas/FormatStatus"}
    OutboxStatus:
      description: The writes that wait at all gateways, as the gateways report them.
      allOf:
        - $ref: "#/components/schemas/OutboxTotals"
        - type: object
          properties:
            without_largest: {$ref: "#/components/schemas/OutboxTotals"}
            largest: {type: array, description: The ten gateways with the most writes waiting., items: {$ref: "#/components/schemas/GatewayOutbox"}}
            silent_gateways: {type: integer, description: Those that had writes waiting and then stopped sending. The totals leave them out.}
            silent: {type: array, description: The ten of those that had the most., items: {$ref: "#/components/schemas/GatewayOutbox"}}
            coverage:
              type: object
              description: Which outboxes the totals speak for, and as of when.
              properties:
                known_seconds: {$ref: "#/components/schemas/KnownSeconds"}
                outboxes: {type: integer, description: "Those that name a source, empty or not."}
                stalest:
                  type: array
                  description: The ten whose reports are oldest. Nothing is known of what they have taken since.
                  items:
                    type: object
                    properties:
                      gateway: {type: string}
                      source: {type: integer, format: int64}
                      report_age_seconds: {type: number}
    KnownSeconds:
      type: number
      description: How far back the validators remember. An outbox that has not reported within that time may be missing.
    OutboxTotals:
      type: object
      properties:
        waiting: {$ref: "#/components/schemas/Count"}
        gateways: {type: integer, description: Those that have writes waiting.}
        oldest_seconds: {type: number}
        growth_per_s: {type: number, description: The change in waiting over the last 8 seconds.}
        clear_seconds: {type: number, description: When nothing will be waiting at that rate. Present only while it falls.}
    GatewayOutbox:
      type: object
      properties:
        name: {type: string}
        reported: {type: boolean, description: False if no validator in reach remembers a report of the gateway.}
        known_seconds: {$ref: "#/components/schemas/KnownSeconds"}
        waiting: {$ref: "#/components/schemas/Count"}
        oldest_seconds: {type: number}
        report_age_seconds: {type: number}
        silent: {type: boolean, description: Writes were waiting and all of these outboxes have stopped sending.}
        outboxes:
          type: array
          description: Each outbox's latest report. Only the answer about one gateway has it.
          items:
            type: object
            properties:
              source: {type: integer, format: int64, description: 0 stands for all writers that name none.}
              waiting: {$ref: "#/components/schemas/Count"}
              oldest_seconds: {type: number}
              report_age_seconds: {type: number}
              silent: {type: boolean, description: It had writes waiting and then stopped sending. The cluster's totals leave it out.}
    CheckIn:
      type: object
      required: [gateway, signature]
      properties:
        gateway: {$ref: "#/components/schemas/Name"}
        waiting: {$ref: "#/components/schemas/Count"}
        oldest_ms: {$ref: "#/components/schemas/Count"}
        source: {$ref: "#/components/schemas/Count"}
        time_us: {type: integer, format: int64, minimum: 0, description: "When the outbox counted, in microseconds since 1970. Only with `expire` may it be zero, and the check-in then reports nothing."}
        signature: {type: string, format: byte}
        key_version: {type: integer, minimum: 0}
        moved: {type: boolean, description: "Withdraws the reports that `source` made up to `time_us`, since their writes now wait under another source."}
        resending: {type: integer, minimum: 0, maximum: 2, description: "What a restore has undone, and the outbox has yet to send again. 1 is voids, and 2 payments too."}
        resending_ms: {type: integer, minimum: 0, description: "How long `resending` stands with no further check-in, up to two minutes."}
        resending_from: {type: integer, format: int64, minimum: 0, description: "The position that the next payment to be sent again had before the restore. It is not signed. Give it only once an answer has had `resend_below`."}
        expire: {type: array, maxItems: 4096, items: {type: string, format: uuid}, description: "IDs whose fates are wanted. Those that are past the gateway's deadline lose their chance."}
        expire_in: {type: integer, format: int64, description: "The only epoch in which expire may end a chance. It is not signed."}
        exempt: {type: boolean, description: "Those in expire keep their chance for good instead, unless they have lost it. It is for payments that snapshots from before a growth may have answered."}
    CheckInResult:
      type: object
      properties:
        time: {type: string, format: date-time, description: The validators' time of day.}
        last: {$ref: "#/components/schemas/Count"}
        latest_us: {type: integer, format: int64, description: "The time of this outbox's latest report, which the next must exceed."}
        stopped: {type: boolean, description: "The validator refuses every write, as when the disks are full."}
        resend_below: {type: integer, format: int64, description: A payment that another outbox may have made is sent again only if its former position is lower.}
        others_resending: {type: integer, description: The highest `resending` of the gateway's other outboxes.}
        turn: {type: integer, description: "What this outbox may send since a restore. 1 is what the log had answered, 2 also the payments that it had only found in the log, 3 also any void, and 4 everything."}
        turn_ms: {type: integer, description: An outbox asks for the epoch at least so often.}
        remember_id_seconds: {type: integer, description: "How long an ID is remembered after its record is trimmed, or -1 for ever."}
        spelling: {$ref: "#/components/schemas/Spelling"}
        spelled_at: {type: string, format: date-time, description: When the spelling was declared. A name that was created before then may have been paid in another.}
        bundles: {type: boolean, description: The gateway is allowed them.}
        deadline:
          type: object
          description: Absent if the gateway has none.
          properties:
            ms: {type: integer}
            overdue_before: {type: string, format: date-time, description: A UUIDv7 with an earlier time is overdue.}
        fates:
          type: array
          description: "One for each ID in `expire`. Only expired says that no payment with it has committed, or ever will. Take a new one for open."
          items: {type: string, x-extensible-enum: [expired, held, too_old, exempt, open]}
        fates_in: {type: integer, format: int64, description: The epoch in which the fates hold.}
    Spelling:
      type: string
      description: "The spelling that is declared for a gateway's references: usual, any, or some of capital-uuids, bare-uuids, braced-uuids and small-ulids, with commas between. A gateway with none has the usual one."
    UnsettledPage:
      type: object
      properties:
        gateways: {type: array, items: {$ref: "#/components/schemas/GatewayOutbox"}, description: "Each has the outboxes in question, and is `reported` only if it has a known outbox."}
        next: {$ref: "#/components/schemas/Count"}
        known_seconds: {type: number, description: An outbox that has not reported within this time may be missing.}
    ForgetOutbox:
      type: object
      required: [gateway, source]
      properties:
        gateway: {$ref: "#/components/schemas/Name"}
        source: {$ref: "#/components/schemas/Count"}
    FormatStatus:
      type: object
      properties:
        level: {type: integer, description: Says which stored formats the log may hold.}
        newest: {type: integer, description: The highest level that any validator in reach reads.}
        upgrade_complete: {type: boolean, description: The level is the newest.}
        waits_for: {type: array, description: Validators that run an older release or are out of reach., items: {type: string}}
    FlowStatus:
      type: object
      description: The whole cluster's flow control, as the leader last told it.
      properties:
        over_capacity: {type: boolean}
        window_bytes: &integer {type: integer, format: int64}
        fair_bytes_per_s: {type: number, description: The share of a gateway of weight 1; 0 is no limit.}
        commits_per_s: {type: number}
        commit_delay_ms: {type: number}
        capacity_used: {type: number, description: The part of the narrowest measured limit that is committing. It is from 0 to 1.}
        limit: {type: string, description: 'That limit: `disks`, `cores`, `leader` or `links`. It is left out while none is known.'}
        backlog: *integer
        backlog_bytes: *integer
        stopped: {type: string, description: Why every write is refused while no credit is given at all.}
        stalled_s: {type: number, description: How long the log has waited with no commit. It is left out unless that is over 5 seconds.}
        slack: {type: boolean, description: The cluster holds back so that a validator catches up.}
    IngressStatus:
      type: object
      description: The writes that entered through this validator.
      properties:
        backlog: *integer
        backlog_bytes: *integer
        unresolved: *integer
        backlog_peak: *integer
        ceiling: *integer
        ceiling_bytes: *integer
        credit_bytes: *integer
        accepted: *integer
        forwarded: *integer
        committed: *integer
        duplicates: *integer
        failed: {type: object, nullable: true, description: Counts by reason., additionalProperties: *integer}
        sessions: *integer
        most_refused:
          type: array
          items: {type: object, properties: {name: {type: string}, per_s: {type: number}}}
    StorageStatus:
      type: object
      properties:
        log_bytes: *integer
        free_bytes: *integer
        syncs: *integer
        sync_delay_ms: {type: number}
        uncommitted_writes: *integer
        index_bytes: *integer
        index_bytes_written: *integer
        index_bytes_owed: *integer
        damaged: *integer
        repairs: *integer
        transfers: *integer
        scrub_age_seconds: {type: number}
    PeerStatus:
      type: object
      properties:
        name: {type: string}
        address: {type: string}
        region: {type: string}
        voter: {type: boolean}
        replica: {type: boolean}
        leaving: {type: boolean, description: Its removal has been asked for.}
        reachable: {type: boolean}
        no_link_to: {type: array, items: {type: string}, description: The voters with which it has no link that works both ways.}
        phase: {$ref: "#/components/schemas/Phase"}
        lag: {type: integer, format: int64, description: Writes behind the most advanced validator.}
        catch_up_per_second: {type: number, description: How many writes a second it takes in. Present only while it is behind and advancing.}
        catch_up_seconds: {type: number, description: How long it needs to be current. Present only while it gains on the others.}
        trusts_own_disk: {type: boolean, description: "It runs with `trust_own_disk`, so a snapshot of its disk could erase writes."}
        current: {type: boolean}
        sync_delay_ms: {type: number}
        round_trip_ms: {type: number}
        why: {type: string, description: "Why it is not current, and whether its removal waits for an epoch."}
        slow: {type: string, description: "Why it would make a slow leader, or has lately been one."}

    Command:
      type: object
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        found:
          type: object
          properties: {lab: {type: boolean}, signatures: {$ref: "#/components/schemas/Scheme"}, bound: {$ref: "#/components/schemas/Bound"}}
        add_gateways:
          type: array
          maxItems: 10000
          items:
            type: object
            required: [name, public_key]
            properties: {name: &name {$ref: "#/components/schemas/Name"}, public_key: &bytes {$ref: "#/components/schemas/Bytes"}, weight: {type: number}}
        rotate_gateway:
          type: object
          required: [name, public_key]
          properties: {name: *name, public_key: *bytes, keep_old: {type: boolean}}
        retire_keys: {$ref: "#/components/schemas/Named"}
        revoke_gateway: {$ref: "#/components/schemas/Named"}
        set_weight:
          type: object
          required: [name, weight]
          properties: {name: *name, weight: {type: number}}
        set_spelling:
          type: object
          required: [name, spelling]
          properties: {name: *name, spelling: {$ref: "#/components/schemas/Spelling"}}
        set_bundles:
          type: object
          required: [name, allowed]
          properties: {name: *name, allowed: {type: boolean}}
        set_deadline:
          type: object
          required: [names, ms]
          properties: {names: {type: array, minItems: 1, maxItems: 500, items: *name}, ms: {type: integer, minimum: 0, maximum: 86400000, description: "From 1,000 on, or 0 for no deadline."}}
        add_token:
          type: object
          required: [name, role, sha256]
          properties: {name: *name, role: {$ref: "#/components/schemas/Role"}, sha256: *bytes}
        remove_token: {$ref: "#/components/schemas/Named"}
        add_validator:
          type: object
          required: [name, address]
          properties: {name: *name, address: {type: string}, region: *name, replica: {type: boolean, description: "If left out, a listed validator stays as it is."}}
        remove_validator: {$ref: "#/components/schemas/Named"}
        set_validator:
          type: object
          required: [name, region]
          properties: {name: *name, region: {type: string, description: Empty means none.}}
        prefer_leader:
          type: object
          properties: {regions: {type: array, nullable: true, items: *name, description: "Best first. With none, round trips decide."}}
        move_leader: {$ref: "#/components/schemas/Named"}
        add_consumer:
          type: object
          required: [name]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            shards: {type: integer, maximum: 1024, default: 8}
            hold_retention: {type: boolean}
            from: {type: integer, format: int64, description: The first position that it reads. The default is the oldest that is served.}
            tokens: {type: array, items: {$ref: "#/components/schemas/Name"}, description: "The names of the tokens that may work it, besides those of admins. The default is the consumer's own name."}
        set_consumer:
          type: object
          required: [name]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            hold_retention: {type: boolean}
            tokens: {type: array, items: {$ref: "#/components/schemas/Name"}, description: "If there are any, they replace those that may work it, and the hold stays as it is."}
        resume_consumer:
          type: object
          required: [name]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            shard: {$ref: "#/components/schemas/Uint32"}
            skip_trimmed: {type: boolean, description: Moves the shards that a trim has passed to the oldest record that is served.}
            from: {type: integer, format: int64, description: Moves the shards back to this position. One that has not read so far stays.}
            skip_unread: {type: boolean, description: "Lets from move shards forward, but a stopped one only past trimmed records."}
            cursor: {type: string, description: "That of the highest record whose work the shard's worker holds. It ends a stop, if the log has kept that record."}
            position: {type: integer, format: int64, description: "With epoch, stands for cursor."}
            epoch: {type: integer, format: int64}
        remove_consumer: {$ref: "#/components/schemas/Named"}
        raise_level: {type: integer, description: "Takes the log to this level, although clients hold it back. It needs no ticket."}
        set_bound: {$ref: "#/components/schemas/Bound"}
        set_retention: {$ref: "#/components/schemas/Retention"}
        preview_retention: {$ref: "#/components/schemas/Retention"}
        trim: {$ref: "#/components/schemas/Through"}
        report_backup:
          type: object
          description: Says how far one backup reaches. Retention follows one backup, which id and folder name together, and a report from another is rejected.
          required: [id, folder, position]
          properties:
            id: {$ref: "#/components/schemas/UUID"}
            folder: {type: string, minLength: 1, maxLength: 4096}
            position: {type: integer, format: int64, description: "It may be lower than the last time, and may not pass the log's end."}
            rely: {type: boolean, description: Makes this the backup that retention follows. The first of an epoch needs none.}
        grow: {type: boolean, description: "Begins a lossless epoch, if the listed validators need one to get their votes."}
        confirm_keys: {type: boolean, description: Ends the suspension of all keys with which an epoch begins.}
        set_archive:
          type: object
          description: Has the validators upload the log to a bucket. From then on no trim passes what they have read back.
          required: [location]
          properties:
            location: {type: string, maxLength: 512, description: "s3://BUCKET/PREFIX or file:///PATH. An empty one ends archiving, and needs replace."}
            recipients: {type: array, maxItems: 16, items: {type: string}, description: "Public keys of age. Give one at least, or else no_encryption."}
            no_encryption: {type: boolean}
            replace: {type: boolean, description: Gives up an archive that has been written to.}
    Claim:
      type: object
      required: [consumer, shard, worker]
      properties:
        consumer: {$ref: "#/components/schemas/Name"}
        shard: {$ref: "#/components/schemas/Uint32"}
        worker: {$ref: "#/components/schemas/Name"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        epoch: {type: integer, format: int64, description: "With no cursor, the epoch of the last restore or forced recovery, or a later one. The default is 1."}
    Lease:
      type: object
      required: [consumer, shard, shards, epoch, fence, cursor]
      properties:
        consumer: {$ref: "#/components/schemas/Name"}
        shard: {$ref: "#/components/schemas/Uint32"}
        shards: {$ref: "#/components/schemas/Uint32"}
        epoch: {$ref: "#/components/schemas/Count"}
        fence: {type: integer, format: int64, description: "Within an epoch, a later lease has a higher one. It is 0 after a release."}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Save:
      type: object
      required: [consumer, shard, epoch, fence, cursor]
      properties:
        consumer: {$ref: "#/components/schemas/Name"}
        shard: {$ref: "#/components/schemas/Uint32"}
        epoch: {$ref: "#/components/schemas/Count"}
        fence: {$ref: "#/components/schemas/Count"}
        cursor: {$ref: "#/components/schemas/Cursor"}
        release: {type: boolean}
    ConsumerList:
      type: object
      required: [consumers]
      properties:
        consumers: {type: array, items: {$ref: "#/components/schemas/ConsumerStatus"}}
    ConsumerStatus:
      type: object
      required: [name, shards, hold_retention, states, lag, lag_seconds]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        shards: {$ref: "#/components/schemas/Uint32"}
        hold_retention: {type: boolean}
        states: {type: object, additionalProperties: {type: integer}, description: How many shards are in each state.}
        lag: {type: integer, format: int64, description: The greatest of its shards'.}
        lag_seconds: {type: number}
        each:
          type: array
          description: Its shards, in order. The status leaves them out.
          items:
            type: object
            required: [state, cursor, lag, lag_seconds]
            properties:
              state: {type: string, enum: [working, idle, stopped, trimmed]}
              worker: {$ref: "#/components/schemas/Name"}
              cursor: {$ref: "#/components/schemas/Cursor"}
              lag: {type: integer, format: int64, description: "The records after the cursor, in all shards."}
              lag_seconds: {type: number, description: The age of the first of them.}
    ArchiveStatus:
      type: object
      required: [location, encrypted, first_position, position, lag_seconds, scrubbed_position]
      properties:
        location: {type: string}
        encrypted: {type: boolean}
        manifest: {type: string, description: The last that was read back in this epoch.}
        position: {type: integer, format: int64, description: Its last record. No trim passes that.}
        first_position: {type: integer, format: int64, description: The oldest record that a validator with the key can serve.}
        uploader: {type: string, description: The validator that last added to the archive.}
        lag_seconds: {type: number, description: How long this validator has known of a record that is not archived.}
        scrubbed_position: {type: integer, format: int64, description: How far the scrub has come in its present pass.}
        problem: {type: string, enum: [unavailable, wrong_key, other_log, not_shared, emptied, damaged, gap, diverged], description: Why retention is held.}
        message: {type: string}
    CommandResult:
      type: object
      required: [message]
      properties:
        message: {type: string}
        key_version: {$ref: "#/components/schemas/Uint32"}
        deletes: {$ref: "#/components/schemas/Count", description: The most records that a previewed retention would delete at once.}
        forgets: {$ref: "#/components/schemas/Count", description: "The most IDs, of records that are already trimmed, that it would forget at once."}
    Named: {type: object, properties: {name: {type: string}}}
    Through: {type: object, required: [position], properties: {position: {$ref: "#/components/schemas/Count"}}}
    Bound: {type: object, properties: {max_backlog: *integer, max_backlog_bytes: *integer}}
    Retention:
      description: >-
        A limit of zero deletes nothing, and the status leaves it out. A field that a command leaves out stays as it is.
        Until only_backed_up is set, it is absent in a log with no backup, and true from the first backup.
      type: object
      properties:
        max_bytes: *integer
        max_seconds: *integer
        only_backed_up: {type: boolean}
        remember_id_seconds:
          type: integer
          format: int64
          minimum: -1
          description: How long an ID is remembered after its record is trimmed, which outside a lab is at least 86400, or -1 for ever. If a command leaves it out, it stays as it is.
    GatewayPage:
      type: object
      required: [gateways]
      properties:
        gateways:
          type: array
          items:
            type: object
            required: [name, weight, keys, retired]
            properties:
              name: *name
              weight: {type: number}
              keys: {type: array, items: *bytes, description: "Every key that it has had, version 1 first."}
              retired: {type: integer, description: "How many keys, oldest first, sign no new writes."}
              spelling: {$ref: "#/components/schemas/Spelling"}
              bundles: {type: boolean, description: It is allowed them.}
              deadline_ms: {type: integer, description: Absent if it has no deadline.}
        next: {type: integer, format: int64, description: The after of the next page; absent at the end.}
    Faults:
      description: >-
        Replaces every fault on this validator, those of its configuration included, until it restarts.
        A field left out is off. A sync takes sync_micros plus its bytes at mib_per_s, and syncs_per_s rations
        syncs. delay_micros holds back all that it sends, and peer_delay_micros replaces that for the peers named.
        mbit_per_s caps its traffic with all peers, each way. Peers in mute hear nothing from it, and those in mute_bulk get no data.
        clock_offset_seconds sets its time of day ahead, or back if it is negative.
      type: object
      additionalProperties: false
      properties:
        sync_micros: *integer
        mib_per_s: {type: number}
        syncs_per_s: {type: number}
        cap_mib_per_s: {type: number, description: Rations the bytes written as syncs_per_s does syncs.}
        sync_bytes: {type: integer, format: int64, description: "Written by each sync, besides its file's bytes."}
        disk_full: {type: boolean}
        stays_full: {type: boolean, description: A full disk gains no room when a file is removed.}
        fail_syncs: {type: boolean}
        delay_micros: *integer
        peer_delay_micros: {type: object, additionalProperties: *integer}
        mbit_per_s: {type: number}
        clock_offset_seconds: {type: number}
        mute: {type: array, items: *name}
        mute_bulk: {type: array, items: *name}
