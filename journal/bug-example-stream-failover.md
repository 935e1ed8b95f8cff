# `charge_ev.py` crashes when its node dies (open)

- **Found by** an independent test of the clients, in one run with a control.
- **Symptom.** The node is killed while the example follows a queued order. It exits with `IncompleteRead`. The order is not lost.
- **Cause.** `charge_device` opens the event stream once.
