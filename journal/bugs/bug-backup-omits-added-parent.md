# A backup held an added feeder without its added substation

- **Found by** an independent test of the operator's tools.
- **Showed:** both were added during a backup. After its restore, 72 kW were firm on a 40 kW supply point.
- **Cause:** a shard was exported again only if it had gained a child of a market on another shard, and not if it had gained the parent of one.
- **Fix:** either end of a link between shards causes that export. A backup that already lacks a parent restores like [any lost market](bug-lost-markets.md).
- **Test:** `BackupTreeTest`.
