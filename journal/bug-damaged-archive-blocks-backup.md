# Damage in a leader's archived log fails every backup (open)

- **Found by** a tester of operator procedures, who flipped one bit in an archived log file of a shard's leader.
- **Shows:** each `cluster backup` fails with "checksum mismatch after the download" and names no node. Status stays healthy. No data is lost, and the same damage on a follower fails no backup.
- **Likely cause:** only the receiver verifies an exported file. The backup always reads the leader, and does not report the mismatch to it.
- **Until it is fixed:** restart the shard's leader, after which backups succeed.
- **Possible fix:** the leader verifies a file while it exports it, and reports corruption, so that it recovers from its peers.
- **Test:** none yet.
