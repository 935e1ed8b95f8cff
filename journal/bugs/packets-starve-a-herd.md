# A herd drained slowly, because packets took half of the core

- **Found by** a run on 48 one-core machines, where a herd's p99 was 11.5 s.
- **Cause.** Clients sent a request and got a response in every round while their commands waited for seconds.
- **Fix.** The relay asks a client behind a backlog for a request every 160 ms, and its answers share responses. See [the measurements](../fixed-cost.md#a-herd).
- **Tests.** `RelayServiceTest.onlyAClientBehindABacklogExchangesFewerMessages` and `BacklogDetectorTest`.
- **Limits.** A herd beyond the slowest leader's capacity still waits for that leader.
