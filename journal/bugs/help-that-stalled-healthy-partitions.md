# The help for a silent leader's clients stalled those of healthy ones

The independent tester of clients froze one broker of three, and ran clients that used only the other two. kafka-go read nothing for the whole freeze, aiokafka for 40 s, and franz-go wrote nothing for 20 s.
librdkafka forgot the survivors, or failed records with `retries=0`. On Kafka none had a gap of over 0.2 s.

**Cause.** The survivors [hung up on clients, or refused one produce](a-silent-machine.md), to make them read Metadata. A client then asks a broker of its own choice, which may be the frozen one.

**Fix.** The help is deleted, with its six timers. A broker cannot know whether a client waits at the silent one. To disturb only those whose topics had a partition there would spare few, since most topics have one at every broker.

**Cost.** librdkafka, kafka-python and some of aiokafka's and franz-go's clients left a frozen leader within 3 s. Now they wait for their own timeout or their next reading of Metadata, as on Kafka. That is 60 s for librdkafka. The front takes all clients away within seconds.

**Test.** `test_the_clients_of_healthy_leaders_are_left_alone_while_another_broker_is_frozen` failed before. It replaces the test that demanded a hang-up.
