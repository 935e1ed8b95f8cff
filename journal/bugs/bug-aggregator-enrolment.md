# An aggregator's enrolment exceeded its rights

- **Found by** an independent test of the clients.
- **Symptoms.**
  - After an operator had derated, removed and restored a device, its owner removed it and enrolled it at the old rating. A higher minimum power could be undone at once.
  - Enrolling another's device or home id on another feeder returned the feeder that has it.
  - An aggregator could add devices to another's home, and so share its fairness history and use up its device limit.
- **Causes.** One flag stood for a derating and for an operator's removal, and each restore cleared it. The checks for duplicates ignored the owner.
- **Fix.** A derating has its own flag, which nothing clears. `OwnerRights` refuses a foreign device or home in the state machine, and other shards report which of the searched ids are foreign. Each gets 403 without a feeder.
- **Tests.** `OwnershipApiTest.operatorsDeratingOutlastsItsOwnRemovalAndRestore`, `operatorsHigherMinimumPowerOutlastsTheOwnersRemoval` and `aggregatorNeitherEntersNorLocatesAnothersHome` failed before.
- **Cost.** An operator must enrol a new device in a home of several owners. A stored flag is read as a derating, which is the restrictive reading.
  If an owner removed its device, a lower rating with which an operator restores it is not known as a derating; `device change` is.
