# An aggregator can tell another's device id from an unknown one

- **Found by** a review of the project's own records. **It is open.**
- **Shows:** a token with an `aggregatorId` gets 403 for another owner's device, and 404 for an id that no device has. It learns no feeder, owner or attribute.
- **Against the promises:** a lookup must call an id forbidden whether or not it exists. That holds wherever the id decides, which is outside a token's prefixes. An `aggregatorId` can own any id, so no id is forbidden as such.

| Option | Obstacle |
|---|---|
| Each shard calls every id forbidden that it cannot show | Released clients ask all shards, and fail at the first such answer, although another shard has the device |
| Shards call a foreign device unknown, and the client reports 403 for both | A former owner must get 403 from released clients too, and an aggregator could no longer tell a mistyped or unenrolled id of its own |
| Either | Ids are unique in the cluster, so an enrolment must still refuse a taken id and accept a free one. Any token with a quota can ask that way, also in a dry run |

- **Test:** `OwnershipApiTest.foreignDeviceLooksLikeAnUnknownOne` is an expected failure. None of the options was built.
