# A damaged `skipped-inputs` file stopped a replica, or made it diverge

- **Found by** the second reader of [the diverged leader's proof](bug-12-diverged-leader.md), which assumes that every file has a checksum.
- **Showed:** with a zeroed file, a real node's replica restarted in a loop and never recovered. A flipped bit in an index names another input, which that replica alone then skips. The file exists only after an input has made the engine throw.
- **Cause:** the file had no checksum, and a failure to parse it did not count as damage.
- **Fix:** it starts with a checksum. A damaged file counts as missing, because the engine finds its inputs again, and the snapshot has the earlier ones.
- **Test:** the two cases of damage in `SkippedInputsTest` failed without the fix.
- **Cost:** an optional field, which earlier releases ignore. Their files have no checksum until the replica's next start writes them again.
