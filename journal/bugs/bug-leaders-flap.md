# Leaders changed with no fault, and `wait-ready` waited for their return

- **Found by** runs of the main job on 48 and 243 machines.
- **Symptom.** 12 to 19 leader changes a minute at the peak. `cluster wait-ready` took four minutes after the load had ended.
- **Cause.** The transfer rules took preemption for slowness, and the balancer returned each shard to the same machine after 10 s. `wait-ready` required every preferred leader.
- **Fix.** [A shard moves only for a measured local cause or a lag](../leader-changes.md), and returns only after that cause has ended. `wait-ready` does not wait for a node in its backoff.
- **Tests.** `SlowLeaderDetectorTest`, `LeadershipBackoffTest` and `LeaderReturnTest`. The first two were rewritten with the rules, so they cannot run on the old ones; `tools/measure_leader_changes.py` compares both.
- **Cost.** A slower processor keeps its shard until it trails a follower by 400 ms.
