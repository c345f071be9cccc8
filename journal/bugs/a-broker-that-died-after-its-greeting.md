# A broker that died after its greeting

**Found by** the independent tester of upgrades.

**How it showed.** A command failed at once, although its other brokers answered.

**Cause.** Only the greeting was tried at every address. The first Metadata request was sent once.

**Fix.** That request goes on to the other addresses. A command still fails at once if none of them greets it.

**Cost.** None.

**Test.** `test_a_command_goes_on_to_the_next_broker_if_the_first_dies_after_its_greeting`.
