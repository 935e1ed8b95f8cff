# A failover lost statements of a move, and lines of an invoice

- **Found by** an independent test of storage. It suspected the invoice, which a unit test then confirmed.
- **Symptom.** After a rolling change of `snapshotLogBytes`, the source's leader died during a move. A final invoice then had 92,387 of its 98,722 lines.
- **Cause.** Each replica cuts its history by its own setting. A move stored its progress as a segment's start plus a block index, and an invoice page as a start and an index.
  The next leader applied that index to another file, and skipped blocks.
- **Fix.** A cursor names both ends of its segment, which determine the statement file. A replica without that segment starts at the first block of its own. Readers already count each event once.
- **Rejected.** A segment size in the replicated state would not help histories that are already cut differently.
- **Test.** `SegmentBoundaryTest` changes the leader at each step of a move and of an invoice. Both cases failed without the fix.
- **Cost.** `HandoffDelivery`, `HandoffProgress` and `ChargePosition` have new fields. After such a failover, up to one statement file is read twice.
