# Where a restart's time goes

## Problem

A one-core virtual machine with a million devices needed 29 s from its start to `/readyz`.

## Profile

Three pinned local nodes with TLS and a dedicated machine's JVM options, a million devices and 10,000 commands/s. One node was down for 40 to 50 s.

| Phase | Time, s |
|---|---|
| Touching the 2 GiB heap | 2.5 to 8.7 |
| Loading classes and starting the servers | 3.3 to 4.7 |
| Copying three snapshots of 130 MB with their history, and loading them | 4.9 to 6.8 |

The first phase varies most. The likely cause is that the hypervisor takes freed memory back, and has to map it again. In the other two, the profile is flat:
compilers 23%, class loading 15%, the copy with its TLS about 20%, and decoding the snapshots 11%.

## Options

| Option | Gain alone | Verdict |
|---|---|---|
| Reading the node's key without Bouncy Castle, which Netty loaded from signed jars | 777 classes, and 0.7 s of the profile. End to end it is within the noise: 17.5, 18.3 and 18.2 s before, 18.4, 12.8 and 13.4 s after, and the difference is the heap's | Kept |
| A class data archive | 1.5 s of an empty node's 4.3 | Rejected. It takes 12 s of a core to create, and JDK 17 does not renew it after an upgrade |
| Not touching the heap, alternated with touching it | Ready in 13.0, 10.9 and 13.2 s, against 19.7, 18.7 and 15.9 s | Rejected. The page faults fall into collections. The last one in the next 35 s took 259, 234 and 241 ms, against 36, 49 and 31 ms. Clients wait for those, whereas during a start the other two replicas serve them |

The largest part therefore remains.
