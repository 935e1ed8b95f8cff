# `fleet` omitted the cancel of a reused order id

- **Found by** an independent test of the clients.
- **Showed:** a second `orders.csv` placed and cancelled an id that the first had used. The cancel was never sent, and 30 kWh were billed.
- **Cause:** a row counted as decided if the history had a command with its content, and a cancel has no terms.
- **Fix:** a cancel that was decided more than 1 s of real time before its row does not count. Nor does any cancel of an order that this run places,
  which an independent test of the fix found.
- **Test:** `FleetRerunTest.cancelOfAReusedOrderIdIsSentOnce`, which failed without the fix.
- **Placements and amendments** had the same fault, which an independent check of clients' records found: an amendment from 40 to 10 kWh was never sent.
  Both rules now apply to every action. `FleetRerunTest.placementAndAmendmentThatEqualThoseOfAnEarlierFileAreSentOnce` failed without that.
- **Cost:** a rerun keeps a time for each earlier command. A file whose times were moved past their decisions is sent again.

**Open:** an independent test edited the first of two placements with one id, and ran the file again. The cluster refused the edited row, but the fleet repeated
the cancel after it, which removed the second order. A fix would have to wait for each placement's decision before it sends the order's later rows; none was tried.
`FleetRerunTest.rerunWithAnEditedPlacementKeepsALaterOrderWithTheSameId` is the expected failure.
