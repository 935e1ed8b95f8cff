# Reading and writing full-scale files

## Problem

A simulated full-scale day has 5 minutes to read 20.4 million order rows and write about 200 million fill rows. A run
and its replay must write the same bytes, although their events arrive in different orders.

All figures are from a shared 32-core AMD EPYC machine with JDK 17, at a load average of 20 to 85. Wall times are noisy.

## Orders

`orders.csv` is read twice. The first pass finds a malformed row before anything is sent, and whether the file needs
sorting. FastCSV splits the fields, which takes about a third of the profile.

| Version | CPU of the calling thread per pass | Wall time per pass |
|---|---|---|
| One thread | 21 to 26 s | 25 to 58 s |
| Fields converted in batches of 512 on the common pool (chosen) | 13 to 14 s | 26 to 64 s |

The calling thread is the serial part, so the second version should finish sooner on idle cores. The overloaded machine
did not show that, and it remains to be measured. Splitting the file at byte offsets would parallelize the rest, but a
quoted field may contain a line break; it was not tried. Both passes and the setup fit a 1 GB heap.

## Fills

Each thread sorts 16 MiB runs of binary events, and one thread merges and formats them. A change takes 23 bytes in a
run and about 125 as text, so the runs add little to the disk space needed.

For 20 million rows (2.4 GB) from four threads, in three runs with a 512 MB heap, adding took 1.4 to 2.2 s and merging
6.5 to 7.1 s. That extrapolates to a serial 70 s at full scale. Formatting time ranges in parallel is the next step.
