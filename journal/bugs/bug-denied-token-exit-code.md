# A denied token exited with 1, and three bad inputs ended in a stack trace

- **Found by** an independent test of the clients and tools.
- **Symptoms.** The `cluster` commands, `fleet` and `dashboard` exited with 1 for a denied token, which a script takes for an unavailable cluster.
  A token with a line break, an `httpUrl` without a scheme and a time beyond the range of milliseconds ended in a stack trace, and the first printed the token.
- **Cause.** Three classes mapped a client's failure to an exit code, and only one looked at its kind. The three inputs reached the JDK unchecked.
- **Fix.** `Main` maps every client failure, and converts every option that is a time. The token and the address are checked where they are read.
- **The same mistake in `bench`.** A node that could not start ended in a stack trace, which named a log that had just been deleted. `Main` now maps a cluster's failure too, and `bench` then keeps the data.
- **Tests.** Eight cases of `CallerEnvironmentTest` failed without the fix.
