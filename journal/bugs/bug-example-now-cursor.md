# `charge_fleet.py --cursor now` missed its own order's event

- **Found by** an independent test of the clients.
- **Showed:** with one node dead, the example printed two of three accepted orders.
- **Cause:** it sent commands before the first cursor, at which a subscription from `now` begins.
- **Fix:** it waits for that cursor.
- **Test:** `distribution/test_charge_fleet.py`, which fails without the fix.
