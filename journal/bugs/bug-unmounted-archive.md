# An empty mount point was taken for the archive

- **Found by** an independent test of storage.
- **Symptom.** During an outage of the mount, all replicas moved files below the mount point. Once the mount hid them, reads got 503 while the status was `ok`.
- **Cause.** Any directory at the archive's path counted as the archive.
- **Fix.** Each replica creates a marker file in the archive and links to it. It stores nothing without the marker, and checks the marker and the copy again before it releases a file.
  An archive of 0.3.0 has no marker, and is identified by having most of the files that the replica links to. `cluster status` reports an unusable archive and dangling links.
- **Rejected.** One id for the whole archive needs an atomic creation on a shared mount. A marker that the operator creates would stop every existing archive at the upgrade.
- **Limit.** A replica that has never used the path cannot tell an empty mount point from a new archive. If a mount later hides its files, the status says so.
- **Tests.** `ArchiveSafetyTest`. All its cases failed without the fixes.
- **Cost.** Two more `stat` calls for each archived file, and one for each link after a start or a failure.

## A copied snapshot ignored the local budget

- **Symptom.** A replica that had caught up by a snapshot had links to files of a minute ago, at a budget of 4 GiB.
- **Cause.** The importer linked to every file that the archive had.
- **Fix.** It links only to the files that the archiver would release, and copies the others from the archive.
- **Test.** `ArchiveSafetyTest.importKeepsTheNewestFilesWithinTheLocalBudget`.
- **Cost.** A new replica writes up to `localArchiveMebibytes` more for each shard.
