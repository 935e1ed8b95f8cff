# What an operator waits for

## Problem

The order path had been measured often, and the operator's commands only on the inputs of their tests. Each was timed once on
a small and a large input, on four cores shared with a test suite. The figures show growth, not the best speed.

| Path | Small | Large |
|---|---|---|
| `import network` | 495 markets: 3.5 s | 9,900: 11 s |
| `import sessions` | 5,000 rows: 2.3 s | 1 million: 14 s |
| `generate` | 40,000 devices: 3.3 s | 1 million: 34 s |
| `validate` | 40,000 devices: 3.1 s | 1 million: 23 s |
| `simulate` with its report | 2,286 devices on 495 markets: 34 s | 40,000 on 95: 32 s |
| `replay`, `audit` | 1,436 commands on 495 markets: 7 s, 11 s | 180,053 on 9,312: 29 s, 53 s |
| Dashboard, 9,312 markets | | Load 0.3 to 0.6 s; open a market 0.1 to 0.2 s |
| Explanation over HTTP, 9,312 markets | | 14 to 150 ms |
| `quote` on the command line | 2.1 to 3.7 s | |
| Settlement export, 9,312 markets | One night: 2 to 8 s | The same rows, from a year earlier: stopped after 270 s |

## The settlement export

The export asks each shard for two slots at a time. It had three faults.

- A ledger built the rows of all its open slots and then filtered them, under the lock that also applies orders. It now
  selects slots first. This was guessed to explain the 35 to 40 ms of an empty page, and did not: by itself it left 47 to
  57 ms, on a cluster that had just taken its orders. The round trip to busy shards is the likelier cost.
- A year has 8,760 pages, even if all but 14 are empty. An empty page now says where the next rows start. With that, the
  export from a year earlier took 4.4 and 3.4 s, and the night alone 6.3 s as the first request, for the same 152,560 rows.
- Settled slots form a backward chain, and a page decoded every later slot. This was found by reading, because no test
  cluster had more than a few settled slots. A leader now indexes the chain in memory, as far back as a caller has read.

The index alone, reading one shard's history of 3,104 markets page by page, in three alternating runs:

| Settled period | Chain | Index |
|---|---|---|
| 1 day | 1.5, 1.7 and 2.8 s | 0.5, 0.7 and 0.5 s |
| 7 days | 38, 44 and 37 s | 0.9, 1.3 and 1.0 s |

An index in the snapshot would also spare a new leader its first pass over the chain. It was not built: it adds replicated
state that grows for ever, to save one linear pass.

## Command startup

picocli built the model of every subcommand by reflection before it read the first argument. CPU time of `quote`, in three
alternating runs:

| Variant | User time |
|---|---|
| All subcommands | 3.1 to 3.7 s |
| Only the named one | 1.9 to 2.0 s |
| Also without the optimizing compiler, and with the serial collector | 1.1 to 1.2 s |

The launcher sets only the compiler option, because the JVM refuses a second collector from the user's options. The rest is
class loading, mostly Jackson and the HTTP client.
