openapi: 3.1.0
info:
  title: gridmarket
  version: "1"
  description: >-
    Any node serves every call. Power is in kW, energy in kWh, prices in pounds per MWh and money in pounds, as exact
    decimals. Power and energy are positive for import, and an amount is positive when the device pays. A request may
    give any number as a string. A body with an unknown field is rejected. Input is rounded toward zero to whole W and
    Wh. Ids in paths are percent-encoded.
security:
  - bearerToken: []

paths:
  /v1/devices/{deviceId}/commands:
    parameters:
      - {name: deviceId, in: path, required: true, schema: {type: string}}
    post:
      operationId: submitCommand
      summary: Places, amends or cancels an order, and returns the decision. A repeat returns the first decision.
      parameters:
        - name: feederId
          in: query
          description: The device's feeder, as in its events. It spares the node a search on every shard.
          schema: {type: string}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Command"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Event"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/commands:
    post:
      operationId: submitCommands
      summary: Submits commands of any devices, and returns a result for each, in order.
      description: A device's commands execute in order, and an amendment needs its side. Repeating a batch is safe.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CommandBatch"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/CommandResults"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/orders:
    get:
      operationId: exportOrders
      summary: Lists every live order of the token, and the cursor from which /v1/events has exactly the later events.
      description: It needs a leader on every shard. A command that is in flight may execute after the snapshot.
      responses:
        "200":
          description: Success. The CSV has only the orders, without their schedules.
          content:
            application/json: {schema: {$ref: "#/components/schemas/OrderSnapshot"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: streamFleetEvents
      summary: Streams all events of the token. A message has a list named events, and the cursor after them as its id.
      description: >-
        A stream from now needs a position from a replica of every shard, and gets 503 if it has none within 8 s. If a leader
        is silent, some earlier events can arrive too.
      parameters:
        - {name: after, in: query, description: "start, now or a cursor. Default now.", schema: {type: string}}
        - {name: Last-Event-ID, in: header, description: Overrides after., schema: {type: string}}
      responses:
        "200":
          description: Success.
          content:
            text/event-stream: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{deviceId}/events:
    parameters:
      - {name: deviceId, in: path, required: true, schema: {type: string}}
    get:
      operationId: listEvents
      summary: Returns a page or a stream of the device's events.
      description: >-
        A page also ends after 100,000 schedule changes, and for an aggregator at a transfer; the next skips other owners' events.
        Without after, it starts at the oldest retained event. A stream sends
        a comment after 15 s without an event, and has cursors as ids if it starts from one.
      parameters:
        - name: after
          in: query
          description: The cursor of a page, at first 0@0. A plain event sequence gets 410 once a recovery has affected the device.
          schema: {type: string}
        - name: limit
          in: query
          description: The page size, up to the default of 1000.
          schema: {type: integer}
        - name: Last-Event-ID
          in: header
          description: Overrides after in a stream.
          schema: {type: string}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/EventPage"}}
            text/event-stream: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices:
    post:
      operationId: enrolDevicesInBulk
      summary: Enrols devices on any feeders, after checking all of them. A removed device is refused. An aggregator's token needs a deviceQuota.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [devices]
              properties:
                devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
                reason: {type: string, maxLength: 512}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [newDeviceCount]
                properties:
                  newDeviceCount: {type: integer, format: int64, description: "The devices whose ids were not known before."}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{deviceId}:
    parameters:
      - {name: deviceId, in: path, required: true, schema: {type: string}}
    get:
      operationId: getDevice
      summary: Returns the device with its live orders and next sequence.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/DeviceDetail"}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeDevice
      summary: Changes the device's rating, minimum power or owner. Fills that it cannot follow are released, and a new owner cancels its orders.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DeviceChange"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeDevice
      summary: Cancels the device's orders and refuses new ones. Fills that rely on its flow are curtailed. Its events remain.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{deviceId}/orders/{orderId}/explanation:
    parameters:
      - {name: deviceId, in: path, required: true, schema: {type: string}}
      - {name: orderId, in: path, required: true, schema: {type: string}}
    get:
      operationId: explainOrder
      summary: Explains the schedule of a live order, or why an ended order fell short.
      parameters:
        - {name: at, in: query, schema: {type: string, format: date-time}, description: "For a reused id, selects the last order that was placed by then."}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Explanation"}, {$ref: "#/components/schemas/EndedOrder"}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/devices/{deviceId}/ended-orders:
    parameters:
      - {name: deviceId, in: path, required: true, schema: {type: string}}
    get:
      operationId: listEndedOrders
      summary: Explains the device's latest ended orders, the newest first.
      parameters:
        - {name: limit, in: query, schema: {type: integer}, description: "Up to 100. Default 5."}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [orders]
                properties:
                  orders: {type: array, items: {$ref: "#/components/schemas/EndedOrder"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/homes/{homeId}/devices:
    parameters:
      - {name: homeId, in: path, required: true, schema: {type: string}}
    get:
      operationId: listHomeDevices
      summary: Returns the home's devices with their live orders.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/HomeDevices"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/homes/{homeId}/statement:
    parameters:
      - {name: homeId, in: path, required: true, schema: {type: string}}
    get:
      operationId: getStatement
      summary: Sums the home's schedule changes by order. An aggregator gets those of the time in which it owned each device.
      parameters:
        - name: from
          in: query
          description: The earliest start of a change.
          schema: {type: string, format: date-time}
        - name: to
          in: query
          description: Changes start before this time.
          schema: {type: string, format: date-time}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Statement"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clock:
    get:
      operationId: getClock
      summary: Returns the market time.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Clock"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets:
    get:
      operationId: searchMarkets
      summary: Lists markets, from a cache that the node refreshes after 1 s.
      parameters:
        - name: search
          in: query
          description: A part of the id, in any letter case.
          schema: {type: string}
        - name: parentId
          in: query
          description: Selects the children of this market.
          schema: {type: string}
        - name: pathTo
          in: query
          description: Selects this market and its ancestors.
          schema: {type: string}
        - name: kind
          in: query
          description: Selects one kind.
          schema: {$ref: "#/components/schemas/NodeKind"}
        - name: state
          in: query
          description: Selects markets with a pending change, with an overdue parent, or with no parent. Retired markets are listed only by `retired`.
          schema: {type: string, enum: [overloaded, missing_forecast, measured_overload, stale_measurement, pending, cut_off, switching, retired, root]}
        - name: sort
          in: query
          description: Ids ascend (default); figures descend. `overload` puts the earliest overload first.
          schema: {type: string, enum: [id, loading, overload, queue, price]}
        - name: offset
          in: query
          description: The number of matches to skip.
          schema: {type: integer}
        - name: limit
          in: query
          description: The page size, up to 10000. Default 100.
          schema: {type: integer}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/MarketPage"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addFeeder
      summary: Adds a feeder, a substation or a supply point.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewFeeder"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    get:
      operationId: getMarket
      summary: Returns flows, allowances, curves and prices by slot.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/MarketDetail"}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setRating
      summary: Changes the rating permanently. A higher one needs If-Match.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RatingChange"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Limits"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: retireMarket
      summary: Retires the market, and removes its devices.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: false
        content: {application/json: {schema: {$ref: "#/components/schemas/Retirement"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Limits"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/switch:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    get:
      operationId: getSwitch
      summary: Returns the progress of a feeder's switch to another parent.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Switch"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: beginSwitch
      summary: Reserves a feeder's base load and committed flow below another parent.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewSwitch"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Switch"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: abandonSwitch
      summary: Leaves the feeder below its old parent. Another token's switch needs If-Match.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SwitchEnd"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Switch"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/switch/confirm:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    post:
      operationId: confirmSwitch
      summary: Completes a reserved switch, so that the old ancestors release the flow. Another token's switch needs If-Match.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SwitchEnd"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Switch"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/quote:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    get:
      operationId: getQuote
      summary: Returns the prices of the open slots.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Quote"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/devices:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    get:
      operationId: listDevices
      summary: Lists a feeder's devices, removed ones included.
      parameters:
        - name: homeId
          in: query
          description: Selects the devices of this home.
          schema: {type: string}
        - name: offset
          in: query
          description: The number of matches to skip.
          schema: {type: integer}
        - name: limit
          in: query
          description: The most devices to return. The default is all.
          schema: {type: integer}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/FeederDevices"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: enrolDevices
      summary: Enrols devices on a feeder.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Enrolment"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/limits:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    get:
      operationId: listLimits
      summary: Returns the normal ratings and the scheduled limits.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Limits"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addLimit
      summary: Adds a limit, and returns its id. Where limits overlap, the lowest applies.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LimitChange"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Limits"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/limits/{limitId}:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
      - {name: limitId, in: path, required: true, schema: {type: string}}
    delete:
      operationId: removeLimit
      summary: Removes this limit, in both directions, and no other.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Limits"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits:
    get:
      operationId: listNetworkLimits
      summary: Lists the limits of all markets.
      parameters:
        - {name: source, in: query, schema: {type: string, enum: [operator, scenario, upgrade]}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/NetworkLimits"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: listChanges
      summary: Lists the latest operator changes, the oldest first.
      parameters:
        - {name: marketId, in: query, schema: {type: string}, description: "Default: the whole cluster."}
        - {name: action, in: query, schema: {$ref: "#/components/schemas/ChangeAction"}}
        - {name: before, in: query, schema: {type: string, format: date-time}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Changes"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes/version:
    get:
      operationId: getVersion
      summary: Returns the version that applied when a program's call began, for If-Match.
      description: Repeat the request if its round trip exceeds handlingMillis by over 100 ms, since the age was then out of date.
      parameters:
        - {name: marketId, in: query, schema: {type: string}, description: "Default: the parameters and the tokens."}
        - {name: ageMillis, in: query, schema: {type: integer, minimum: 0, maximum: 86400000, default: 0}, description: "The real time since the call began."}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Version"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/margin:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    post:
      operationId: setMargin
      summary: Sets the headroom that stays unsold. A lower margin needs If-Match.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MarginChange"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ChangeStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/base-load:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    post:
      operationId: setBaseLoad
      summary: Replaces the base load of the listed half hours.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BaseLoadChange"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/PublicationStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/measurement:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    delete:
      operationId: endMetering
      summary: Discards a stale measurement and its reductions. It is refused while the measurement is under a minute old.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ChangeStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/measurements:
    post:
      operationId: reportMeasurements
      summary: Reports the total flow through nodes. What exceeds the expected flow reduces their capacity.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [measurements]
              properties:
                measurements:
                  type: array
                  items:
                    type: object
                    required: [marketId, time, powerKw]
                    properties:
                      marketId: {type: string}
                      time: {type: string, format: date-time, description: "At most a minute after the market time."}
                      powerKw: {type: number, description: "Negative is export."}
      responses:
        "200":
          description: The measurements are stored.
          content:
            application/json:
              schema:
                type: object
                required: [measurementCount, staleCount]
                properties:
                  measurementCount: {type: integer}
                  staleCount: {type: integer, description: "Those more than a minute old, which change no capacity."}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/change:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    get:
      operationId: getChangeStatus
      summary: Returns whether limit, margin and base-load changes are pending or effective.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ChangeStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/markets/{marketId}/supply:
    parameters:
      - {name: marketId, in: path, required: true, schema: {type: string}}
    post:
      operationId: publishSupply
      summary: Replaces the tranches of the listed slots at a root, and opens those slots.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Supply"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/PublicationStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/settlement:
    get:
      operationId: exportSettlement
      summary: Exports up to 400 days of postings by slot and market.
      description: A failure aborts the connection before the last chunk. A period that a forced recovery has left incomplete gets 410.
      parameters:
        - name: from
          in: query
          required: true
          description: The earliest slot start.
          schema: {type: string, format: date-time}
        - name: to
          in: query
          description: Slots start before this time. By default all open slots are included.
          schema: {type: string, format: date-time}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Settlement"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/invoices:
    get:
      operationId: exportInvoices
      summary: Exports the token's schedule changes of a final period, and their totals by aggregator.
      description: >-
        The lines are in no particular order, and a failure aborts the connection before the last chunk. A slot that has not
        ended gets 400. A period before the retention of statements, or that a forced recovery has left incomplete, gets 410.
      parameters:
        - {name: from, in: query, required: true, description: The start of the first slot., schema: {type: string, format: date-time}}
        - {name: to, in: query, required: true, description: The end of the last slot., schema: {type: string, format: date-time}}
        - {name: aggregatorId, in: query, description: Selects one invoice., schema: {type: string}}
      responses:
        "200":
          description: Success. The CSV has only the lines.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Invoices"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/parameters:
    get:
      operationId: getParameters
      summary: Returns the market parameters.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Parameters"}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setParameters
      summary: Changes the listed parameters, and returns all.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Parameters"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Parameters"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/caller:
    get:
      operationId: getCaller
      summary: Returns the name, role and scope of the request's token.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/TokenScope"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: Lists the tokens without their secrets.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/TokenList"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Creates a token. Its secret is returned only here.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenScope"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/NewToken"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    delete:
      operationId: revokeToken
      summary: Revokes a token.
      parameters:
        - {name: reason, in: query, schema: {type: string}, description: "As in the body."}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      responses:
        "200":
          description: The revocation is committed.
          content:
            application/json:
              schema:
                type: object
                required: [unconfirmedNodeIds]
                properties:
                  unconfirmedNodeIds: {type: array, items: {type: string}, description: "The nodes that may still accept the token."}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getClusterStatus
      summary: Returns the nodes, the shards and what each shard waits for.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Cluster"}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Returns this description.
      security: []
      responses:
        "200":
          description: Success.
          content:
            application/yaml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getHealth
      summary: Succeeds while the node's process serves HTTP.
      security: []
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Succeeds once every replica on the node has caught up, knows a leader, is not paused and has no backlog of over 1 s.
      security: []
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Returns the node's metrics in the Prometheus text format.
      responses:
        "200":
          description: Success.
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}

  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A repeat of the same token's call with this key gets the first result, and does not execute again, for at least 24 hours.
      schema: {type: string, maxLength: 128}
    IfMatch:
      name: If-Match
      in: header
      description: The ETag of the market, the parameters or the tokens. The call gets 412 if what it overwrites has changed since. Without it, the node takes the version at the call's arrival, and the call gets 409 if another change overtakes it.
      schema: {type: string}

  responses:
    Error:
      description: 400 and 413 are bad input, 401 and 403 access, 404 unknown, 409 and 412 superseded by another change, 410 expired or lost, and 429 and 503 retryable.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Empty: {type: object}
    Parameters: {type: object, additionalProperties: {type: integer}}
    Side: {type: string, enum: [buy, sell]}
    ServiceLevel: {type: string, enum: [gold, silver, bronze]}
    OrderStatus: {type: string, enum: [filled, partial, queued, cancelled, refused, expired]}
    EventType: {type: string, enum: [accepted, amended, cancelled, refused, filled, released, curtailed, expired]}
    RefusalReason:
      type: string
      description: >-
        quote_expired: the quote is over 1 s old, or predates a change of leader. duplicate_order_id: the id's order is live, or
        traded in a slot that is still open. direction_unsupported: the device's rating on that side is 0.
      enum:
        - quote_expired
        - quote_unfillable
        - duplicate_order_id
        - unknown_order
        - side_changed
        - deadline_passed
        - direction_unsupported
        - too_many_orders
        - device_removed
        - disk_full
        - memory_full
        - fills_not_firm
    NodeKind: {type: string, enum: [gsp, substation, feeder]}
    DeviceKind: {type: string, enum: [ev, heat_pump, battery, hot_water]}
    Error:
      type: object
      required: [error, message]
      properties:
        error: {type: string, description: "A stable code, such as invalid_input."}
        message: {type: string}
        field: {type: string}
        value: {type: string}
        expectedSequence: {type: integer, format: int64}
        retryAfterMillis: {type: integer, format: int64}
    Command:
      type: object
      required: [sequence, action, orderId]
      properties:
        sequence: {type: integer, format: int64, description: "The device's command number, from 1."}
        action: {type: string, enum: [place, amend, cancel]}
        orderId: {type: string}
        side: {$ref: "#/components/schemas/Side", description: "Required to place."}
        energyKwh: {type: number, description: "Required to place or amend. Includes what was delivered."}
        earliestStart: {type: string, format: date-time, description: "Default: now."}
        deadline: {type: string, format: date-time, description: "Required to place or amend."}
        maxPowerKw: {type: number, description: "Required to place or amend."}
        minPowerKw: {type: number, description: "The lowest power of a fill. By default the device's, or maxPowerKw if that is lower."}
        serviceLevel: {$ref: "#/components/schemas/ServiceLevel", description: "Required to place or amend."}
        limitPricePerMwh: {type: number, description: "The worst acceptable price. Default: none."}
        quoteVersion: {type: integer, format: int64, description: "Fill whole at this quote or be refused."}
    Event:
      type: object
      required: [sequence, type, time, deviceId, feederId, orderId, status, filledKwh, queuedKwh, pendingReleaseKwh,
        quoteVersion, quoteAgeMillis, changes]
      properties:
        sequence: {type: integer, format: int64, description: "The device's event number, from 1."}
        type: {$ref: "#/components/schemas/EventType"}
        time: {type: string, format: date-time}
        deviceId: {type: string}
        feederId: {type: string}
        orderId: {type: string}
        commandSequence: {type: integer, format: int64, description: "Present in a decision."}
        requestedTerms:
          type: object
          description: "In the decision of a placement or an amendment, the terms of its command."
          required: [side, energyKwh, deadline, maxPowerKw, serviceLevel]
          properties:
            side: {$ref: "#/components/schemas/Side"}
            energyKwh: {type: number}
            earliestStart: {type: string, format: date-time}
            deadline: {type: string, format: date-time}
            maxPowerKw: {type: number}
            minPowerKw: {type: number}
            serviceLevel: {$ref: "#/components/schemas/ServiceLevel"}
            limitPricePerMwh: {type: number}
        status: {$ref: "#/components/schemas/OrderStatus"}
        reason: {$ref: "#/components/schemas/RefusalReason"}
        cause: {$ref: "#/components/schemas/Cause"}
        bindingMarketId: {type: string, description: "With a cause, the market that lacked the headroom, if any did."}
        filledKwh: {type: number, description: "Includes a pending release, so it can exceed the order's energy."}
        queuedKwh: {type: number}
        pendingReleaseKwh: {type: number, description: "Stays firm for now, because others rely on it."}
        maxLaterChargeGbp: {type: number, description: "In a decision, the most that later events can charge for relief to which the order had committed. Absent if 0."}
        quoteVersion: {type: integer, format: int64}
        quoteAgeMillis: {type: integer}
        changes: {type: array, items: {$ref: "#/components/schemas/ScheduleChange"}}
    ScheduleChange:
      type: object
      allOf: [{$ref: "#/components/schemas/Fill"}]
      required: [kind, energyKwh]
      properties:
        kind: {type: string, enum: [fill, release, curtailment]}
        energyKwh: {type: number}
    Fill:
      type: object
      required: [start, end, powerKw, amountGbp]
      properties:
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        powerKw: {type: number}
        amountGbp: {type: number}
    EventPage:
      type: object
      required: [events, lastSequence, epochId, cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        lastSequence: {type: integer, format: int64, description: "The device's newest event."}
        epochId: {type: integer, format: int64, description: "Identifies the last recovery that affected the device, or is 0."}
        cursor: {type: string, description: "SEQUENCE@EPOCH_ID, the value of after for the next page. It gets 410 after a later recovery."}
    BatchCommand:
      required: [deviceId, sequence, action, orderId]
      properties:
        deviceId: {type: string}
        feederId: {type: string, description: "Spares the node a search on all shards."}
      allOf: [{$ref: "#/components/schemas/Command"}]
    CommandBatch:
      type: object
      required: [commands]
      properties:
        commands: {type: array, maxItems: 4096, items: {$ref: "#/components/schemas/BatchCommand"}}
    CommandResult:
      type: object
      required: [status]
      properties:
        status: {type: integer, description: "The HTTP status that the command would get alone."}
        decision: {$ref: "#/components/schemas/Event"}
        failure: {$ref: "#/components/schemas/Error"}
    CommandResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/CommandResult"}}
    NewDevice:
      type: object
      required: [deviceId, homeId, kind, maxImportKw, maxExportKw]
      properties:
        deviceId: {type: string}
        homeId: {type: string}
        kind: {$ref: "#/components/schemas/DeviceKind"}
        maxImportKw: {type: number}
        maxExportKw: {type: number}
        minPowerKw: {type: number, description: "The lowest power of a fill. By default 1.38 for a vehicle, and otherwise 0."}
        aggregatorId: {type: string, description: "The owner. Without one, the device belongs to the tokens with a prefix of its id."}
    DeviceChange:
      type: object
      properties:
        maxImportKw: {type: number}
        maxExportKw: {type: number}
        minPowerKw: {type: number}
        aggregatorId: {type: string, description: "Empty returns the device to the tokens with a prefix of its id."}
        reason: {type: string, maxLength: 512}
    Device:
      type: object
      allOf: [{$ref: "#/components/schemas/NewDevice"}]
      required: [feederId]
      properties:
        feederId: {type: string}
    DeviceDetail:
      type: object
      allOf: [{$ref: "#/components/schemas/Device"}]
      required: [removed, nextSequence, lastEventSequence, orders]
      properties:
        removed: {type: boolean}
        nextSequence: {type: integer, format: int64}
        lastEventSequence: {type: integer, format: int64}
        orders: {type: array, items: {$ref: "#/components/schemas/Order"}}
        pendingAggregatorId: {type: string, description: "The owner that takes over once the cancelled orders have ended. Not shown to aggregators."}
        transfers:
          type: array
          description: The earlier owners, oldest first. Not shown to aggregators.
          items:
            type: object
            required: [time, fromAggregatorId, lastEventSequence]
            properties:
              time: {type: string, format: date-time}
              fromAggregatorId: {type: string}
              lastEventSequence: {type: integer, format: int64, description: "The last event that belongs to that owner."}
    Enrolment:
      type: object
      required: [devices]
      properties:
        devices: {type: array, items: {$ref: "#/components/schemas/NewDevice"}}
        reason: {type: string, maxLength: 512}
    FeederDevices:
      type: object
      required: [matchCount, devices]
      properties:
        matchCount: {type: integer}
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    HomeDevices:
      type: object
      required: [devices]
      properties:
        devices: {type: array, items: {$ref: "#/components/schemas/DeviceDetail"}}
    Order:
      type: object
      required: [orderId, status, side, energyKwh, filledKwh, deadline, maxPowerKw, serviceLevel, schedule]
      properties:
        orderId: {type: string}
        status: {$ref: "#/components/schemas/OrderStatus"}
        side: {$ref: "#/components/schemas/Side"}
        energyKwh: {type: number}
        filledKwh: {type: number}
        earliestStart: {type: string, format: date-time}
        deadline: {type: string, format: date-time}
        maxPowerKw: {type: number}
        minPowerKw: {type: number}
        serviceLevel: {$ref: "#/components/schemas/ServiceLevel"}
        limitPricePerMwh: {type: number}
        schedule: {type: array, items: {$ref: "#/components/schemas/Fill"}}
    DeviceSequences:
      type: object
      required: [deviceId, feederId, nextSequence, lastEventSequence]
      properties:
        deviceId: {type: string}
        feederId: {type: string}
        nextSequence: {type: integer}
        lastEventSequence: {type: integer}
    DeviceOrder:
      allOf:
        - {$ref: "#/components/schemas/DeviceSequences"}
        - {$ref: "#/components/schemas/Order"}
    OrderSnapshot:
      type: object
      required: [cursor, orders, idleDevices]
      properties:
        cursor: {type: string}
        orders: {type: array, items: {$ref: "#/components/schemas/DeviceOrder"}}
        idleDevices: {type: array, description: The devices without a live order., items: {$ref: "#/components/schemas/DeviceSequences"}}
    Explanation:
      type: object
      required: [feederId, order, rank, queuedAheadCount, homeShortfallPercent, levelShortfallPercent, advanceLimitKwh,
        countedKwh, slots, shortfalls, changes]
      properties:
        feederId: {type: string}
        order: {$ref: "#/components/schemas/Order"}
        rank: {type: integer, description: "A higher rank is served first."}
        queuedAheadCount: {type: integer}
        homeShortfallPercent: {type: number}
        levelShortfallPercent: {type: number}
        advanceLimitKwh: {type: number, description: "What the order may book ahead of an expected shortage."}
        countedKwh: {type: number, description: "The part of the order's energy that is within its home's demand cap, and so earns rank."}
        slots: {type: array, items: {$ref: "#/components/schemas/ExplainedSlot"}}
        shortfalls: {$ref: "#/components/schemas/Shortfalls"}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}, description: "Empty for an aggregator."}
    Cause:
      type: string
      description: Why a curtailed or expired event happened.
      enum: [limit, outage, margin, base_load, base_load_below, measurement, unreserved_flow, lost_offset, minimum_power,
        no_headroom, no_supply, limit_price, terms]
    EndedOrder:
      type: object
      required: [ended, feederId, order, shortfalls, changes]
      properties:
        ended: {const: true}
        feederId: {type: string}
        order:
          type: object
          description: It also has the terms of an Order, unless the events with them have expired. Once its first event has expired, only the home's statement has its amount.
          required: [orderId, status, filledKwh]
          properties:
            orderId: {type: string}
            status: {$ref: "#/components/schemas/OrderStatus"}
            filledKwh: {type: number}
            amountGbp: {type: number}
        homeShortfallPercent: {type: number, description: "At the last of the shortfalls."}
        levelShortfallPercent: {type: number}
        shortfalls: {$ref: "#/components/schemas/Shortfalls"}
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}, description: "Empty for an aggregator."}
    Shortfalls:
      type: array
      description: The last 100 curtailments and the expiry.
      items:
        type: object
        required: [time, type]
        properties:
          time: {type: string, format: date-time}
          type: {$ref: "#/components/schemas/EventType"}
          energyKwh: {type: number}
          cause: {$ref: "#/components/schemas/Cause"}
          bindingMarketId: {type: string}
          changeVersion: {type: integer, format: int64, description: "The version of the binding market's entry in changes."}
    ExplainedSlot:
      type: object
      allOf: [{$ref: "#/components/schemas/SlotPrice"}]
      required: [bookedKw, constraint]
      properties:
        bookedKw: {type: number}
        constraint: {$ref: "#/components/schemas/Constraint"}
        bindingMarketId: {type: string}
    Constraint:
      type: string
      description: >-
        What keeps the order from taking more power in a slot. holdback: the headroom opens to its service level nearer the gate.
        advance_share: it has booked all that it may ahead of a shortage. part_slot: its window covers only part of a scarce slot.
      enum: [none, not_open, max_power, limit_price, no_headroom, holdback, advance_share, part_slot]
    Statement:
      type: object
      required: [homeId, energyKwh, amountGbp, releaseMarginGbp, lines]
      properties:
        homeId: {type: string}
        energyKwh: {type: number}
        amountGbp: {type: number}
        releaseMarginGbp: {type: number}
        lines: {type: array, items: {$ref: "#/components/schemas/StatementLine"}}
    StatementLine:
      type: object
      required: [deviceId, orderId, start, end, energyKwh, curtailedKwh, amountGbp, releaseMarginGbp]
      properties:
        deviceId: {type: string}
        orderId: {type: string}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        energyKwh: {type: number}
        curtailedKwh: {type: number}
        amountGbp: {type: number}
        releaseMarginGbp: {type: number, description: The value of released and curtailed energy above its refunds.}
    Version:
      type: object
      required: [version, handlingMillis]
      properties:
        version: {type: integer}
        handlingMillis: {type: integer, description: "The time for which the node held the request. It has added that to ageMillis."}
    Clock:
      type: object
      required: [time, speed]
      properties:
        time: {type: string, format: date-time}
        speed: {type: number, description: "Market seconds per real second."}
    Quote:
      type: object
      required: [marketId, version, ageMillis, boundaryAgeMillis, slots]
      properties:
        marketId: {type: string}
        version: {type: integer, format: int64}
        ageMillis: {type: integer, format: int64}
        boundaryAgeMillis: {type: integer, format: int64, description: "The age of the parent's last signal."}
        slots: {type: array, items: {$ref: "#/components/schemas/SlotPrice"}}
    SlotPrice:
      type: object
      required: [start]
      properties:
        start: {type: string, format: date-time}
        pricePerMwh: {type: number, description: "Energy price + import rent - export rent, if the slot is open."}
        energyPricePerMwh: {type: number}
        importRentPerMwh: {type: number}
        exportRentPerMwh: {type: number}
    Market:
      type: object
      required: [marketId, kind, quoting, cutOff, boundaryAgeMillis, deviceCount, liveOrderCount, queuedOrderCount,
        flowKw, importLimitKw, exportLimitKw, pricePerMwh, peakLoadingPercent, change]
      properties:
        marketId: {type: string}
        parentId: {type: string}
        kind: {$ref: "#/components/schemas/NodeKind"}
        quoting: {type: boolean}
        currentSlotOpen: {type: boolean, description: "If false, pricePerMwh is 0 and means nothing."}
        cutOff: {type: boolean}
        retired: {type: boolean}
        boundaryAgeMillis: {type: integer, format: int64}
        deviceCount: {type: integer, format: int64}
        liveOrderCount: {type: integer, format: int64}
        queuedOrderCount: {type: integer, format: int64}
        flowKw: {type: number}
        importLimitKw: {type: number}
        exportLimitKw: {type: number}
        pricePerMwh: {type: number}
        peakLoadingPercent: {type: number, description: "Saturates at 999.9. A later slot in an outage that has not begun counts only if it has fills."}
        forecastRemainingMillis: {type: integer, format: int64, description: "Until the first gap in the node's own forecast, or the horizon's end."}
        assumedSlotCount: {type: integer, description: "Open slots for which the node's own forecast is missing."}
        measurement:
          description: The latest measurement, and what measurements take from the capacity of the running and the next slot.
          type: object
          required: [time, powerKw, importReductionKw, exportReductionKw, stale]
          properties:
            time: {type: string, format: date-time}
            powerKw: {type: number}
            importReductionKw: {type: number}
            exportReductionKw: {type: number}
            stale: {type: boolean, description: "Whether it is more than a minute old."}
        change: {$ref: "#/components/schemas/ChangeStatus"}
    MarketPage:
      type: object
      required: [matchCount, markets, unavailableShardIds, unavailableMatchCount, unavailableMarkets]
      properties:
        matchCount: {type: integer}
        unavailableShardIds: {type: array, items: {type: integer}, description: "The shards that did not answer, or whose answer lacks a market that is moving or new."}
        unavailableMatchCount: {type: integer, description: "How many of the missing markets may match."}
        unavailableMarkets:
          description: Those markets. In paging they follow all the others.
          type: array
          items:
            type: object
            required: [marketId, kind]
            properties:
              marketId: {type: string}
              parentId: {type: string}
              kind: {$ref: "#/components/schemas/NodeKind"}
        markets: {type: array, items: {$ref: "#/components/schemas/Market"}}
    MarketDetail:
      type: object
      allOf: [{$ref: "#/components/schemas/Market"}]
      required: [childIds, marginKw, shortfallPercent, money, finalBefore, slots]
      properties:
        childIds: {type: array, items: {type: string}}
        marginKw: {type: number}
        shortfallPercent: {$ref: "#/components/schemas/ByServiceLevel"}
        money: {$ref: "#/components/schemas/Money"}
        finalBefore: {type: string, format: date-time, description: "Earlier slots are final."}
        slots: {type: array, items: {$ref: "#/components/schemas/MarketSlot"}}
    ByServiceLevel:
      type: object
      required: [gold, silver, bronze]
      properties:
        gold: {type: number}
        silver: {type: number}
        bronze: {type: number}
    MarketSlot:
      type: object
      allOf: [{$ref: "#/components/schemas/SlotPrice"}]
      required: [baseLoadKw, importFlow, exportFlow]
      properties:
        baseLoadKw: {type: number}
        importFlow: {$ref: "#/components/schemas/Flow"}
        exportFlow: {$ref: "#/components/schemas/Flow"}
    Flow:
      type: object
      required: [limitKw, capacityKw, allowanceKw, targetKw, positionKw, exposureKw, queuedKw, curveKw]
      properties:
        limitKw: {type: number}
        capacityKw: {type: number, description: "Limit minus base load and margin."}
        allowanceKw: {type: number}
        targetKw: {type: number}
        positionKw: {type: number, description: "Committed flexible flow."}
        exposureKw: {type: number, description: "A feeder's position, or the sum of the children's allowances."}
        queuedKw: {type: number, description: "What queued orders would take in the slot. A lower bound while a shard below is down."}
        curveKw: {type: array, items: {type: number}}
    Money:
      type: object
      required: [chargedGbp, paidToDevicesGbp, paidToSupplyGbp, congestionRentGbp, networkRentGbp, releaseMarginGbp, supplySpreadGbp, unfundedPremiumGbp]
      properties:
        chargedGbp: {type: number}
        paidToDevicesGbp: {type: number}
        paidToSupplyGbp: {type: number}
        congestionRentGbp: {type: number, description: All that the markets keep. It is the sum of the next three.}
        networkRentGbp: {type: number, description: Earned by network limits.}
        releaseMarginGbp: {type: number, description: The value of released and curtailed energy above its refunds.}
        supplySpreadGbp: {type: number, description: Paid for energy above its merit-order cost.}
        unfundedPremiumGbp: {type: number, description: What the network rent has paid for relief that no order has paid for.}
    Settlement:
      type: object
      required: [rows]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/SettlementRow"}}
    SettlementRow:
      type: object
      allOf: [{$ref: "#/components/schemas/Money"}]
      required: [slotStart, marketId]
      properties:
        slotStart: {type: string, format: date-time}
        marketId: {type: string}
    Invoices:
      type: object
      required: [lines, invoices]
      properties:
        lines: {type: array, items: {$ref: "#/components/schemas/InvoiceLine"}}
        invoices: {type: array, items: {$ref: "#/components/schemas/InvoiceTotal"}}
    InvoiceTotal:
      type: object
      required: [aggregatorId, energyKwh, amountGbp]
      properties:
        aggregatorId: {type: string}
        energyKwh: {type: number}
        amountGbp: {type: number}
    InvoiceLine:
      allOf: [{$ref: "#/components/schemas/InvoiceTotal"}]
      required: [deviceId, slotStart, eventSequence, orderId, kind]
      properties:
        deviceId: {type: string}
        slotStart: {type: string, format: date-time}
        eventSequence: {type: integer}
        orderId: {type: string}
        kind: {type: string, enum: [fill, release, curtailment]}
    ChangeStatus:
      type: object
      required: [status, requestedVersion, effectiveVersion, excessKw, unreachableChildIds]
      properties:
        status: {type: string, enum: [pending, effective]}
        requestedVersion: {type: integer, format: int64}
        effectiveVersion: {type: integer, format: int64}
        excessKw: {type: number, description: "The larger of the overload and the commitments still to be removed."}
        unreachableChildIds: {type: array, items: {type: string}}
        overload: {$ref: "#/components/schemas/Overload"}
    Overload:
      type: object
      description: The flow beyond a limit in the current slot, or else the largest in the horizon.
      required: [direction, slotStart, excessKw]
      properties:
        direction: {type: string, enum: [import, export]}
        slotStart: {type: string, format: date-time}
        excessKw: {type: number}
    Limits:
      type: object
      allOf: [{$ref: "#/components/schemas/ChangeStatus"}]
      required: [normalImportLimitKw, normalExportLimitKw, limits]
      properties:
        normalImportLimitKw: {type: number}
        normalExportLimitKw: {type: number}
        maxDeviceImportKw: {type: number, description: "Absent without a bound."}
        maxDeviceExportKw: {type: number, description: "Absent without a bound."}
        limits: {type: array, items: {$ref: "#/components/schemas/ScheduledLimit"}}
        limitId: {type: string, description: "The limit that the call has added."}
        lowerLimitIds: {type: array, items: {type: string}, description: "The lower limits that overlap it."}
    NetworkLimits:
      type: object
      required: [limits]
      properties:
        limits: {type: array, items: {$ref: "#/components/schemas/MarketLimit"}}
    MarketLimit:
      type: object
      allOf: [{$ref: "#/components/schemas/ScheduledLimit"}]
      required: [marketId]
      properties:
        marketId: {type: string}
    PublicationStatus:
      type: object
      allOf: [{$ref: "#/components/schemas/ChangeStatus"}]
      required: [outdatedStarts]
      properties:
        outdatedStarts:
          type: array
          description: The periods that keep the value of a later issue.
          items: {type: string, format: date-time}
    Changes:
      type: object
      required: [changes]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
    ChangeAction:
      type: string
      enum: [add_limit, remove_limit, set_margin, set_base_load, publish_supply, enrol_devices, remove_devices, change_device, add_market,
             set_parameters, create_token, revoke_token, set_rating, retire_market, begin_switch, confirm_switch, abandon_switch,
             set_replacement_delay, confirm_recovery, end_metering]
    Change:
      type: object
      required: [time, caller, reason, action, version, oldValue, newValue]
      properties:
        time: {type: string, format: date-time}
        caller: {type: string, description: "The name of the token."}
        reason: {type: string}
        action: {$ref: "#/components/schemas/ChangeAction"}
        marketId: {type: string}
        limitId: {type: string}
        deviceId: {type: string}
        tokenName: {type: string}
        version: {type: integer, format: int64}
        issuedAt: {type: string, format: date-time}
        oldValue: {type: object, description: "The values that the change has overwritten, named as in its request."}
        newValue: {type: object}
    ScheduledLimit:
      type: object
      required: [limitId, source, direction, limitKw, start]
      properties:
        limitId: {type: string}
        source: {type: string, enum: [operator, scenario, upgrade]}
        direction: {type: string, enum: [import, export]}
        limitKw: {type: number}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
    LimitChange:
      type: object
      properties:
        start: {type: string, format: date-time, description: "Default: now."}
        end: {type: string, format: date-time, description: "Default: no end."}
        importLimitKw: {type: number, description: "Default: no limit in this direction."}
        exportLimitKw: {type: number, description: "Default: no limit in this direction."}
        aboveRating: {type: boolean, description: "Confirms a limit above the rating."}
        replace: {type: boolean, description: "Removes all other limits inside the period. It needs If-Match."}
        reason: {type: string, maxLength: 512}
    MarginChange:
      type: object
      required: [marginKw]
      properties:
        marginKw: {type: number}
        reason: {type: string, maxLength: 512}
    BaseLoadChange:
      type: object
      required: [baseLoad]
      properties:
        baseLoad: {type: array, items: {$ref: "#/components/schemas/BaseLoad"}}
        issuedAt: {type: string, format: date-time, description: "Default: the time of the upload."}
        reason: {type: string, maxLength: 512}
    BaseLoad:
      type: object
      required: [start, loadKw]
      properties:
        start: {type: string, format: date-time, description: "On a half hour."}
        loadKw: {type: number}
    Supply:
      type: object
      required: [slots]
      properties:
        slots: {type: array, items: {$ref: "#/components/schemas/SlotSupply"}}
        issuedAt: {type: string, format: date-time, description: "Default: the time of the upload."}
        reason: {type: string, maxLength: 512}
    SlotSupply:
      type: object
      required: [start, tranches]
      properties:
        start: {type: string, format: date-time}
        tranches: {type: array, items: {$ref: "#/components/schemas/Tranche"}}
    Tranche:
      type: object
      required: [pricePerMwh, quantityKw]
      properties:
        pricePerMwh: {type: number}
        quantityKw: {type: number}
    SwitchEnd:
      type: object
      properties:
        startVersion: {type: integer, format: int64, minimum: 0, description: "The feeder's version when the caller started. Without If-Match, the call gets 409 if the switch has changed since. It does not permit ending another token's switch."}
        reason: {type: string, maxLength: 512}
    NewSwitch:
      type: object
      required: [parentId]
      properties:
        parentId: {type: string}
        reason: {type: string, maxLength: 512}
    Switch:
      type: object
      required: [status, ancestors]
      properties:
        status: {type: string, enum: [none, pending, reserved, returning]}
        parentId: {type: string, description: "The last confirmed parent."}
        newParentId: {type: string}
        ancestors:
          description: The markets on one path only, once the feeder has left its old parent.
          type: array
          items:
            type: object
            required: [marketId, reserved, change]
            properties:
              marketId: {type: string}
              reserved: {type: boolean}
              change: {$ref: "#/components/schemas/ChangeStatus"}
    RatingChange:
      type: object
      properties:
        importLimitKw: {type: number}
        exportLimitKw: {type: number}
        maxDeviceImportKw: {type: number, description: "Bounds the sum of the import ratings of a feeder's devices."}
        maxDeviceExportKw: {type: number, description: "Bounds the sum of their export ratings."}
        reason: {type: string, maxLength: 512}
    Retirement:
      type: object
      properties:
        cancelOrders: {type: boolean, description: "Confirms the retirement of a feeder that has live orders."}
        reason: {type: string, maxLength: 512}
    NewFeeder:
      type: object
      required: [marketId, importLimitKw, exportLimitKw]
      properties:
        marketId: {type: string}
        kind: {$ref: "#/components/schemas/NodeKind"}
        parentId: {type: string, description: "Required, except for a gsp, which has none. The default kind is feeder."}
        importLimitKw: {type: number}
        exportLimitKw: {type: number}
        baseLoad: {type: array, items: {$ref: "#/components/schemas/BaseLoad"}}
        reason: {type: string, maxLength: 512}
    TokenScope:
      type: object
      required: [name, role]
      properties:
        name: {type: string}
        role: {type: string, enum: [operator, read_only, aggregator]}
        deviceIdPrefixes: {type: array, items: {type: string}, description: "An aggregator owns the devices with these prefixes and no aggregatorId."}
        aggregatorId: {type: string, description: "In place of prefixes: the token owns the devices with this aggregatorId."}
        serviceLevels: {type: array, items: {type: string, enum: [gold, silver, bronze]}, description: "What an aggregator may order. The default is all."}
        deviceQuota: {type: integer, format: int64, description: "With an aggregatorId, the token may enrol devices up to this count, and remove them."}
        permissions:
          type: array
          description: An operator's rights beyond reading. The default is all.
          items: {type: string, enum: [limits, forecasts, billing, administration, trading]}
        expiresAt: {type: string, format: date-time, description: "The real time from which the token is refused."}
        reason: {type: string, maxLength: 512}
    TokenList:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/TokenScope"}}
    NewToken:
      type: object
      required: [token]
      properties:
        token: {type: string}
    Cluster:
      type: object
      required: [clusterId, healthy, loadPhase, nodes, shards]
      properties:
        clusterId: {type: string}
        healthy: {type: boolean}
        loadPhase: {type: string, enum: [empty, loading, loaded]}
        nodes: {type: array, items: {$ref: "#/components/schemas/ClusterNode"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
    ClusterNode:
      type: object
      required: [nodeId, host, httpPort, reachable]
      properties:
        nodeId: {type: string}
        host: {type: string}
        httpPort: {type: integer}
        reachable: {type: boolean}
    Shard:
      type: object
      required: [shardId, replicaNodeIds, marketCount, problems]
      properties:
        shardId: {type: integer}
        leaderNodeId: {type: string}
        replicaNodeIds: {type: array, items: {type: string}}
        marketCount: {type: integer}
        problems: {type: array, items: {type: string}}
