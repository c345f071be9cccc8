# Figures of earlier versions

These runs are of cluster versions 1 to 6, and of earlier builds of 7. [The page on performance](../docs/performance.md) has today's.

## Commit 839e4a58 against cluster version 6

Commit `839e4a58` ran in turn with `a3d1acb5`, three times each, under [these conditions](../docs/performance.md#conditions). Both were plain release builds, under the newer commit's generator and scripts.
Every record was read back and checked, and no run had an error. In `peak-beside-quiet`, that covers only `peak`: the report of the quiet load was not kept.

A cell has the rounds in order. The ratio is of the medians, and is bold where the new build is worse. Two scenarios ran only on the new build.
The host's cores are the kernel's count of stolen time, averaged over a scenario with its set-up. The host disturbed the new build's first round most, and the old build's second.

| scenario | figure | `a3d1acb5` | `839e4a58` | ratio |
|---|---|---|---|---|
| `production` | ack p50, ms | 10.1, 11.7, 10.0 | 12.6, 11.0, 10.4 | **1.09** |
| | ack p99, ms | 19.2, 25.4, 18.0 | 24.8, 20.3, 17.6 | **1.06** |
| | end-to-end p99, ms | 29.9, 47.7, 25.5 | 36.6, 28.9, 24.9 | 0.97 |
| | cores | 17.70, 16.31, 17.71 | 15.98, 16.28, 16.74 | 0.92 |
| | mean commit, ms | 3.62, 4.40, 3.68 | 4.63, 4.08, 3.85 | **1.11** |
| | all bytes between zones, for each byte | 1.81, 1.80, 1.81 | 1.80, 1.82, 1.81 | 1.00 |
| | peers' bytes between zones | 0.84, 0.84, 0.84 | 0.84, 0.85, 0.84 | 1.00 |
| | bytes to disks | 1.37, 1.35, 1.37 | 1.33, 1.35, 1.34 | 0.98 |
| | consumers' bytes, of three groups | 4.12, 4.03, 4.13 | 4.05, 4.11, 4.15 | 1.00 |
| | generator's lag p99, ms | 5.3, 7.7, 4.6 | 6.5, 4.7, 3.6 | |
| | cores that the host took | 0.00, 1.27, 0.00 | 0.89, 0.15, 0.01 | |
| `production-in-zones` | ack p50, ms | | 23.3, 14.2, 13.3 | |
| | ack p99, ms | | 57.5, 26.5, 23.2 | |
| | end-to-end p99, ms | | 1,322, 40.1, 32.3 | |
| | cores | | 16.33, 17.59, 18.44 | |
| | all bytes between zones, for each byte | | 0.86, 0.89, 0.89 | |
| | generator's lag p99, ms | | 11.9, 6.2, 4.9 | |
| | cores that the host took | | 4.08, 0.37, 0.01 | |
| `one-shard` | ack p50, ms | 7.9, 8.7, 8.0 | 8.6, 8.3, 8.4 | **1.05** |
| | ack p99, ms | 11.8, 13.4, 11.9 | 12.6, 12.1, 12.2 | **1.03** |
| | end-to-end p99, ms | 19.8, 20.8, 19.9 | 20.4, 20.0, 20.2 | **1.02** |
| | cores | 5.84, 7.15, 6.12 | 7.26, 6.70, 6.75 | **1.10** |
| | mean commit, ms | 3.30, 3.78, 3.35 | 3.12, 2.99, 3.02 | 0.90 |
| | generator's lag p99, ms | 0.5, 0.5, 0.5 | 0.7, 0.5, 0.5 | |
| | cores that the host took | 0.00, 0.02, 0.00 | 0.22, 0.00, 0.00 | |
| `light` | ack p50, ms | 6.7, 6.9, 6.8 | 6.8, 6.6, 6.6 | 0.97 |
| | ack p99, ms | 9.6, 9.8, 9.7 | 9.6, 9.4, 9.4 | 0.97 |
| | end-to-end p99, ms | 12.0, 12.4, 12.1 | 12.2, 11.9, 11.9 | 0.98 |
| | cores | 2.11, 2.37, 2.19 | 2.46, 2.19, 2.21 | **1.01** |
| | mean commit, ms | 2.51, 2.61, 2.55 | 2.64, 2.54, 2.55 | 1.00 |
| | generator's lag p99, ms | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.4 | |
| | cores that the host took | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 | |
| `wide` | ack p50, ms | 8.7, 9.3, 8.8 | 8.3, 7.8, 7.8 | 0.89 |
| | ack p99, ms | 12.8, 14.5, 12.9 | 13.4, 12.0, 11.9 | 0.93 |
| | end-to-end p99, ms | 26.2, 28.9, 21.8 | 23.3, 20.0, 19.9 | 0.76 |
| | cores | 17.26, 15.82, 16.47 | 9.65, 8.32, 8.19 | 0.51 |
| | generator's lag p99, ms | 0.8, 1.2, 0.6 | 0.9, 0.5, 0.5 | |
| | cores that the host took | 0.00, 0.50, 0.01 | 1.11, 0.00, 0.00 | |
| `peak` | ack p50, ms | 5.7, 7.5, 6.0 | 9.7, 6.3, 6.3 | **1.05** |
| | ack p99, ms | 9.5, 13.7, 10.1 | 19.1, 10.1, 10.3 | **1.02** |
| | end-to-end p99, ms | 15.9, 18.9, 16.2 | 26.4, 16.6, 16.8 | **1.04** |
| | cores | 13.80, 14.35, 14.64 | 13.89, 12.63, 13.59 | 0.95 |
| | generator's lag p99, ms | 0.5, 1.8, 0.7 | 2.9, 0.5, 0.5 | |
| | cores that the host took | 0.00, 1.71, 0.12 | 3.88, 0.01, 0.00 | |
| `peak-on-disk` | ack p50, ms | 9.4, 10.5, 10.2 | 16.9, 7.7, 9.1 | 0.89 |
| | ack p99, ms | 40.7, 35.5, 50.2 | 39.0, 13.7, 17.3 | 0.43 |
| | end-to-end p99, ms | 36.3, 34.7, 44.1 | 55.1, 19.8, 24.8 | 0.68 |
| | cores | 15.23, 15.59, 15.80 | 13.02, 14.82, 15.41 | 0.95 |
| | generator's lag p99, ms | 1.0, 1.9, 1.9 | 3.4, 0.6, 1.0 | |
| | cores that the host took | 0.16, 0.04, 0.01 | 4.20, 0.00, 0.18 | |
| `peak-beside-quiet` | ack p50, ms | | 11.9, 6.7, 7.6 | |
| | ack p99, ms | | 27.2, 12.6, 15.2 | |
| | end-to-end p99, ms | | 38.6, 18.7, 21.3 | |
| | cores | | 15.81, 16.10, 17.06 | |
| | generator's lag p99, ms | | 3.2, 0.8, 1.1 | |
| | cores that the host took | | 1.95, 0.00, 0.05 | |
| `peak-gigabyte` | ack p50, ms | 43.0, 27.7, 28.7 | 52.8, 17.2, 20.5 | 0.71 |
| | ack p99, ms | 1,647, 64.6, 81.4 | 3,473, 39.4, 41.8 | 0.51 |
| | end-to-end p99, ms | 4,710, 1,240, 2,607 | 4,448, 73.1, 293 | 0.11 |
| | cores | 18.06, 16.99, 18.27 | 18.01, 19.17, 19.01 | **1.05** |
| | MB/s acknowledged, of 999 | 943, 1,001, 1,002 | 960, 1,001, 1,001 | 1.00 |
| | generator's lag p99, ms | 20.8, 2.7, 4.8 | 21.5, 3.5, 3.7 | |
| | cores that the host took | 0.33, 0.22, 0.00 | 1.32, 0.00, 0.04 | |
| `half-replay` | ack p50, ms | 15.3, 10.4, 9.0 | 12.5, 7.5, 8.8 | 0.85 |
| | ack p99, ms | 94.9, 48.8, 35.4 | 31.1, 18.0, 20.0 | 0.41 |
| | end-to-end p99, ms | 282, 160, 132 | 47.1, 29.1, 30.8 | 0.19 |
| | cores | 19.45, 18.37, 18.74 | 14.86, 17.21, 17.94 | 0.92 |
| | MB/s replayed | 1,667, 1,722, 1,742 | 1,456, 1,616, 1,546 | **0.90** |
| | the slowest group's pace | 0.49, 0.75, 0.68 | 0.48, 0.62, 0.55 | **0.81** |
| | the median second's ack p99 before the replay, ms | 8.2, 8.4, 8.2 | 13.2, 8.7, 9.5 | **1.16** |
| | the same during it | 44.8, 19.9, 15.8 | 30.6, 13.2, 16.7 | 0.84 |
| | generator's lag p99, ms | 12.6, 10.9, 8.2 | 4.6, 1.8, 2.7 | |
| | cores that the host took | 0.07, 0.02, 0.00 | 4.08, 0.00, 0.22 | |

- The new build is better in every round in `wide`'s cores and in `half-replay`'s latency. On a real disk and at 1 GB/s, its ack p99 is clearly better only in the last two rounds.
- The ack p99s of `production`, `one-shard` and `peak` lie within the old build's range, at the median.
- Replays are slower than on version 6 in every round, in all and for the slowest group.
- In the first round of `peak-gigabyte`, sealing fell behind on both builds, as it did at `a777ca0a`. We have not found why.

These are the longest waits for an acknowledgement, in seconds, in one run of `scripts/stock-failures roll zone-kill` on the new build. Every record was read at its offset, and none failed or was stored twice.

| | Java | librdkafka | franz-go |
|---|---|---|---|
| a rolling restart | 0.07 | 0.13 | 0.24 |
| a zone is killed | 0.09 | 0.13 | 0.24 |
| that zone returns | 0.01 | 0.13 | 0.02 |

### These runs against their targets

Most targets for speed were missed. A bare ratio is of medians, to the last release, `a3d1acb5`, which ran in turn.

| figure | target | result | |
|---|---|---|---|
| `production`: ack p99 | 1.15 times `light`'s | 2.2 times | missed |
| `production`: MB/s for each core | 2 | 1.09 | missed |
| `production`: bytes between zones | 0.55 | 1.00 | missed |
| `production-in-zones`: the same | 0.55 | 0.49 | met |
| `one-shard`: ack p99 | 0.7 | 1.03 | missed |
| `light`: mean commit | 0.8 | 1.00 | missed |
| `peak`: MB/s for each core; ack p99 | 2; 1 | 1.06; 1.02 | missed |
| `peak-on-disk`: ack p99 | 0.3 in every round | 0.96, 0.39, 0.34 | missed |
| `peak-beside-quiet`: ack p99; cores | 1.25; 1.1 times `peak`'s | 1.48; 1.18 times | missed |
| `peak-gigabyte`: ack p99 | 0.25 | 0.51 | missed |
| `peak-gigabyte`: end-to-end p99 | 50 ms over the ack's | 251 ms | missed |
| `half-replay`: ack p99 of the median second | 1.25 times that without replay | 1.8 times | missed |
| `half-replay`: the slowest group's pace | 95% | 55% | missed |
| longest wait for an ack: a rolling restart | 0.5 s | 0.24 s | met |
| the same: a zone is killed; it returns | 1 s; 0.5 s | 0.24 s; 0.13 s | met |

The last two rows are the worst of Java, librdkafka and franz-go, in one run of `scripts/stock-failures roll zone-kill`.

The other targets were not measured again, and keep [their earlier results](#the-targets).

## Beside the first version and Kafka

Commit `2ef0b3cf` ran in turn with the first version and with Kafka 4.4, three times each, on a machine of the same kind and under one generator. Its broker differs from `839e4a58`'s only in how shards are revived after a disaster.
Files were in memory, every record was checked, and no run had an error. The host took at most 0.11 cores.

| load | broker | ack p50, ms | ack p99, ms | end-to-end p99, ms | cores | generator's lag p99, ms |
|---|---|---|---|---|---|---|
| `peak` | `623b8b2` | 11.5, 9.5, 9.0 | 58.0, 21.4, 19.8 | 74.3, 31.2, 28.9 | 16.38, 17.13, 17.32 | 3.7, 3.5, 3.2 |
| | `2ef0b3cf` | 7.0, 6.8, 6.3 | 11.8, 11.4, 10.4 | 17.9, 17.7, 17.0 | 14.98, 14.94, 14.23 | 0.8, 0.8, 0.6 |
| `half-peak`, on three brokers | Kafka, no fsync | 505, 423, 401 | 699, 691, 505 | 688, 671, 496 | 24.89, 25.15, 25.16 | 2.7, 2.3, 2.1 |
| | `2ef0b3cf` | 6.0, 5.8, 5.7 | 9.3, 9.2, 8.9 | 16.0, 15.9, 15.8 | 7.81, 7.55, 7.25 | 0.4, 0.4, 0.4 |

Kafka's fetchers use whatever processors are free, and it crowded this machine, so these runs do not show its best. It had a fresh cluster and a minute's warm-up in each round:

```sh
TMPDIR=/dev/shm scripts/bench --kafka no-fsync --brokers 3 peak --scale 0.5 --warmup 60s --duration 12s --drain 15s
```

## Commit 86a7691b against cluster version 6

Commit `86a7691b` ran in turn with `a3d1acb5`, three times each, on a machine of 32 EPYC cores. Both were plain release builds, under the newer commit's generator and scripts.
Runs measured 10 to 25 s over loopback, with files in memory. [Conditions](#conditions-of-these-runs) describes the model of a cloud that all but `peak` and `half-replay` run in.
Every record was read back and checked, and no run had an error. The host took away under half a core, except in the new build's third round of `half-replay`, where it took 8.

A cell has the rounds in order. The ratio is of the medians, and is bold where the new build is worse. `production-in-zones` ran only on the new build, and its ratios are to the old build's `production`.

| scenario | figure | `a3d1acb5` | `86a7691b` | ratio |
|---|---|---|---|---|
| `production` | ack p50, ms | 12.1, 11.0, 11.0 | 12.8, 11.8, 11.4 | **1.07** |
| | ack p99, ms | 27.5, 22.4, 22.1 | 26.8, 22.6, 20.8 | **1.01** |
| | end-to-end p99, ms | 37.7, 31.3, 30.1 | 35.1, 30.9, 29.6 | 0.99 |
| | cores | 18.08, 18.08, 18.25 | 17.46, 17.29, 16.63 | 0.96 |
| | mean commit, ms | 3.94, 3.82, 3.77 | 4.48, 4.26, 4.25 | **1.12** |
| | peers' bytes between zones, for each byte | 0.82, 0.82, 0.82 | 0.83, 0.82, 0.83 | **1.01** |
| | generator's lag p99, ms | 9.2, 6.9, 6.7 | 7.8, 5.7, 4.9 | 0.83 |
| `production-in-zones` | ack p50, ms | | 16.2, 14.2, 13.9 | **1.29** |
| | ack p99, ms | | 34.3, 26.0, 24.9 | **1.16** |
| | end-to-end p99, ms | | 56.3, 37.3, 34.0 | **1.19** |
| | cores | | 19.28, 18.40, 18.15 | **1.02** |
| | all bytes between zones, for each byte | about 1.75 | 0.87, 0.87, 0.88 | about 0.5 |
| | generator's lag p99, ms | | 10.0, 6.0, 5.4 | 0.87 |
| `one-shard` | ack p50, ms | 9.5, 8.2, 8.7 | 8.9, 9.2, 8.9 | **1.02** |
| | ack p99, ms | 15.3, 12.6, 13.5 | 13.4, 13.8, 13.5 | 1.00 |
| | cores | 7.08, 6.62, 7.05 | 6.71, 7.02, 6.67 | 0.95 |
| | mean commit, ms | 4.10, 3.44, 3.72 | 3.03, 3.08, 2.96 | 0.81 |
| `light` | ack p99, ms | 9.6, 9.6, 9.7 | 9.5, 9.5, 9.5 | 0.99 |
| | cores | 2.16, 2.16, 2.24 | 2.25, 2.26, 2.17 | **1.04** |
| | mean commit, ms | 2.53, 2.54, 2.57 | 2.57, 2.57, 2.55 | **1.01** |
| `peak` | ack p50, ms | 6.3, 6.2, 7.0 | 7.7, 7.8, 7.2 | **1.22** |
| | ack p99, ms | 11.0, 10.9, 12.3 | 15.0, 14.0, 13.0 | **1.27** |
| | end-to-end p99, ms | 16.7, 16.8, 17.7 | 21.5, 20.5, 19.0 | **1.22** |
| | cores | 15.11, 14.51, 15.56 | 14.84, 15.53, 14.30 | 0.98 |
| | cores that the host took | 0.03, 0.10, 0.08 | 0.44, 0.18, 0.09 | |
| `wide` | ack p99, ms | 13.8, 14.5, 14.0 | 13.9, 13.8, 13.8 | 0.99 |
| | end-to-end p99, ms | 27.9, 31.2, 29.8 | 24.8, 21.3, 21.2 | 0.71 |
| | cores | 17.70, 18.35, 18.44 | 10.03, 9.29, 9.42 | 0.51 |
| `half-replay` | ack p99, ms | 106.0, 59.7, 42.2 | 17.5, 16.7, 141.1 | 0.29 |
| | end-to-end p99, ms | 341, 682, 184 | 26, 25, 203 | 0.07 |
| | MB/s replayed | 1,660, 1,660, 1,717 | 1,513, 1,527, 854 | **0.91** |
| | the slowest group's pace | 0.53, 0.56, 0.64 | 0.55, 0.56, 0.10 | **0.98** |
| | cores | 19.55, 19.34, 18.90 | 17.48, 17.14, 12.06 | 0.89 |
| | generator's lag p99, ms | 14.2, 15.9, 9.2 | 1.6, 1.5, 24.2 | 0.11 |

**`peak` is slower than on version 6 in every round.** It is also slower than at `a777ca0a`, which [had 11.2 ms on 12.5 cores](figures-of-earlier-versions.md#an-early-build-of-cluster-version-7). The host may explain a part of that, and we have not found the cause.
The count of producers' bytes failed in `production`, so the 1.75 adds [an earlier count](producing-in-ones-own-zone.md#what-it-came-to) of them to the peers' 0.82.

Three scenarios were last run at `a777ca0a`, in the same way, on a quiet host. That commit overlapped the log's writes, which Weir [no longer does](writes-in-flight.md#timed-by-itself-and-removed).

| scenario | figure | `a3d1acb5` | `a777ca0a` | ratio |
|---|---|---|---|---|
| `peak-on-disk` | ack p50, ms | 8.3, 9.4, 8.6 | 8.7, 10.2, 9.6 | **1.12** |
| | ack p99, ms | 46.4, 40.4, 40.2 | 17.1, 20.0, 17.9 | 0.44 |
| | cores | 15.07, 15.09, 15.10 | 15.60, 15.23, 15.34 | **1.02** |
| `peak-beside-quiet` | ack p99, ms | 31.2, 167.6, 202.8 | 18.6, 15.6, 14.9 | 0.09 |
| | cores | 19.38, 20.70, 20.01 | 18.50, 17.08, 17.06 | 0.85 |
| | generator's lag p99, ms | 2.5, 4.9, 4.1 | 1.7, 1.2, 1.1 | 0.29 |
| `peak-gigabyte` | MB/s acknowledged, of 999 | 891, 1,002, 1,002 | 984, 1,001, 1,001 | 1.00 |
| | ack p99, ms | 3,809, 87.3, 93.0 | 1,333, 58.2, 53.8 | 0.63 |
| | end-to-end p99, ms | 4,256, 3,791, 3,602 | 5,526, 1,823, 2,169 | 0.57 |
| | cores | 18.92, 18.58, 18.59 | 19.80, 19.21, 19.39 | **1.04** |
| | generator's lag p99, ms | 13.4, 4.9, 4.6 | 9.7, 5.6, 6.5 | **1.33** |

In both tables, where no lag is given, the generator sent at most 1.5 ms late at p99. Its lag counts as latency, so the runs with a long lag partly measure a crowded machine.
In the first round of `peak-gigabyte`, sealing fell behind on both builds, and we did not find why. In the new build's first round of `peak-beside-quiet`, the p99 was 146 to 209 ms throughout the warm-up.

```sh
TMPDIR=/dev/shm scripts/figures --weir BINARY production production-in-zones one-shard light peak wide half-replay
TMPDIR=/dev/shm scripts/figures --weir BINARY peak-beside-quiet peak-gigabyte
TMPDIR=/var/tmp scripts/figures --weir BINARY peak-on-disk
```

### The targets

These runs met one of their targets, and only for producers that name their zone. A bare ratio is to `a3d1acb5`.

| figure | target | result | |
|---|---|---|---|
| `production`: ack p99 | 1.15 times `light`'s | 2.4 times | missed |
| MB/s a broker core | 2 | 1.05 | missed |
| bytes between zones | 0.55 | about 1 | missed |
| the same, if producers name their zone | 0.55 | about 0.5, of an estimate | met |
| `one-shard`: ack p99 | 0.7 | 1.00 | missed |
| `light`: mean commit | 0.8 | 1.01 | missed |
| `peak`: MB/s a broker core | 2, with no worse a p99 | 1.02, with a p99 of 1.27 | missed |
| `half-replay`: ack p99 | 1.25 times that without replay | 1.6 to 1.8 times, in the median second | missed |
| the slowest group's pace | 0.95 | 0.55 | missed |
| cores for each GB/s of replay | a third | not measured apart; all cores fell by 11%, and the replay by 9% | missed |
| `peak-on-disk`, at `a777ca0a`: ack p99 | 0.3 in every round | 0.37, 0.50, 0.45 | missed |
| `peak-beside-quiet`, at `a777ca0a`: ack p99; cores | 1.25 and 1.1 times `peak`'s | 1.39 and 1.37 times | missed |
| `peak-gigabyte`, at `a777ca0a`: ack p99 | 0.25 | 0.63 | missed |
| end-to-end p99 | within 50 ms of the ack's | 1.8 to 4.2 s more | missed |

The other targets were not part of these runs. Their results are of other commits, in the journal's entries on [sealing](sealing-a-whole-company.md), [replay](replay-at-a-companys-size.md) and [a shard's thread](a-shard-that-only-orders.md).
The bucket has a p99 of 2 s, except in the first row and where a row says otherwise.

| figure | target | result | |
|---|---|---|---|
| `one-shard`: the highest rate at a p99 of 15 ms | 2.5 | not searched for; twice the rate gave 29 ms in one run | missed |
| the share of 1 GB/s that is sealed, on 2,500 topics | 150% | 147 to 150%, and 151 to 156% at a steady 2 s | about met, for a shard and the catalog apart |
| `peak` for a minute with logs of 4 GB: ack p99 | 1.1 times a healthy bucket's | 1.06 times; [version 6 took up to 3.6 s](bugs/what-the-looks-cost-over-a-slow-bucket.md) | met in one pair of runs |
| a bucket that takes half of the load: longest gap | 3 s | [2.0, 6.0 and 9.9 s](taking-turns-behind-a-narrow-bucket.md), if the bucket serves all PUTs evenly | missed |
| no sealing after a new leader of a catalog with 90 days | 2 s | 0.8 s, in one run with about half of that index | not shown |
| replay of 2,500 topics, for each leader | 700 MB/s | 460 and 487 on a busy machine, and 892 in simulated time | missed |
| one quiet partition, at a steady 2 s | 5 MB/s | 3.8 over its first 30 s in one run, and 5.2 in simulated time | met only in simulated time |
| erasing one of 2,500 topics: bytes copied for each | 2 | 0 in [regrouped history](rewriting-history-by-topic.md#what-it-came-to), built in memory | met |
| deleting one topic: index that is read | twice its own | 1.0 to 1.3 times there | met |
| replay of 2,500 topics, regrouped | 700 MB/s | 1,115, 1,175 and 1,044, on 200 topics with such extents | met |
| one quiet partition at a steady 2 s, regrouped | 5 MB/s | 7.05 over its first 30 s, in one run | met |

## An early build of cluster version 7

Commit `a777ca0a` ran in turn with `a3d1acb5`, three times each, on a quiet machine of 32 EPYC cores, with files in memory. Every record was checked, and the host kept the processors waiting for under 2% of the time that they ran.
A cell has the rounds in order. The ratio is of the medians, and is bold where the new build is worse.

| scenario | figure | `a3d1acb5` | `a777ca0a` | ratio |
|---|---|---|---|---|
| `production` | ack p99, ms | 29.4, 28.1, 24.9 | 25.0, 28.4, 21.5 | 0.89 |
| | end-to-end p99, ms | 45.7, 48.3, 46.1 | 42.3, 40.1, 32.4 | 0.87 |
| | cores | 17.32, 17.13, 17.53 | 16.73, 16.96, 16.23 | 0.97 |
| | mean commit, ms | 4.92, 4.53, 4.32 | 4.73, 4.79, 4.77 | **1.05** |
| | generator's lag p99, ms | 9.9, 9.3, 7.8 | 7.2, 8.8, 5.0 | 0.77 |
| `one-shard` | ack p50, ms | 8.6, 9.4, 8.7 | 9.2, 9.2, 9.1 | **1.06** |
| | ack p99, ms | 13.7, 14.6, 13.7 | 13.6, 13.7, 13.5 | 0.99 |
| | cores | 6.83, 6.99, 6.92 | 6.48, 6.52, 6.32 | 0.94 |
| | mean commit, ms | 4.59, 4.17, 3.90 | 3.16, 3.23, 3.19 | 0.76 |
| `light` | ack p99, ms | 10.0, 10.0, 9.9 | 9.6, 9.6, 9.5 | 0.96 |
| | cores | 2.27, 2.26, 2.21 | 2.99, 2.83, 2.83 | **1.25** |
| | mean commit, ms | 2.81, 2.78, 2.78 | 2.65, 2.60, 2.59 | 0.94 |
| | bytes to disks for each byte | 2.03, 2.08, 2.06 | 2.71, 2.69, 2.72 | **1.32** |
| `peak` | ack p50, ms | 6.4, 6.2, 6.2 | 7.0, 6.8, 6.6 | **1.10** |
| | ack p99, ms | 11.1, 10.7, 10.4 | 12.0, 11.2, 10.7 | **1.05** |
| | cores | 15.08, 14.96, 14.94 | 13.40, 12.51, 11.92 | 0.84 |
| `half-replay` | ack p99, ms | 100.4, 40.8, 41.4 | 65.5, 43.9, 44.2 | **1.07** |
| | end-to-end p99, ms | 302, 123, 163 | 115, 76, 82 | 0.50 |
| | MB/s replayed | 1,646, 1,710, 1,705 | 1,601, 1,649, 1,638 | **0.96** |
| | the slowest group's pace | 0.38, 0.63, 0.64 | 0.43, 0.52, 0.49 | **0.78** |
| | cores | 19.76, 18.97, 19.16 | 20.15, 20.19, 20.14 | **1.05** |
| | generator's lag p99, ms | 12.4, 9.0, 9.2 | 14.7, 13.8, 13.0 | **1.50** |

That build overlapped the log's writes, which [was removed](writes-in-flight.md#timed-by-itself-and-removed). The generator and the model of zones have since been made cheaper, so compare ratios with today's, and not figures.
The mean commits and the bytes are of the set-up and the warm-up, which `scripts/costs` then took for the measured phase.

## Against cluster version 4

Commit `30222213` ran in turn with `b988c235`, three times each, under one generator on a quiet machine of 32 EPYC cores. The network was loopback, and logs and bucket were in memory, so a sync cost nothing.
Each run measured 12 s after 5 (`lone`: 5 after 2), and every record was read back and checked. A cell has the median and the range. The host took processors away in the new build's second round, which gave most of its worst figures.

| scenario | figure | `b988c235` | `30222213` | ratio | target |
|---|---|---|---|---|---|
| `peak` | ack p99, ms | 26.5 (26.2 to 27.3) | 10.0 (9.9 to 10.8) | 0.38 | 0.4, met |
| | MB/s a broker core | 15.7 (15.3 to 15.7) | 21.6 (21.5 to 21.7) | 1.38 | 2, **missed** |
| `peak-events` | ack p99, ms | 33.3 (32.4 to 33.7) | 12.3 (12.1 to 19.8) | 0.37 | 0.4, met |
| | MB/s a broker core | 16.5 (16.3 to 16.5) | 20.6 (20.4 to 20.9) | 1.25 | 1.7, **missed** |
| `peak-keyed` | ack p99, ms | 47.3 (44.5 to 53.7) | 19.2 (16.4 to 28.6) | 0.41 | 0.4, **missed** |
| | MB/s a broker core | 15.7 (15.6 to 15.8) | 19.4 (19.4 to 20.3) | 1.23 | 1.7, **missed** |
| `peak-thrice` | ack p99, ms | 80 (78 to 84) | 64 (57 to 89) | 0.81 | 0.3, **missed** |
| `twice-peak-on-3` | ack p99, ms | 45.7 (42.3 to 47.8) | 18.2 (13.7 to 25.2) | 0.40 | 0.25, **missed** |
| `peak-twentieth` | cores | 9.9 (9.7 to 10.0) | 4.7 (4.7 to 4.9) | 0.48 | a third, **missed** |
| `half-peak`, on 3 brokers | cores | 8.6 (8.5 to 8.8) | 7.7 (7.4 to 8.0) | 0.90 | |
| `half-peak-on-27` | cores | 22.9 (22.8 to 23.3) | 20.5 (19.0 to 20.9) | 2.7 times the row above | 1.5, **missed** |
| `tenth-fleet` | cores | 16.2 (16.0 to 16.3) | 9.6 (9.4 to 10.1) | 0.59 | 0.6, met |
| `lone` | end-to-end p50, ms | 4.6 | 0.6 | 0.13 | 0.3, met |
| `peak-jump`, from a twentieth to three times `peak` | ack p99, ms | 132 (93 to 257) | 64 (49 to 70) | 0.49 | 1, met |
| `peak-kill`, of the busiest broker | longest gap, ms | 196 (149 to 420) | 175 (151 to 183) | 0.89 | 1, met |

Each build's own `weir dev` chose its limits on threads. The brokers that [lead](../docs/operations.md#uneven-load) need more memory than before: the largest took 1.1 GB at `peak` against 0.7, and 1.9 GB with events against 0.8.
A load that outgrows a leader's link costs [about two slow seconds](../journal/gathering-leads.md) before the leads have spread.

```sh
TMPDIR=/dev/shm scripts/figures --weir BINARY peak peak-events peak-keyed   # and so on, by the names above
```

## Earlier figures

**The rest of this page is older than the code.** It has the runs with logs on a disk, and those beside Kafka. There, full `peak` had a p99 of 22 ms on a Xeon, and overloaded the one disk of a busy EPYC.

The runs are short and the machines are shared, so read the [conditions](#conditions-of-these-runs) before quoting them. The Xeon's are of commit `d95940b`.
The EPYC's are of `f323c5d`, a few fixes earlier: to the bound on producers, the reuse of topics' names, and `weir verify`.
[the-fleet-and-larger-clusters.md](the-fleet-and-larger-clusters.md) has the fleet, larger clusters and separate machines, and [history.md](../docs/history.md) the bucket.

### Against the first targets

Three runs each, unless it says otherwise. A ratio is of the medians, and its worst is of the worst round.

| | on | target | median | worst | |
|---|---|---|---|---|---|
| full `peak`, 9 brokers: ack p99, six runs | Xeon | 20 ms | 22.1 | 25.1 | **missed** by a tenth |
| ack p99.9; end-to-end p99 | Xeon | 50 ms; 30 ms | 31; 28 | 38; 32 | met; met at the median only |
| ack p99 over a minute, one run | Xeon, in a quiet spell | 20 ms | 13.7 | | met |
| ack p99, six runs | EPYC | 20 ms | 1,225 | 11,502 | **missed** |
| memory of the largest broker | Xeon | 2 GB | 0.51 | 0.55 | met |
| half `peak` beside Kafka: p99 | EPYC | 30x lower | 37x | 34x | met |
| MB/s a broker core | EPYC | 3x | 3.1x | 2.7x | met at the median only |
| half `bulk` beside Kafka: p99 | EPYC | 5x lower | 8.3x | 7.4x | met |
| MB/s a broker core | EPYC | 5x | 6.9x | 4.8x | met at the median only |
| `bulk` with p99 under 50 ms, as a share of the disk | Xeon | 70% | 70% (400 MB/s) | the same | just met, for 8 s |
| quarter `replay`: p99 against quarter `peak` | EPYC | 1.25x | 1.03x | 1.03x | met |
| bucket at a 2 s p99: p99 against plain `peak` | Xeon | 1.1x | 0.89x | 1.00x | met, but sealing lagged in two runs |
| one broker dead | Xeon | 1.1x | 1.03x | 2.3x | met at the median only |
| one broker's disk slow | Xeon | 1.1x | 0.93x | 1.03x | met |
| leader killed: longest gap | Xeon | 1 s | 96 ms | 97 ms | met |
| leader paused; cut off; its disk stalled | Xeon | 1 s | 442; 488; 107 ms | 450; 505; 120 ms | met |
| rolling restart, four runs: longest gap; errors | Xeon | 300 ms; none | 190 and 274 ms; none | 8.6 and 11.7 s; 9 and 7 | **missed** in two |
| twice `peak` for a minute, bucket apart: rate taken; memory | Xeon | 90%; bounded | all; 0.7 GB | all; 1.2 GB | met |
| four times `peak`, one run: against the best sustained | Xeon | | 103%; 1.2 GB | | |
| twice `peak` on one disk, one run | Xeon | 90% | 90% at most; 1.8 GB | | **not shown** |

**Why the misses.** Both machines are nearly full at `peak`, and what is left over depends on their other tenants.

- *One disk takes 1.45 GB/s,* for nine brokers and the bucket. Its latency changes by the minute, and so does Weir's: six runs of 12 s gave 20 to 25 ms, and a whole minute soon after gave 13.7.
- *The disk has a cliff.* After some 14 GB of fresh blocks it may slow to 490 MB/s. Then sealing falls behind, the logs spread over more fresh blocks, and latency is seconds.
  That fits the runs that ran away: they began 11 to 16 s in, `baseline`'s too. We did not profile them, nor the two rolling restarts that did the same.
- *Threads wait for a processor* nearly as long as they run, though six are idle. On the EPYC the generator itself sends 9 ms late at p99, which counts as latency.
  [Tying threads to processors](../journal/wandering-threads.md) gave 26 to 28 ms there. [Much else did not help](../journal/threads-for-clients.md).

With its files in memory and a quiet host, the EPYC's seconds (at `705fe3e`) had a p99 of 12 to 15 ms in two runs, and 15 to 23 in a third. So it is the shared disk that the target is missed on.

## Every run

Latencies are in ms, and a cell holds the rounds in order. Every run read every acknowledged record back and matched it, but for the floor and the two rolling restarts that ran away.

### Full `peak` on a Xeon

Nine brokers, 300 MB/s, alternating with the tag [`baseline`](../journal/baseline.md) (`623b8b2`).

| | ack p50 | ack p99 | ack p99.9 | end-to-end p99 | broker cores | largest, MB | longest gap |
|---|---|---|---|---|---|---|---|
| Weir | 11.1, 10.6, 10.1 | **23.7, 20.5, 22.3** | 33, 27, 29 | 30, 26, 28 | 15.5, 15.4, 14.8 | 520, 508, 512 | 52, 46, 45 |
| `baseline` | 15.0, 13.5, 10.6 | 51.5, 27.2, 26.6 | 91, 37, 38 | 66, 37, 35 | 14.3, 14.5, 13.8 | 782, 564, 506 | 126, 56, 84 |
| the floor: brokers that do nothing | 3.6 | 5.7 | 5.8 | | 4.5 | 76 | 8 |
| threads tied to processors | 11.0, 9.7, 8.2 | 24.3, 19.0, 14.4 | 43, 30, 21 | 31, 25, 19 | 15.2, 14.1, 13.4 | 489, 480, 477 | 76, 45, 53 |
| one broker dead | 9.7, 9.6, 7.6 | 22.9, 47.7, 13.2 | 36, 107, 19 | 29, 57, 18 | 14.8, 14.5, 13.4 | 648, 662, 658 | 64, 149, 27 |
| one disk 50 ms slower, at 50 MB/s | 11.1, 9.3, 8.7 | 24.3, 20.8, 18.5 | 30, 28, 26 | 31, 26, 23 | 14.8, 14.3, 13.8 | 814, 802, 808 | 42, 41, 47 |
| bucket at a 2 s p99 | 10.6, 10.2, 10.1 | 19.9, 19.3, 22.2 | 27, 26, 34 | 25, 24, 28 | 15.6, 15.3, 15.0 | 545, 606, 614 | 43, 50, 51 |
| a leader killed | 8.0, 9.1, 9.9 | 14.9, 17.2, 18.8 | 24, 25, 28 | 21, 24, 27 | 14.3, 14.8, 14.9 | 678, 707, 712 | 80, 96, 97 |
| paused for 5 s | 8.8, 8.0, 9.7 | 33, 26, 33 | 344, 345, 353 | 138, 66, 243 | 14.4, 13.9, 14.7 | 753, 750, 753 | 434, 442, 450 |
| its disk stalled for 5 s | 9.4, 8.1, 9.5 | 37, 22, 34 | 66, 37, 63 | 49, 30, 47 | 14.3, 14.1, 14.7 | 768, 718, 771 | 107, 54, 120 |
| cut off | 10.5, 8.5, 9.0 | 44, 22, 21 | 398, 408, 332 | 89, 131, 55 | 15.0, 14.6, 14.7 | 709, 731, 744 | 488, 505, 430 |
| [producers with keys](../journal/producers-with-keys.md), each writing to all 4,000 partitions | 21, 14, 13 | 628, 4,379, 40 | 777, 5,505, 53 | 672, 4,543, 51 | 14.2, 12.5, 14.7 | 1,250, 1,019, 858 | 933, 6,534, 73 |

Weir takes 3.9 times the floor's p99 and 3.4 times its CPU. Against `baseline`, p99 is 18% lower for 8% more CPU. With keys, batches hold one record, so there is
more to write, and sealing fell behind in all three runs. With the slow bucket it was still falling behind in two; [longer runs](#history-in-the-bucket) show it keeping up.

At `e0d5dd3`, on a quieter host, Weir gave 12.5, 13.1 and 10.9 against `baseline`'s 20.4, 21.6 and 23.7. To see whether the difference was ours, we ran that broker (as of `705fe3e`) in turn with this one:

| | full `peak`: ack p99 | `bulk` at 500 MB/s | rolling restart: longest gap |
|---|---|---|---|
| `d95940b` | 21.9, 19.8, 25.1 | 214, 215 | 274 |
| `705fe3e` | 36.1, 21.0, 26.3 | 108, 196 | 171 |

### A minute, on the Xeon

"Apart" keeps the bucket's files in memory, as a real bucket is off the brokers' disks, with logs of 1 GB. Nothing is deleted unless it says so.

| | MB/s taken | ack p50 | ack p99 | end-to-end p99 | broker cores | largest, MB | longest gap |
|---|---|---|---|---|---|---|---|
| `peak` | 300 | 7.8 | 13.7 | 18.5 | 14.4 | 565 | 39 |
| `peak`, keeping 8 s | 300 | 11.9 | 32 | 40 | 14.6 | 681 | 85 |
| the same, [restarting all nine](../journal/rolling-restarts.md) | 300, 281, 279, 300 | 19, 1,413, 932, 20 | 101, 20,742, 20,349, 144 | 129, 21,627, 22,217, 197 | | 1,278, 1,630, 1,682, 1,055 | 190, 11,679, 8,565, 274 |
| twice `peak` | 269 | 1,138 | 32,752 | 42,730 | 4.0 | 1,756 | 14,644 |
| `peak`, apart | 300 | 7.3 | 14.7 | 19.8 | 15.0 | 483 | 106 |
| twice, apart | 600, 602, 600 | 17, 46, 18 | 48, 831, 54 | 72, 22,069, 81 | 15.0, 13.0, 14.8 | 721, 1,183, 684 | 162, 733, 90 |
| 2.25 times, apart | 675 | 25 | 238 | 921 | 13.9 | 756 | 371 |
| four times, apart | 695 | 193 | 20,972 | 34,046 | 9.7 | 1,219 | 1,063 |

Twice the load takes no more CPU, since each request carries twice as much. Past what it can take, Weir keeps its rate, and the generator sheds what its buffers cannot hold.

![Each second's latency at full peak with the bucket apart. A leader is killed 20 s in, and no partition waits over 86 ms.](../docs/peak.svg)

### Beside Kafka, on the Xeon

These are of `9da47fb`. At the medians, half `peak` has a p99 48 times lower than Kafka's (13 in the worst round), on a quarter of
the cores. Half `bulk` has one 6.1 times lower (5.1), on an eighth.

| 3 brokers | half `peak`: ack p99 | broker cores | half `bulk`: ack p99 | broker cores |
|---|---|---|---|---|
| Weir | 35.8, 9.0, 9.2 | 8.4, 6.4, 6.4 | 4.7, 4.0, 4.2 | 3.4, 2.9, 2.8 |
| `baseline` | 47.4, 24.6, 27.8 | 8.1, 8.0, 8.0 | 10.0, 5.8, 4.2 | 4.3, 3.7, 3.8 |
| Kafka, no fsync | 452, 411, 441 | 25.4, 25.8, 25.1 | 23.9, 28.7, 25.8 | 22.4, 22.9, 22.0 |

### Beside Kafka, on an EPYC

The host was busy in the third round, when it took four cores from Kafka.

| | ack p50 | ack p99 | ack p99.9 | end-to-end p99 | broker cores | largest, MB | generator's lag p99 |
|---|---|---|---|---|---|---|---|
| **`peak`, 150 MB/s, 3 brokers** | | | | | | | |
| Weir | 6.5, 7.6, 7.0 | 10.2, 16.4, 18.3 | 15, 21, 32 | 16, 21, 22 | 8.1, 8.6, 8.1 | 477, 523, 510 | 0.5, 0.6, 0.7 |
| `baseline` | 9.9, 8.0, 17.0 | 32.6, 14.9, 38.2 | 45, 25, 51 | 42, 19, 49 | 8.8, 8.9, 8.4 | 516, 446, 599 | 0.9, 0.6, 5.3 |
| Kafka, no fsync | 466, 431, 584 | 614, 557, 768 | 652, 601, 819 | 605, 547, 753 | 24.8, 25.3, 21.8 | 3,641, 3,666, 3,674 | 2.8, 2.1, 4.0 |
| **`bulk`, 100 MB/s, 3 brokers** | | | | | | | |
| Weir | 2.8, 2.9, 3.1 | 4.2, 4.3, 6.1 | 4.9, 4.9, 9.2 | 11.1, 11.3, 12.2 | 3.2, 3.3, 3.4 | 351, 344, 341 | 0.3, 0.3, 0.3 |
| `baseline` | 2.2, 2.1, 2.3 | 3.9, 3.6, 4.7 | 8.3, 5.1, 7.8 | 7.5, 7.1, 8.1 | 4.4, 4.2, 4.5 | 349, 335, 332 | 0.3, 0.2, 0.3 |
| Kafka, no fsync | 24, 21, 46 | 35.6, 31.8, 73.5 | 40, 37, 86 | 35, 31, 73 | 22.4, 22.6, 16.5 | 3,280, 3,322, 3,297 | 0.6, 0.7, 2.4 |
| **Weir, 3 brokers** | | | | | | | |
| quarter `peak` | 6.4, 6.4, 8.4 | 9.1, 9.1, 17.2 | 10, 10, 26 | 16, 16, 21 | 6.7, 6.8, 7.3 | 408, 434, 438 | 0.4, 0.4, 1.6 |
| quarter `replay` | 6.5, 6.3, 8.1 | 9.4, 9.3, 17.7 | 11, 15, 24 | 16, 16, 24 | 8.3, 7.9, 9.1 | 1,145, 1,167, 1,171 | 0.5, 0.4, 1.6 |

The heavy scenarios were run again on a second machine, which turned out busier. Ack p99:

| | first machine | second |
|---|---|---|
| full `peak`, 9 brokers | 47.6, 2,095, 11,502 | 69, 354, 7,946 |
| `baseline` | 79.0, 35.5, 14,434 | 12,239, 3,650, 12,272 |
| threads tied to processors | 26.0, 28.2, 12,681 | 8,327, 7,848, 18,006 |
| producers with keys | 2,187, 3,519, 18,858 | 18,481, 18,645, 18,465 |
| the floor | 9.2, 5.7, 9.4 | |
| `bulk`, 500 MB/s, 3 brokers | 12.3, 3,129, 3,826 | 10.5, 26.1, 2,808 |

The four worst runs with keys gave producers 2.5 to 6.3 million errors, and two of `baseline`'s gave 140,000. We did not record which; all six had gaps of over 15 s.

- **On `bulk`, `baseline` is quicker,** by 0.4 ms at p99 and 4 ms end to end. That is the price of poll coalescing and paces, which save a quarter of the CPU.
- **Kafka's** fetchers use whatever CPU is free, so its MB/s a core would be better at a higher rate.
- **Replay** ran at 805 to 812 MB/s with the slowest group at 0.99 of its pace, on 40 s of history, not minutes. The bucket served 5.4 of the
  9.7 GB, in 14,000 GETs; five groups read each topic and share what is cached. Memory includes `cold.memory`.
- **The disk's share** is 400 MB/s, written four times, over the 2.3 GB/s that the Xeon's has taken. Its p99 was 13.4, 13.8 and 23.9. At 500 MB/s, three runs of eight stayed under 50 ms.
- **TLS, logins and encrypted peers** cost 16% more broker CPU at half `peak`, and no latency that showed. That was measured at `ee50641`.

### Stock producers

Each sends 20,000 records/s of 150 B, idempotent, with `acks=all` and a linger of 5 ms, while a quarter of `peak` runs on the same
three brokers on the EPYC. They time themselves, for 8 s after 5. Their records are not read back.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| Java 4.4 | 6, 6, 6 | 9, 10, 11 | 11, 12, 17 |
| librdkafka | 6.2, 6.4, 7.1 | 9.9, 10.1, 12.0 | 10.7, 12.1, 21.0 |
| `weir bench`, at the same time | 6.2, 6.6, 6.8 | 8.9, 10.3, 11.3 | 10.1, 12.3, 20.8 |

### A leader that is slow

A leader that is slow, and not dead, [is replaced too](../journal/judging-by-harm.md), if it stands out from the other machines' noise. On a quiet cluster the slowest acknowledgement then took 0.1 to 0.7 s, and up to about 1 s for Java and librdkafka.

## Through the front

These are the longest waits for an acknowledgement through [the front](../docs/install.md#the-front), in seconds, in one run of `scripts/stock-failures --front` on a crowded machine. Every record was read back once.

| | Java | librdkafka | franz-go |
|---|---|---|---|
| a machine goes silent | 1.4 | 1.5 | 4.9 |
| a zone goes silent | 1.6 | 1.7 | 6.2 |
| a broker is killed | 0.9 | 0.4 | 6.6 |

## Trade-offs

Each was built both ways and run on `peak`, `bulk` and `replay`, at reduced rates.

| kept | against | which | in history at |
|---|---|---|---|
| one log for each broker | one for each shard | [wrote three times as often, for 20% more CPU](storage-trade-offs.md) | `5a046d6` |
| direct writes | buffered | drew | `980f9cc` |
| sealing from memory | reading the range back | saved no memory, and read every byte again | `2398fa0` |
| ranges of 256 MiB | 16 and 64 MiB | took less memory, for more PUTs and index | `seal.size` |
| dedicated client threads | a work-stealing runtime | [took 6 to 48% more CPU](threads-for-clients.md) | `d4dab58` |

## History in the bucket

These are single runs against the local bucket, on a 32-core machine that was running two to five times as many threads.
That does not affect the counts, but the speeds are on the low side. All are of `6cdd8af5` or earlier commits, which were not recorded.

| | wanted | measured |
|---|---|---|
| the catalog at 90 days and 4,000 partitions | under 100 MB | 25 MB encoded, 68 MB in memory |
| a broker's start on it, until Metadata lists every partition | under 5 s | 0.26 to 0.51 s in four starts, within 190 MB, when it was encoded in 40 MB. Now its history decodes in 0.17 s, on a busy machine |
| any offset, time or size | 3 index reads | 3, each of one page. A page of 63 extents is 4,704 bytes and decodes in 17 µs |
| deletion at 100 objects a second, twice peak's, with 20 s of retention | flat | 330 to 530 MB held from 40 s to 240 s, of 2,600 written |
| the same with 10 s | flat | 230 to 410 MB, of 1,700 |
| maintenance alone at 90 a second, with 60 s of retention and a slow bucket | flat | at most 169 s of objects, for 18 simulated minutes |
| sealing to a slow bucket, a range every 2 s on each shard | keeps up | at most 140 MB unsealed in the first 45 s, and 142 in the next; 2,250 written |
| the same, every 9 s | keeps up | 66 MB, then 68; 490 written |
| draining after 30 s without a bucket | 3 times ingest | 4.2 times, or 3.2 net of what arrived meanwhile |
| the backlog of that outage, two minutes later, with 1.3 times the requests that the load needs | halved | 65 MiB became 26, and in a later run 67 became 7; 8 are usual ([more](sealing-under-a-throttle.md)) |
| one partition's replay at 50 ms | 100 MB/s | 271 from the reader; 158 through a broker, with its producer running |
| whole topics, at peak's range size | 2,000 GETs per GB; 1.2 bytes per byte | 512; 1.02 |
| 200 paced readers | the same | 800; 1.15 |
| a broker's growth under 200 replaying groups | within `cold.memory` | 90 MB of 128, 294 of 400, 771 of 1,074; but 41 of 32 |
| `replay` x0.33 on three brokers: the slowest group's share of its pace | 0.9 | 1.00 in three runs |
| the same: ack p99 of the median second, against calm | 1.25x | 1.04, 1.08, 1.04 |
| the same, run again: ack p99 of the whole replay, against calm | 1.25x | 2.8, 2.8, 2.1: **missed** ([more](recovery-that-does-not-feed-on-itself.md#what-it-came-to)) |
| `replay` x0.06 with `cold.memory=256MiB`: the slowest group's pace | 0.9 | 0.99, 1.00, 0.99 ([more](replays-in-a-crowd.md)) |
| 200 groups seek 100 partitions by time, in a history ten times `cold.memory` | 10 s, no error | no error; 0.4 to 1.0 s with 256 MiB, and 3.0 to 3.4 s with 32 ([more](concurrent-searches-by-time.md)) |

The start was timed once, by hand: one broker, its log in memory, and a `weir found` patched to plant that history in the first checkpoint.
Its shards had no logs to match, so the time leaves out their recovery.

A slow bucket takes 0.5 s at p50 and 2 s at p99. Its effect on acknowledgements is in [performance.md](../docs/performance.md).
Of `cold.memory`, a sixteenth pays for copies, up to an eighth for connections, and two fifths of the rest for the allocator. Real S3 was never tried.

The figures for deletion are from when a range kept 64 topics apart however quickly it filled, so that run now makes fewer objects.
They are also from before `backup.window`, so the bucket now holds that window's records as well.

```sh
cargo build --release
cargo test -p weir-bucket --release ninety_days -- --nocapture
cargo run --release -p weir-cold --example replay -- partition topics crowd
scripts/bench --brokers 3 --shards 10 --set seal.size=4MiB \
  peak --scale 0.025 --duration 240s --set topics.config.retention.ms=20000
scripts/bench --brokers 3 --set seal.size=16MiB --faults '{"latency_ms": {"p50": 500, "p99": 2000}}' \
  peak --scale 0.06 --duration 90s     # and 0.013, for a range every 9 s
```

## Conditions of these runs

- One virtual machine of 32 processors holds brokers, generator and bucket. The network is loopback.
- Both hosts have other tenants. During full `peak` the EPYC's took 0.1 to 7 of its processors away. The Xeon reports no such loss, but its disk's speed varies.
  Single differences under a factor of two mean little.
- One disk takes all replicas and the bucket: 2.2 GB/s of fsynced overwrites, but often only 490 MB/s once about 14 GB of fresh blocks are
  written ([the cliff](overload.md)). So most runs measure 12 s after 5 (`bulk` at 400 MB/s and more: 8 after 2; the floor: 6 after 2).
  `log.capacity` is 4 GB, so ranges are about 56 MB at nine brokers, not 256 MiB.
- Sealing ran throughout. At full `peak` on the Xeon, the most that was unsealed in each half of a run was 1,342 then 1,004 MB, 954 then 1,013, and 959 then 822; in the minute, 938 then 910.
- The [workloads](../workloads) are open loop, idempotent, `acks=all`, with random data and three replicas. Latency runs from the intended
  send time, so it includes linger. The bucket answers in 50 ms at p50 and 200 at p99. MB are 10⁶ bytes of keys and values.
- `lone` is the one closed loop: its producer sends a record when the last is acknowledged. With `--set warmup_share=0.05`, any load jumps twentyfold when the warm-up ends.
- `--set data=events` puts one JSON scan of a parcel in each record, every field drawn afresh. With the generator's 16 bytes of stamp, which count
  as data, a record is 164 bytes on average. The rate in records stays, so `peak` with events is 328 MB/s.
- `production`, `one-shard`, `light` and `wide` run in a model of a cloud: three racks, a sync of 0.7 ms on a disk of 1 GB/s, and a round trip of 1 ms between racks. Clients are not delayed.
  [`production`](../workloads/production.toml) is half of `peak` as a company would send it, with TLS and SCRAM. `one-shard` is a shard's share of 1 GB/s, and `light` is 10 MB/s.
  [`wide`](../workloads/wide.toml) is 39 MB/s on 40,000 partitions. In `production-in-zones`, producers [write in their own zones](producing-in-ones-own-zone.md).
- Kafka 4.4 is tuned as in [`scripts/kafka`](../scripts/kafka), with no fsync and no tiering, and **its files in memory**, to spare it the cliff. One cluster
  ran `bulk` (12 s after 40) and then `peak` (12 s after 30), so that its JVMs were warm.

### To reproduce

```sh
cargo build --release --bin weir
git worktree add ../baseline 623b8b2 && (cd ../baseline && cargo build --release --bin weir)

# Three times over. Kafka needs Java, Maven and 50 GB in /dev/shm; "stock" needs pip's confluent-kafka; "cut-off" needs root.
scripts/figures --weir ../baseline/target/release/weir half-bulk half-peak peak kafka
scripts/figures production one-shard light
scripts/stock-failures roll zone-kill silent   # as Java, librdkafka and franz-go see them
scripts/figures peak half-peak half-bulk floor quarter-peak quarter-replay stock bulk-400 bulk-500
scripts/figures peak-{one-dead,slow-disk,slow-bucket,kill,pause,stall-disk,cut-off,roll,pinned,keyed}
TMPDIR=/dev/shm scripts/recovery roll   # or outage, backlog, failover, rebuild, repair
TMPDIR=/dev/shm scripts/sealing {shard,rows}:{tail,steady} narrow:3200 new-leader
scripts/figures peak-minute peak-times-{1,2}-one-disk peak-times-{1,2,2.25,4}   # the last four take 60 GB of /dev/shm

scripts/bench --set log.capacity=1GB --bucket-in /dev/shm --at 20:kill peak --warmup 5s --duration 30s --plot peak.svg
```
