# A prefix token from an earlier release stayed in the names of invoices after its expiry

- **Found by** a review of [the tokens' market times](bug-invoice-follows-present-tokens.md).
- **Showed:** its successor's charges were invoiced to `new+old` until the token was revoked.
- **Cause:** only a creation recorded the market time of the expiry.
- **Fix:** after the upgrade, the control shard's leader records it for each token that lacks it, with the same projection.
- **Not chosen:** converting it at each read. On a simulated clock the result would drift, and change final invoices.
- **Test:** `PrefixInvoiceTest.storedTokenLeavesTheInvoicesAtItsExpiry` failed without the fix.
