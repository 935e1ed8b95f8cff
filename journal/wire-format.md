# Wire format

## Problem

The target of 50,000 commands/s per core leaves each of three replicas 6.6 µs per command. Every replica decodes every command
and encodes and stores every event. A network byte costs about 4 ns and a message about 250 µs (see
[benchmark-method.md](benchmark-method.md)), so commands must travel in batches, and the cost per command inside a batch is what
remains to choose.

## Options

The sample is 200,000 benchmark commands on one shard of 100,000 devices, and their 207,288 events. Times are thread CPU time in
the last three of four rounds, on a heavily shared AMD EPYC with JDK 17; treat them as rough.

| Events | Mean size | With ten changes |
|---|---|---|
| One protobuf message per schedule change (size computed, not built) | 66 B | 334 B |
| **Packed differences: chosen** | **53 B** | **94 B** |

| Commands, 34 B each | Decoding into the core's type |
|---|---|
| Generated classes | 176 to 272 ns |
| **Directly from bytes: chosen** | **154 to 191 ns** |

Encoding a command takes 101 to 141 ns. Encoding an event takes 136 to 229 ns, and decoding one 270 to 296 ns. A replica thus
spends about 0.4 µs of its 6.6 on codecs.

## Choice

- Both messages are standard protobuf, and tests compare them with the generated classes. Commands use ordinary fields, because
  other people's clients write them. Only the two bulky parts of an event are packed.
- Batches are `bytes` fields inside generated envelopes. A leader copies a batch into the log unchanged, and an event is encoded
  once for the history and all clients.
- An amount is stored as a price difference and a remainder. Neighbouring slots have similar prices, so a further whole slot
  costs 2 or 3 bytes.
- Positions travel beside the events, so an event's bytes do not depend on where it is stored.

## Wrong guesses

- That generated objects would be several times slower. The ranges overlap. The better reason for the direct reader is isolation:
  the generated parser rejects a whole batch for one command's invalid UTF-8.
- That events would have about ten changes. They had 0.6 on average, because most of a scarce night's energy queues, so packing
  saved only 20% here.

## Batching, retries and failover in the client

These were chosen by reasoning; only the chosen design was built.

- After a batch of n commands, a stream waits n ms, at most 10. A delay tied to the round trip would send many small messages to
  a node as long as it had CPU to waste on them.
- After an overload refusal, a stream waits for its batches in flight and resends in the original order. That keeps each device's
  sequences in order with no per-device state.
- Silence makes the client ask the replicas who leads; it does not make it resend. A plain timeout would double the load on a
  leader that is merely slow.

Against a server that only echoes decisions, the client carried 400,000 commands/s on 0.6 to 0.9 cores. It took the first 10 s to
warm up and clear the backlog, after which p99 was 46 ms.

On three real two-core nodes with 2,000 devices at 500 commands/s, the slowest command took 1.16 and 1.21 s when a leader got
SIGKILL, and 1.17 and 1.22 s when it got SIGSTOP for 5 s. No check failed.
