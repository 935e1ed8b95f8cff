# A cut-off client stayed on a paused follower

- **Found by** a second reader of the forwarding of calls.
- **Shows:** a client reaches its shard's leader only through a follower, and that follower pauses. The client got no quote for a minute, although the other follower could have forwarded its calls.
- **Cause:** `ShardLeader` kept its forwarder until a call failed. The claims that came through the other follower even confirmed the route.
- **Fix:** four consecutive claims through the other follower replace the forwarder.
- **Test:** `CutOffClientTest.clientLeavesASilentForwarderForTheOtherFollower`, which fails without the fix.
