# Reading and writing full-scale files

## Problem

A simulated full-scale day has 5 minutes to read 20.4 million order rows and write about 200 million fill rows. A run
and its replay must write the same bytes, although their events arrive in different orders.

All figures are from a shared 32-core AMD EPYC machine with JDK 17, at a load average of 20 to 110. Wall times are noisy.

## Orders

`orders.csv` is read twice. The first pass finds a malformed row before anything is sent, and whether the file needs
sorting. FastCSV splits the fields, which takes about a third of the profile.

| Rows | Version | CPU of the calling thread per pass | Wall time per pass |
|---|---|---|---|
| 20.4 million | One thread | 21 to 26 s | 25 to 58 s |
| 20.4 million | The common pool converts fields, 4 batches of 512 rows ahead | 12 to 14 s | 26 to 64 s |
| 5 million | One thread | 4.5 to 7.4 s | 4.7 to 7.6 s |
| 5 million | 16 batches ahead, and the caller converts any that has not started (chosen) | 2.8 to 3.6 s | 3.6 to 8.9 s |

Each range covers six passes, run alternately. The second version was slower than the first, because the caller waited
for pool threads. The chosen one halves the serial work, but its gain in wall time needs an idle machine to confirm.
Splitting the file at byte offsets was not tried, because a quoted field may contain a line break.

## Fills

Each thread sorts 16 MiB runs of binary events, and one thread merges and formats them. A change takes 23 bytes in a
run and about 125 as text, so the runs add little to the disk space needed.

For 20 million rows (2.4 GB) from four threads, in three runs with a 512 MB heap, adding took 1.4 to 2.2 s and merging
6.5 to 7.1 s. That extrapolates to a serial 70 s at full scale. The merging thread now passes 64 KiB of records at a time
to a pool, which formats them and writes them in order. The estimate of 200 million rows proved about seven times too high, so
that [gained little](virtual-time.md#keeping-the-cores-busy).
