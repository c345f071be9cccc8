# A dependable gate

**The problem.** CI refused three of eight submissions, each for one test that failed by chance. That is about one case in 3,500, which mending single tests does not cure.
[Halving the test run](halving-the-test-run.md) had put 40 clusters beside the compilers and the simulator, at a load near 300, while an election begins after 300 ms of silence.

| change | why |
|---|---|
| The builds, the lint and the simulated Rust tests come first, side by side. Then come the other Rust tests, and then the system tests. | Only what reads no real clock shares the machine with a compiler. |
| 24 system tests run at once on 32 cores, where 40 did. | At 0.36 cores each, they use about nine. |
| The tests that are marked `flood` or `timed` run last, five at a time. | A flood starves its neighbours, and a timed test cannot bear such neighbours. |
| Each worker has a session of its own. | Linux shares a busy processor among sessions first. Each stock client had its own and all brokers shared one, so one client weighed as much as all brokers together. |
| Each worker has a network of its own, if it may make one. | [A client that outlives its test](bugs/a-producer-that-outlived-its-test.md) can reach only that worker's later clusters. |

No test's limits, timing, workload or seed changed, and none is retried. The crowded run stays as `scripts/test --quick`, since its stalls have found real bugs.
The gain of each change by itself was not measured, since that would take dozens of full runs.

## What we rejected

- **A session for each cluster.** A restarted broker cannot join its cluster's session, and some tests start brokers by hand. A flood that lowers its own priority also relies on sharing a session with the brokers.
  A worker runs one test at a time, so its session separates the clusters and changes nothing within a test.
- **A network for each test.** A shared cluster outlives its first test, and only the calling thread enters a new network.
- **Twelve workers.** By `durations.json` the system tests take up to 25,000 s, so they alone would need 35 minutes.
- **Starting a test only while processor pressure is low.** On two cores it is never low, and in a container it may be the host's.
- **Removing [the excuse for elections](bugs/tests-under-stalls.md).** `--quick`, `--stalls` and small machines still need it. It pardons less on a quiet machine, where fewer threads stall.

## What a session costs

Ctrl-C and `timeout` signal a process group, so they no longer reach the brokers. Each worker therefore leaves a shell waiting on a pipe, which kills the worker's group when the worker ends.
After a SIGINT or a SIGKILL to pytest, the broker of a running test was gone.

## What failed on the way

`test_a_connect_source_writes_each_line_once_while_it_and_the_brokers_are_killed` failed once, at a load near 70. Every line was stored once, but Connect then did not exit within 400 s of its SIGTERM.
It usually takes 3 s. That did not recur in 48 runs, 30 of them under `--stalls`, so the cause is unknown, and may be Weir's. The test now has Java print its threads before it fails.

## A run that did not end

One run reached its limit of 90 minutes with 1,966 of the first part's 1,968 tests done, and said nothing of the other two. We could not make that happen again, and two causes fit.

- **A test blocked inside a client's library,** with one more queued behind it. pytest-timeout cannot end such a call, and it cancels its timer after a failure. `tests/hangs.py` now ends that worker, names the test and prints its stacks.
- **The machine was three times as slow as usual.** Two tests of old fixtures take over two minutes, but `durations.json` gave them seconds, so they began last and every run ended with just them. They now begin early.

In another run a broker got a SIGTERM 170 ms after its start, which its test had not sent. Process ids wrapped once a minute on that machine, where other work was running. The sender was not found.
