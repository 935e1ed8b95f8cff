# An order was wrongly listed as ended, or with a partial amount

- **Found by** an independent test of the clients.
- **Symptoms.** An order that was placed during `GET .../ended-orders` was listed as ended. An order whose first events had expired showed its refund as its whole amount.
- **Causes.** The route read the live orders first, and then events up to a later moment. The amount summed whichever events were retained.
- **Fix.** The scan stops at the device's last event at the time of the first read. An explanation is read again if its order ends between the reads. Without its placement, an order has no amount.
- **Tests.** `OwnershipApiTest.orderThatIsPlacedDuringAReadIsNotListedAsEnded` and `EndedOrderJsonTest` failed before.
- **Cost.** `amountGbp` of an ended order is optional.
