# Removing a device cancels its orders

## Problem

A removed device kept its future fills. A failed seller's flow still counted as relief, so the buyers that relied on it could overload the network.
A home that enrolled a replacement paid for both schedules.

## Options

| Option | Defect |
|---|---|
| Cancel as the device would | The part that others rely on stays firm as a pending release, but a removed device will not deliver it |
| Curtail its fills | A curtailment refunds exactly what was paid, so a removal would be a free option on the price |
| **Curtail the fills that rely on it, and release its own at a cancel's price** | The dependent homes lose firm energy, although no limit has fallen |

The curtailer already removes what is left of a fill below its minimum power, dependents first. It treats every fill of a removed device as such a remainder, so the removal
needs no new message, and waits for no other shard.

The price of a cancel now applies only if the owner removes the device: see [the later bug](bugs/bug-forced-release-moved-money.md).

An upgrade leaves the orders of devices that were removed earlier, because cancelling them would curtail other homes without an operator's action. A second removal cancels them.

What a removed device keeps has [its own entry](bugs/bug-removed-devices-leak.md).
