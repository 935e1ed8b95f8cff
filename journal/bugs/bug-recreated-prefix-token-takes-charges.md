# A token that was created again listed another's charges as its own

- **Found by** an independent test of the clients and tools.
- **Symptom.** `acme` took over the prefix of `bolt`, for which its token was revoked and created again under the same name. The operator's invoice billed an earlier £0.10 to `bolt`, and `acme`'s own listed that line under `acme`.
- **Cause.** An aggregator's invoice had a formula of its own: everything since the first token of its name, for all devices.
- **Fix.** Both invoices use one timeline of owners. An aggregator gets the tokens that preceded its own, narrowed to its prefixes and without others' names. `own_start_millis`, which no release had, is deleted.
- **Test.** `PrefixInvoiceTest.chargesStayWithTheTokenOfTheirTime` failed without the fix. The case on three processes now lists `(earlier)`.
- **Cost.** An aggregator can read when its own prefixes had another token, but not whose.
