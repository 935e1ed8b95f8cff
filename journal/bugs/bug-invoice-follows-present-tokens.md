# A change of tokens moved past charges to another invoice

- **Found by** a review of the project's records; the expired token by an independent test of the clients.
- **Symptom.** Revoking or creating a prefix token changed the invoice of final periods. An expired token stayed in the name of its successor's invoice, as `new+old`.
- **Cause.** A device without an aggregator id was billed to the tokens that covered it at the time of the invoice. Tokens had no history.
- **Fix.** A prefix token records the market times of its creation and of its expiry or revocation, and the control state keeps the last 10,000 revoked ones. A charge goes to the tokens of its event's time,
  or else to the last one before, since a revoked token's orders still fill.
- **Test.** `PrefixInvoiceTest` had `expired+first` and then `expired+second` before.
- **A regression,** found by an independent test of this fix: a replacement token read its predecessor's charges under its own name. It now reads them as `(earlier)`; the same test failed before.
- **Cost.** Additive fields in the control state. Trades from before any covering token stay `(unassigned)`. A stored token counts from the beginning, and [until its expiry](bug-stored-token-never-leaves-invoices.md) or revocation.
  On a simulated clock, the market time of an expiry is projected at the token's creation.
