# The dashboard's address held the operator's token

- **Found by** a review of the manual's caveats.
- **Symptom.** `dashboard` and `demo` printed an address with a token that has all rights and no expiry. A browser's history kept it.
- **Fix.** The address holds a random code, which the page exchanges once for the token. The node keeps the code in memory for an hour.
- **Not chosen.** A short-lived token needs the control shard, and the dashboard is needed most when that is down.
- **Test.** `ClusterCommandTest` asserted the token in the address, and now asserts its absence and the single use. `DashboardTest.onlyDemoHasTriggers` signs in with a code in a browser.
