# The simulator demanded a commit while most clocks were a year behind

**Found by** an earlier run of the simulator, which left seeds 187 and 191 unexplained without noting their plan. At 51f1e749 both were run under 46 plans, among them all those of `scripts/seeds`.

**How it showed.** One of the 92 runs failed: `weir-sim replay --wild transactions,wrecks 191` was "stuck before a transaction is committed". Seed 187 failed under none, but a seed's course changes with the code, so what it once showed is unknown.

**Cause.** The simulator was wrong. Three clocks of four had been left a year behind, so every record got INVALID_TIMESTAMP. The simulated producer excuses that, but the last check still waited for a commit.

**Fix.** In that case the check first sets the clocks right. It demands the same commits and reads as before.

**Test.** That seed, which passes with its neighbours from 180 to 199.
