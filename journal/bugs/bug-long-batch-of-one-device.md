# A long batch of one device never completed

- **Found by** an independent test of the clients.
- **Symptom.** Of 4,096 commands for one device without `feederId`, under 1,000 were decided within the timeout, also when the batch was repeated.
- **Cause.** `DeviceSequencer` sent one command of a device in each round. Only a command that still needs its sequence has to wait for its predecessor.
- **Fix.** Consecutive numbered commands share one lookup of the feeder, and leave together.
- **Test.** `CommandAccessTest.fullBatchOfOneDeviceIsDecidedWithoutFeederIds` had 881 decisions before.
