# A list could name a half hour twice

- **Found by** an independent test of the clients.
- **Symptom.** A `baseLoad` list with 90 kW and 1 kW for one half hour got 200, and the 90 kW were dropped. Supply had the same code.
- **Cause.** The engine stores each element in turn.
- **Fix.** HTTP refuses the element by its index, also for a new feeder, and gRPC by its time. The engine is unchanged, so stored logs replay.
- **Tests.** `HttpApiTest.refusesAStartThatIsListedTwice` and `OlderScenarioTest.halfHourThatIsListedTwiceIsRefused`.
