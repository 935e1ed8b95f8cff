# The cursor of a closed subscription repeated a whole batch

- **Found by** an independent test of the clients.
- **Symptom.** `getCursor()` after `close()`, while the listener was inside a batch, resumed 100 events earlier.
- **Cause.** The position advanced after a batch, or once the delivering thread noticed the close.
- **Fix.** It advances before each call of the listener, so only a call that is still running can repeat.
- **Test.** `SubscriptionCursorTest` failed before.
- **Cost.** One map update for each event, in the client.
