# How long is a repeat recognized?

## Problem

`ChangeLog` kept a change's key in its entry, and evicted entries by size: after 16 large changes of a kind. A later repeat was a new call, and the command line read a new version for it,
so `margin --idempotency-key` lowered a margin over 150 later changes. One budget also served operators and aggregators, so an aggregator's loop evicted the versions that an operator's call needed.

## Options

| Option | Verdict |
|---|---|
| Larger budgets | Moves the failure. A base load's entry has up to 1 KB |
| A key holds its creation time, and the log refuses an unknown key that is older than its newest evicted one | Not built. It needs no read and covers files, but one client or gateway with a wrong clock would have the deratings of others refused |
| Retain every key for 24 hours | A forecast of 9,000 feeders every five minutes is 2.6 million keys, or an estimated 330 MB, although most keys are never repeated |
| The same, without the keys that a program made for its own retries (chosen) | Those retries carry their version or issue time. A limit has neither, so its key is always retained |

An evicted entry leaves its key, fingerprint and result in `EvictedChanges`. A change with nothing to write leaves only these. Operators together, and each aggregator, have their own budget for each kind.
A change is still checked against every retained entry, but another aggregator's evictions do not outdate it.

Keys are limited only where programs send them in bulk: 16,384 for a market's base load and for its supply, and 1,024 for an aggregator on a feeder. Limits, margins, ratings and an operator's device changes are never refused for room.

The command line's key ends with the version that the command read, and a repeat sends that version. A repeat of a lost command is therefore refused after a later change, which retention alone cannot do.
A file spans markets, so its key has no version, and relies on the 24 hours.

## A later change with equal values

Such a change was ignored, so that two fleets can send the same publication, and the late call then executed again.

The first fix let the late call succeed without executing, which RFC 9110 allows for `If-Match`. That was wrong twice, as an independent test of it showed. The call was acknowledged but had no version,
so a still later, delayed call overwrote it. And the second of two equal `token create` calls got a secret that nobody had stored. The late call is now refused.
Only a publication whose version a program read still executes and is recorded beside an equal one. `RepeatedChangeTest` has both cases.
So does an equal enrolment: refusing it stopped the second of two load machines in `BenchCommandTest`.

## During an upgrade

A token can be revoked while an upgrade is pending, after which the earlier release may be started again. The first version of this change wrote that revocation's entry in format 5, which 0.3.0 refuses.
The control state's log is now written in format 4 until the upgrade completes, and the control state's own format is 4.

## Still open

A limit within the rating that has no key, or whose operator repeated it with another key, is added even if it arrives after that repeat was lifted. It restricts, and lifts nothing.
