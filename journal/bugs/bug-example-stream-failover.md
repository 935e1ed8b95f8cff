# `charge_ev.py` crashes when its node dies

- **Found by** an independent test of the clients, in one run with a control.
- **Symptom.** The node is killed while the example follows a queued order. It exits with `IncompleteRead`. The order is not lost.
- **Cause.** `charge_device` opens the event stream once.
- **Fix.** `follow_events` reopens the stream after the last complete event.
- **Test.** `ChargeExampleTest` failed without the fix.
