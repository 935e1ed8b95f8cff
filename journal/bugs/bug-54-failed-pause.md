# A failed pause left trading stopped

- **Found by** an independent test of the operator's tools.
- **Showed:** with a frozen node, `cluster pause` blocked for 301 s and exited with 1, and orders got 503 until `cluster resume`.
- **Cause:** it waited for a snapshot that could not come, and undid nothing.
- **Fix:** it fails once a node with replicas has been unreachable or unpaused for 5 s, and resumes the cluster after any failure.
- **Test:** `FailedPauseTest`, which timed out without the fix.
- **Cost:** a pause no longer waits for a spare to replace the node. Repeat it afterwards.
