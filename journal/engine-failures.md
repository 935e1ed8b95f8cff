# Engine failures and divergence

## Problem

Replicas are deterministic, so an input that makes one throw makes all throw, and again after each restart. The engine
changes flat arrays in place, so the exception can leave a command half applied.

## Options

| Option | Verdict |
|---|---|
| Catch the exception and continue | Not built. All replicas would agree on a half-applied state, which may break a limit |
| An undo log, or a copy of the feeder per command | Not built. Every command would pay for a case that should never occur |
| Record the input, restore the last snapshot and replay without it | Chosen. It costs one bit test per input until it is needed |

Skipping by log position is not enough: the client gets no answer and retries, and each retry would cause another
rebuild. The fingerprint of a skipped command therefore becomes replicated state, and a retry gets an error.

## Divergence

A leader's hash in the log shows that two replicas differ, but not which is wrong, and would stop both healthy followers
of a faulty leader. Replicas therefore exchange hashes directly, and only one that a majority contradicts stops. The
leader still logs its hash, for the audit.

## What the first version got wrong

A failure need not be deterministic. A replica that alone skips an input diverges and recovers from its peers, but it
kept its list of skipped inputs, so it would have diverged again. Replay also took the union of all replicas' lists, and
so would have dropped a command that was acknowledged. Writing `ShardRecoveryTest` exposed both. An outvoted replica now
deletes its list, and replay skips only what two replicas list.

## Showing a dropped input

A dropped input left only a log line. `audit` mentioned it and passed, and its fingerprint stayed refused after the defect was corrected. The count is now
replicated state beside the fingerprints, and appears in status and metrics. Both end when the rules version changes. Ending them with any new build was
rejected: replicas of one rules version run side by side during a rolling upgrade, and would disagree about a retry. `audit` fails while the entry is in the
retained log, and afterwards prints the total.
