# Limits that no client can use against another

## Problem

A node had one limit of 2,048 HTTP connections and none on gRPC connections. Its HTTP rate limit was per address, so an
operator behind the same proxy shared it. One aggregator, or idle sockets with no token, locked out the control room.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A second port for operators | Changes `cluster.json` and firewalls, and idle sockets fill it just as well |
| A reserve on the one limit | A connection's token is unknown when it is accepted, so idle sockets take the reserve |
| A short timeout for the first request | At 5 s, 400 connections a second still fill the limit |
| A limit per token alone | A few tokens together still take everything |
| **A pool per role and one for unauthenticated connections; a full pool evicts from its largest owner** | Kept |

Eviction gives each token an equal share without configuration, and one class serves HTTP and gRPC. Streams have half of a
token's connections, so a token with every stream open can still send commands. A gateway's gRPC connection carries many
tokens, so each also has a limit on open calls, and an operator's call moves the connection to the operators' pool.

## Result

One run each, on one node of three:

| Load | Before | After |
|---|---|---|
| 2,100 event streams of one token | 2,048 open. `/healthz`, a limit change and a command get 503 | 1,024 open. They take 4, 38 and 74 ms |
| 5,000 idle sockets on each port | `/healthz` and a limit change are disconnected | 3 and 19 ms |

These limits bound memory and descriptors. The HTTP threads [serve tokens in turn](bugs/bug-50-aggregator-blocks-node.md).
