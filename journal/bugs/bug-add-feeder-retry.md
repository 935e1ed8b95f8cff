# A retry of `AddFeeder` was superseded by its own first attempt

- **Found by** an independent test of the clients.
- **Symptom.** A repeat with the same ticket got `UNAVAILABLE` and the advice to repeat the call, in 17 to 20 of 20 attempts. After a real later
  forecast it always did, so an interrupted call could not attach its feeder.
- **Cause.** Each attempt estimated the call's start anew, and the shard compared two estimates of one instant. A superseded base load ended the call.
- **Fix.** The base load is sent like a scenario's row, with the ticket's time. Half hours that were changed since are skipped, and the call continues.
- **Test.** `AddFeederTest.retryWithItsTicketSucceedsAndKeepsALaterForecast`, which fails without the fix.
- **Cost.** Two more changes on the shard for each new feeder.
