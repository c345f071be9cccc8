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
