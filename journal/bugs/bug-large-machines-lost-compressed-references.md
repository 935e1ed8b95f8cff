# A node on a large machine used 64-bit references

**Found by** a profile of the main benchmark, whose collector frames named `oopDesc*` and not `narrowOop`.

**Cause.** `MaxRAMPercentage=70` gives a heap limit above 32 GiB on a machine with more than 45 GiB. The JVM then turns compressed references off, without a warning.
Every object grew, while `MemoryModel` still counted compressed sizes. The earlier benchmarks on machines of 64 and 128 GiB ran in this mode.

**Fix.** `-XX:+UseCompressedOops`, with which the JVM limits the heap to 30 GiB instead. An explicit `-Xmx` above that still works. A bundle of an earlier release keeps its `jvm.options`.

**Test.** `JvmOptionsTest`. [The gain](../peak-throughput.md) was about 5% of a command's time in the markets, in one run on a shared machine.
