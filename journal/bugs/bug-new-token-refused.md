# A node that had missed a new token called it invalid

- **Found by** an independent test of the clients.
- **Symptom.** A node that was paused during `token create` answered 401 when it resumed. Java subscriptions ended for good, since their search for a leader asks every replica.
- **Cause.** A node could not tell a token that it lacked from one that does not exist.
- **Fix.** A secret ends with a hash of the cluster's id and the control version that created it. A node with an earlier version answers 503. It needs no request,
  so unknown tokens cannot load the control shard. The hash keeps the 401 for a token of another cluster.
- **Test.** `NodeAccessTest.nodeThatMissedTheCreationOfATokenDoesNotCallItInvalid` failed before.
- **Cost.** New secrets are about 12 characters longer. 
- **A regression,** found by an independent test of this fix: a creation by 0.3.0 that was repeated after the upgrade returned a secret with a suffix that the token lacks. A repeat now returns the form whose hash is stored. No test in the project covers that.
