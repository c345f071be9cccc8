# A hole that came after the oracle expected it

**How it showed.** `weir-sim replay 91402029 --reshaping --wild meanwhile,wrecks,snipe`, at 89d4d085, said that a partition had forgotten a producer.

**Cause.** The oracle was wrong. It dates a revival by when the operator first asks for it, here at 6.6 s. The producer began at 7.8 s, and was acknowledged on a healthy shard.
Its partition then moved to the lost shard, whose revival went through at 11.4 s and made a hole. A hole forgets producers by design, and that refusal is retriable.

**Fix.** The refusal is excused only if there has been a disaster, and the refusing broker's catalog has a hole in that partition after the producer's last acknowledged batch. With the second condition alone, the seed passes at that commit.
