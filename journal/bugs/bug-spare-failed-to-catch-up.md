# Membership changes failed with "failed to catch up"

- **Found by** a run on 48 machines, in which 83 of 93 changes failed and were repeated.
- **Cause.** A leader added the spare as soon as that node listed a replica. The replica first copies and loads a peer's snapshot, and answers no append meanwhile.
  The library abandons a change whose new member is silent for an election timeout.
- **Fix.** A replica's report says whether it is still starting, and the leader waits for the end of that.
- **Test.** `ReplacementTest.spareJoinsOnlyOnceItAnswersAppends`.
