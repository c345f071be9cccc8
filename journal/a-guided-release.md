# A release that is built by the compiler's profile

## The problem

The broker's profile is flat, which is what profile-guided optimisation cures. [It had saved 6 to 13% of the cores](the-cost-of-a-byte.md#what-was-kept), but no user got such a build.

## The options

| option | verdict |
|---|---|
| Check a profile in, and use it for every release build | It was built once, in 15a75168. It needs a wrapper around rustc, goes stale with every change, and makes plain builds differ between compilers. |
| Record one in `scripts/release` | **Chosen.** The profile always fits its code, and figures of plain builds stay comparable. It takes two builds and two minutes of load. |

`scripts/guided-build` records eight loads on six brokers: `production` and `wide` under TLS in three zones, `peak` with random data, with events and no fetch sessions, and with keys, `bulk`, `lone`, and replays.
Stock clients, transactions and compaction are not among them, so their functions are left out of the profile, and compiled as usual.

It needs the `llvm-profdata` of the compiler's own LLVM. Without that `scripts/release` says so and makes a plain build, so the guide's steps work as they did. The release workflow does not go on without it.

## What it gains

Both builds are of 5ad2cafb, and ran in turn on 32 EPYC cores under the plain build's generator. The host disturbed the first round, above all for the plain build.

| | plain | guided | ratio of medians |
|---|---|---|---|
| `production`: cores | 14.7, 15.1, 15.3 | 12.9, 13.1, 12.8 | 0.85 |
| there, ack p99, ms | 29.4, 15.0, 15.7 | 18.6, 13.1, 12.5 | 0.83 |
| `peak`: cores | 13.4, 13.0, 11.5 | 10.1, 9.6, 9.5 | 0.74 |
| there, ack p99, ms | 14.4, 11.0, 10.4 | 10.1, 9.5, 9.4 | 0.86 |

That is more than before, probably because the cheaper code keeps a leader below the lines at which its work spreads over more threads.
Smaller copies of both loads are in the profile, and no other load was timed, so other traffic may gain less. The tests run on plain builds.
