# A higher rating withdrew an order from committed relief

- **Found by:** The mixed simulation, in seed 13,302,073.
- **Symptom:** An operator raised a seller's rating during a relief round. The order was charged 0.4p, although no command had changed it and no decision had stated a charge.
- **Cause:** Every change of a device marked its orders' commitments as withdrawn. The order then booked the committed energy elsewhere, and its offer failed.
- **Fix:** Only a command, a removal, a lower rating or a higher minimum power withdraws a commitment.
- **Test:** `InterruptedReliefTest.higherRatingWithdrawsNoCommitment`, which fails without the fix.
