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
    put:
      operationId: put
      summary: Hand over a transfer. Repeating the request is harmless.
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
          description: The transfer is on the local disk, and will be sent.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409":
          description: The reference has another payload (conflict), or has been cancelled (cancelled).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "410":
          description: The transfer may have committed so long ago that the log has forgotten it (too_old).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "413":
          description: The payload is over 256 KiB (too_large).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: get
      summary: Get a transfer's state and position.
      parameters: [{$ref: "#/components/parameters/Wait"}]
      responses:
        "200":
          description: The transfer, in whatever state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: cancel
      summary: Cancel a transfer that was never sent. Repeating the request is harmless.
      responses:
        "200":
          description: The transfer is not in the log, and never will be.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transfer"}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404":
          description: The outbox has no such reference (not_found), and from now on takes no transfer under it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "409":
          description: The transfer is in the log, or may yet be (already_sent).
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/outbox:
    get:
      operationId: list
      summary: List up to 1,000 transfers in one state, in the order of their acceptance.
      parameters:
        - {name: state, in: query, required: true, schema: {type: string, enum: [waiting, lost, too_old]}}
        - {name: after, in: query, description: The id of the last transfer on the page before., schema: {type: string, format: uuid}}
      responses:
        "200":
          description: One page, which is empty after the last.
          content:
            application/json:
              schema:
                type: object
                required: [transfers]
                properties:
                  transfers: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/prune:
    post:
      operationId: prune
      summary: Forget old references. Those that are waiting, or whose payloads are still kept, stay.
      parameters:
        - {name: before, in: query, required: true, description: Only references accepted before this time., schema: {type: string, format: date-time}}
        - {name: lost, in: query, description: Whether to forget lost and too_old transfers too., schema: {type: boolean, default: false}}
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
      description: How long to hold the answer while the transfer is waiting, with its unit. The most is 60s.
      schema: {type: string, example: 30s}
  responses:
    Malformed:
      description: The request is wrong (malformed). The message says how.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthorized:
      description: The token is missing or wrong (unauthorized).
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NotFound:
      description: The outbox has never taken this reference, or has pruned it (not_found).
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unavailable:
      description: |
        The outbox has not taken the transfer, because it is full (outbox_full), is busy (over_capacity) or has forgotten some references or cannot yet tell (forgot).
        Or it holds a transfer back until the log has confirmed its cancellation (unconfirmed).
        Or it is stopping and the request may
        or may not have taken effect (stopped). Send the same request again later.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Transfer:
      type: object
      required: [reference, id, state, accepted_at]
      properties:
        reference: {type: string}
        id: {type: string, format: uuid, description: The transfer's ID in the log.}
        state: {type: string, enum: [waiting, committed, cancelled, lost, too_old]}
        accepted_at: {type: string, format: date-time}
        position: {$ref: "#/components/schemas/Count"}
        epoch: {$ref: "#/components/schemas/Count"}
        committed_at: {type: string, format: date-time}
    Status:
      type: object
      required: [gateway, waiting, committed, cancelled, lost, too_old, oldest_waiting_ms, bytes, max_bytes, full, pace, problems]
      properties:
        gateway: {type: string}
        log_id: {type: string, format: uuid}
        epoch: {$ref: "#/components/schemas/Count"}
        waiting: {$ref: "#/components/schemas/Count"}
        committed: {$ref: "#/components/schemas/Count"}
        cancelled: {$ref: "#/components/schemas/Count"}
        lost: {$ref: "#/components/schemas/Count"}
        too_old: {$ref: "#/components/schemas/Count"}
        oldest_waiting_at: {type: string, format: date-time, description: No transfer that was accepted before this is waiting.}
        oldest_waiting_ms: {$ref: "#/components/schemas/Count"}
        bytes: {$ref: "#/components/schemas/Count"}
        max_bytes: {$ref: "#/components/schemas/Count"}
        full: {type: boolean}
        forgot: {type: boolean, description: The outbox takes no new reference until a person has dealt with those that it has forgotten.}
        pace: {type: number, description: The cluster's limit in writes a second. Zero is no limit.}
        out_of_order:
          type: object
          description: The latest stretch of references that an ordered outbox may not have kept in order.
          required: [from, through, epoch, noticed_at]
          properties:
            from: {type: string}
            through: {type: string}
            epoch: {$ref: "#/components/schemas/Count"}
            noticed_at: {type: string, format: date-time}
        problems: {type: array, items: {type: string}, description: Empty if the outbox is healthy.}
    Error:
      type: object
      required: [reason, message]
      properties:
        reason: {type: string, example: conflict}
        field: {type: string}
        message: {type: string}
        retry_after_ms: {$ref: "#/components/schemas/Count"}
