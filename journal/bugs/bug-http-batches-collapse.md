# A herd of HTTP batches cut a cell's throughput to a quarter

- **Found by** the tester of the peak, on three one-core nodes with a million devices and no fault. Fifty tokens each kept three calls of `POST /v1/commands` open, with 2,000 amendments each,
  and repeated what was refused after 1 s. Java clients sent another 5,000 commands/s.
- **Symptom.** The cell decided about 7,000 commands/s, against 28,000 with batches of 60. The Java clients got only 2,000 to 4,400 of theirs, after up to 40 s. It happened in three of three runs.
- **Cause.** A node parsed and forwarded every batch at once. The leaders refused 45,000 commands/s, and a refusal is parsed, sent and encoded like a decision. Those threads left the
  apply threads a fifth of the core. Other commands timed out at the gateway, and returned as repeats. The gateway stream has a bound on its unanswered commands, but HTTP had none.
- **Fix.** `BatchQueue` lets a node have 2 MiB of large batches unanswered, and a token 1 MiB. The others wait unparsed, by token in turn, and get 429 after 10 s.
  A refused command counts until its turn's timeout of 3 s, as does one whose shard is silent.

  | Version | Decisions/s with batches of 2,000 | With batches of 60, in the same run | Refused commands/s | Java clients' median, s |
  |---|---|---|---|---|
  | No bound | 3,000 to 13,000 | 27,000 to 33,000 | 20,000 to 50,000 | 3 to 8 |
  | A refusal frees its part at once | 10,000 to 25,000 | 13,000 to 15,000 | 2,000 to 29,000 | 1 to 2 |
  | A refusal keeps it | 23,000 to 42,000 | 25,000 to 35,000 | Under 3,700 | 0.6 to 2 |

  Each row is one run on a shared virtual machine whose speed varied by a factor of two. The limit for a token came after these runs.
- **Rerun.** The first case also had 50 event streams and 10,000 Java commands/s. It delivered 29,000 to 34,000 events/s instead of 7,000 to 11,000, and 15,000 to 18,000 after a node's pause of 3 s.
- **Test.** `BatchQueueTest`. Two of its four tests failed when no batch was queued. It does not cover the route's use of the queue, which only the runs above show.
- **Cost.** A node's large batches are limited to about 9,000 commands for each round trip. While a cell is down, two tokens that send only to it can delay each other large batch by 3 s or more (`BatchQueueTest.batchDoesNotWaitForTheTurnTimeoutOfASilentShard`).
  On six processes, with eight open batches of 900 KB for each such token, a third token's batches took 3 s. With one such token, others did not wait, but its own batch for the running cell took 10 s.
- **Not covered.** Single commands and batches under 16 KiB do not wait, so thousands of connections could cause the same.
