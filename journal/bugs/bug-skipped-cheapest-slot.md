# An order skipped its cheapest slot

- **Found by** an independent test of clients' records, in plain use.
- **Symptom.** An order paid £1.05 instead of £0.14, while 20 kW of the cheap tranche stayed unsold.
- **Cause.** A slot with a tranche edge ranked at the mean cost of a whole fill on the feeder's slice. That ignored the depth that a round would bring,
  and counted energy that the limit price, window or headroom excluded. The chosen slot was then filled past the price of the next.
- **Fix.** Slots compare by marginal cost. A fill that would cross an edge reserves the energy before it, and its slot returns to the queue at the next
  tranche's cost. Each slot is still filled once. The edges are the supply point's if the order would wait for depth, and otherwise the slice's.
  Energy that only the slice puts beyond the limit price waits too, instead of taking a dearer slot.
- **Failed attempt.** With the allowed spread at a command counted for each slot, 4 of 3,000 seeds lost more than 25p. The slots now share it.
- **Test.** `CheapestEnergyTest`, whose property compares an order with the sorted costs of every Wh in its window, and passed 5,000 seeds.
  Ten of its 49 cases fail without the fix.
- **Cost.** Near an edge, an order has more and smaller fills, and waits for a round where it took a dearer slot at once. One run of
  `evening-peak --scale 0.002 --seed 9`, with other fixes too, had 2.3% more fill rows, and a spread of 0.19% instead of 0.27%.
- **Limit.** Energy below the minimum power ranks at the mean cost of that power. A slot whose slice is used up ranks at its quote until the next round.
