openapi: 3.0.3
info:
  title: Weir outbox
  version: "1"
  description: |
    What `weir outbox` offers a merchant's program on the same machine. docs/outbox.md explains it.

    An unknown route, method or query parameter is answered with 400 and the reason malformed.
    A later release may add fields and reasons to answers, so a caller must not reject those that it does not know.
servers:
  - url: http://127.0.0.1:8400
security:
  - token: []
paths:
  /v1/outbox/{reference}:
    parameters:
      - name: reference
        in: path
        required: true
        description: The caller's own name for the transfer, percent-encoded. It is 1 to 200 bytes of UTF-8, with no control characters.
        schema: {type: string, minLength: 1, maxLength: 200}
      - name: Weir-Created
        in: header
        description: >-
          When the caller created the transfer, in whole milliseconds. A finer time is malformed in a PUT of a new name.
          With the reference it names the transfer, so it must be the same
          in every request. It is required unless the reference is a UUIDv7 or a ULID, and must then be that reference's own time.
        schema: {type: string, format: date-time}
    put:
      operationId: put
      summary: Hand over a transfer. Repeating the request is harmless, at any outbox of the gateway.
      parameters: [{$ref: "#/components/parameters/Wait"}]
      requestBody:
        required: true
        description: The payload, which is stored and signed byte for byte. Its content type is ignored.
        content:
          application/octet-stream:
            schema: {type: string, format: binary, minLength: 1, maxLength: 262144}
      responses:
        "200":
          description: The transfer has committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "202":
          description: The transfer is on the local disk, and will be sent unless it is being cancelled.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409":
          description: Another payload has committed or the reference has another time (conflict), or it has been cancelled (cancelled), or has missed the gateway's deadline (expired).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "410": {$ref: "#/components/responses/TooOld"}
        "413":
          description: The payload is over 256 KiB (too_large).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: get
      summary: Get a transfer's state and position. If the outbox does not know it, it asks the log, and stores what that holds.
      parameters: [{$ref: "#/components/parameters/Wait"}]
      responses:
        "200":
          description: The transfer, in whatever state. In conflict its name is paid, and only a PUT tells whether with your payload.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409":
          description: The reference has another time (conflict).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: cancel
      summary: Send a void in a transfer's place, whether or not this outbox has seen it. The wait is 2s by default. Repeating the request is harmless.
      parameters: [{$ref: "#/components/parameters/Wait"}]
      responses:
        "200":
          description: The log holds the void, so the transfer cannot commit.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "202":
          description: The void is on the local disk, and will be sent. The transfer may still win, and one that was paid before a restore stays waiting and is paid again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409":
          description: The transfer is in the log (already_sent), or the reference has another time (conflict).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "410": {$ref: "#/components/responses/TooOld"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/outbox:
    post:
      operationId: putAll
      summary: PUT up to 4,096 transfers, in order, in at most 4 MiB. It stops at the first that is turned down, and answers as that PUT would.
      parameters: [{$ref: "#/components/parameters/Wait"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [transfers]
              properties:
                transfers:
                  type: array
                  minItems: 1
                  maxItems: 4096
                  items:
                    type: object
                    required: [reference, payload]
                    properties:
                      reference: {type: string}
                      created: {type: string, format: date-time, description: As Weir-Created.}
                      payload: {type: string, format: byte}
                      legs:
                        type: array
                        items: {type: string, format: byte}
                        description: Further payloads, which commit at the positions after the first. All commit or none. The gateway must be allowed bundles.
      responses:
        "200":
          description: All have committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfers"}}}
        "202":
          description: All are on the local disk.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfers"}}}
        default:
          description: The request is wrong, or the transfer after those taken was turned down.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    get:
      operationId: list
      summary: List up to 1,000 transfers in one state, in the order of their acceptance.
      parameters:
        - {name: state, in: query, required: true, schema: {type: string, enum: [waiting, cancelling, conflict, lost, too_old]}}
        - {name: after, in: query, description: The reference of the last transfer on the page before., schema: {type: string}}
      responses:
        "200":
          description: One page, which is empty after the last.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfers"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/prune:
    post:
      operationId: prune
      summary: Forget old references. Those that are pending, or would be sent again after a restore, stay.
      parameters:
        - {name: before, in: query, required: true, description: Only references accepted before this time., schema: {type: string, format: date-time}}
        - {name: lost, in: query, description: "Whether to forget those that are lost, too_old or in conflict too.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: How many references were forgotten.
          content:
            application/json:
              schema:
                type: object
                required: [pruned]
                properties:
                  pruned: {$ref: "#/components/schemas/Count"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/status:
    get:
      operationId: status
      summary: Get the state of the whole outbox.
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
  /metrics:
    get:
      operationId: metrics
      summary: Get the status as Prometheus metrics.
      responses:
        "200":
          description: The metrics.
          content: {text/plain: {schema: {type: string}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
  /healthz:
    get:
      operationId: alive
      summary: Ask whether the outbox is running. The cluster's state makes no difference.
      security: []
      responses:
        "200": {description: It is running.}
        "503": {$ref: "#/components/responses/Unavailable"}
  /readyz:
    get:
      operationId: ready
      summary: Ask whether the outbox is running and has room.
      security: []
      responses:
        "200": {description: It takes transfers.}
        "503": {$ref: "#/components/responses/Unavailable"}
  /openapi.yaml:
    get:
      operationId: describe
      summary: Get this description.
      security: []
      responses:
        "200": {description: The description.}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The contents of the outbox's token file.}
  parameters:
    Wait:
      name: wait
      in: query
      description: How long to hold the answer while the transfer is waiting, cancelling or unknown, with its unit. The most is 60s.
      schema: {type: string, example: 30s}
  responses:
    Malformed:
      description: The request is wrong (malformed). The message says how.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthorized:
      description: The token is missing or wrong (unauthorized).
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TooOld:
      description: The transfer was created so long ago that the log cannot tell whether it has committed (too_old). No outbox can send its ID any more in this epoch.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NotFound:
      description: Neither this outbox nor the log has the transfer (not_found). Another outbox may yet send it.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unavailable:
      description: |
        The outbox has not taken the transfer, because it is full (outbox_full) or busy (over_capacity), or it has legs and the gateway is not allowed bundles (unbundle).
        Or it does not know the transfer, and the log has not answered, or the body broke off (unconfirmed).
        Or it is stopping and the request may
        or may not have taken effect (stopped). Send the same request again later.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Transfer:
      type: object
      required: [reference, id, state]
      properties:
        reference: {type: string}
        created: {type: string, format: date-time, description: Absent if a release before 0.5.0 accepted the transfer.}
        id: {type: string, format: uuid, description: The transfer's ID in the log.}
        state: {type: string, enum: [waiting, committed, cancelling, cancelled, expired, conflict, lost, too_old]}
        accepted_at: {type: string, format: date-time, description: Absent if only the log knows the transfer.}
        position: {$ref: "#/components/schemas/Count"}
        epoch: {$ref: "#/components/schemas/Count"}
        committed_at: {type: string, format: date-time, description: When this outbox heard of the commit. The record's own time may be far earlier.}
    Transfers:
      type: object
      required: [transfers]
      properties:
        transfers: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
    Status:
      type: object
      required: [gateway, waiting, committed, cancelling, cancelled, expired, conflict, lost, too_old, oldest_waiting_ms, bytes, max_bytes, full, pace, problems]
      properties:
        gateway: {type: string}
        log_id: {type: string, format: uuid}
        epoch: {$ref: "#/components/schemas/Count"}
        waiting: {$ref: "#/components/schemas/Count"}
        committed: {$ref: "#/components/schemas/Count"}
        cancelling: {$ref: "#/components/schemas/Count"}
        conflict: {$ref: "#/components/schemas/Count"}
        cancelled: {$ref: "#/components/schemas/Count"}
        expired: {$ref: "#/components/schemas/Count"}
        deadline_ms: {type: integer, description: "The gateway's deadline, as last heard. Absent if it has none."}
        lost: {$ref: "#/components/schemas/Count"}
        too_old: {$ref: "#/components/schemas/Count"}
        oldest_waiting_at: {type: string, format: date-time, description: No transfer that was accepted before this is waiting.}
        source: {type: integer, format: int64, description: The outbox's number in the cluster's status.}
        oldest_waiting_ms: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
        max_bytes: {$ref: "#/components/schemas/Count"}
        full: {type: boolean}
        forgot: {type: boolean, description: "Damage has made the outbox forget transfers, and the notice of that still stands."}
        lacks_references: {type: boolean, description: "It takes no new transfer for a day after the log's upgrade from release 0.4.0, since its folder is not from that release."}
        pace: {type: number, description: The cluster's limit in writes a second. Zero is no limit.}
        problems: {type: array, items: {type: string}, description: Empty if the outbox is healthy.}
    Error:
      type: object
      required: [reason, message]
      properties:
        reason: {type: string, example: conflict}
        field: {type: string}
        message: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
        transfer: {$ref: "#/components/schemas/Transfer"}
        taken: {type: integer, description: How many transfers of a POST came before the one that was turned down. Later ones may have been stored before that was known.}
