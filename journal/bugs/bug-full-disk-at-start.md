# A node that started on a full disk stayed down

- **Found by:** An independent test of the system's dependencies.
- **Symptom:** With a full temporary directory, `node` exited with 2, which systemd does not retry, and advised about `noexec`.
- **Cause:** `StorageRequirements` took every failure to unpack the Zstandard library, and to create a hard link, for a configuration error.
- **Fix:** With under 4 MiB free, the first is an I/O error with exit code 1, and the second is left to the replica, which waits for space.
- **Test:** `StorageRequirementsTest`, for the library. The hard link has none.
- **Limit:** A file system with free bytes but no free inode, or a spent quota, still gives exit code 2.
