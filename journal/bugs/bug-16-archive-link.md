# A replica linked to a damaged file in the external archive

- **Found by** an independent test of recovery, from reading the code.
- **Showed:** a replica that imported a snapshot linked to a damaged archived file, although its peer had an intact copy.
- **Cause:** `SnapshotImporter` checked only that the archived file existed.
- **Fix:** it verifies the length and checksum, and otherwise fetches the file from the peer.
- **Test:** `SnapshotStoreTest.importFetchesAFileWhoseArchivedCopyIsDamaged`, which failed without the fix.
- **Cost:** a new replica reads each archived file once before it links to it.
