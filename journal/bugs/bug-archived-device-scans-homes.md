# Commands for archived devices stalled a shard with a large feeder

- **Found by** an independent test of [the device archive](bug-removed-devices-leak.md), on three processes.
- **Symptom.** On a feeder of 40,000 devices, a batch of 2,000 commands for removed devices took 4.6 to 6.1 s, against 0.14 s for enrolled ones, and their restoration 6.2 s. Other reads of the shard waited for 2 to 6 s.
- **Cause.** Each device that got a row again searched all of the feeder's homes for its own.
- **Fix.** It uses the map of homes that an enrolment builds. The map is no state, and lasts until the enrolment ends or the feeder next archives a device.
- **Test.** `DeviceArchiveTest.restorationTakesNoCpuTimeForEachPairOfDeviceAndHome` compares two sizes of feeder. The ratio was 54 without the fix, and is 1.3.
- **Rerun.** The batches take 0.11 to 0.15 s, and the restoration 0.27 s. Each figure is one run on a shared machine.
