# Three slow readers aborted every other aggregator's streams

- **Found by** an independent test of the clients.
- **Symptom.** Three tokens that stopped reading their event streams made a fourth's streams abort, and its large batches get 503.
  Two tokens with stalled uploads did the same, and 16 tokens could take all streams on `/v1/events`.
- **Cause.** `CallerCounter` gave a role's limit to whoever came first, and that limit was as little as one or two tokens' own.
- **Fix.** Beyond its limit a role has a reserve of the same size. A token may hold a ninth of what the others leave of it, as in a switch's shared buffer.
  The one rule covers HTTP bodies, event, gateway and relay streams, exports, and a gateway's commands and responses.
- **Not chosen.** A fixed share for each token has no bound on memory with 10,000 tokens. Closing the largest holder's connection, as for connections, needs a way to abort each kind of holder.
- **Test.** `CallerCounterTest.tokensAtTheirLimitsLeaveAShareForAnother` failed before.
- **Cost.** A role can use up to twice the memory. The share shrinks by a ninth with each further token at its limit: it is 7 MiB of HTTP bodies after two, and 1 MiB after 18.
