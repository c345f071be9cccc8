# What testing with stock clients found

Nine clients and Kafka's tools run one set of scenarios (`tests/clients`). The suite was first run
against Apache Kafka 4.4, so that a failure on Weir would be Weir's: the 103 tests that Kafka can
run pass there. The first run on Weir passed 125 of 137. The twelve failures had two causes.

## Weir noticed a dead broker too quickly
All nine leader-change tests timed out, and not in the client under test: the test's own librdkafka
(2.16) admin client got no answer to "what has this group committed?".

The first guess was that librdkafka simply waits for a cached coordinator, on any broker. A new
admin client for each call made the tests pass, and it was tempting to stop there. But a single
client asked after a `kill -9` recovered on Kafka, and on Weir too, so the guess was wrong. Its
debug log showed the real sequence. Its only connection is to the coordinator, which dies. It
connects to another broker and asks for Metadata. Weir has already dropped the dead broker, within
milliseconds of its socket closing, so librdkafka destroys its handle for it, and the call that was
waiting on that handle never goes on to look for the new coordinator. Kafka lists a dead broker
until it is fenced, nine seconds or more.

Two sets of 20 idle admin clients, the coordinator killed, calls that timed out after 20 s:

| | asked 1 s later | the same, asked again | the other set, 18 s later |
|---|---|---|---|
| Kafka 4.4 | 0 | 0 | 0 |
| Weir, dropping it at once | 8 | 8 | 7 |
| Weir, listing it for 9 s | 0 | 0 | 0 |

A lag monitor would have stayed stuck after a failover, so the cure belongs in Weir:
a broker whose socket has closed now *lingers* in Metadata's list of brokers for nine seconds.
It leads nothing, so failover does not wait for it. The cost, as on Kafka, is that tools that ask
every broker meet a refused connection meanwhile. We did not find out why the late set is cured too.

Lingering for every client had a price. In four runs out of four, KafkaJS's consumer then ran out of
retries and restarted itself, and its leader-change test took 52 to 67 s; without lingering it
never restarted, and took 15 to 23 s. So only Metadata v12 lists a lingering broker. Current
librdkafka speaks that, and KafkaJS speaks v6.

Reasoned about and not measured: listing every registered broker always would break "list groups"
for a whole outage; and a broker that falls *silent* does not linger, since a client that tried it
would pay a timeout rather than a refusal.

## Two faults that are the clients' own
**librdkafka 2.16 segfaults** when its admin call for a group's offsets is answered with
NOT_COORDINATOR. It killed six test workers as soon as the hang above was cured. The same script
crashes against Kafka 4.4 once the coordinator has moved, so the suite now reads commits through a
consumer, and the hang has a test of its own, which fails without lingering. MirrorMaker's tests kept
the admin call, and on a busy machine one lost its worker to a Kafka that had only just started. They now
read through a consumer too: against a new Kafka, the call crashed both of two processes and the consumer neither.

**KafkaJS 2.2.4 can report success for records that it never delivered.** One run waited in vain
for a record that `send` had resolved. When it retries, KafkaJS skips every broker that answered the
first attempt, even if that broker has since taken over the failed partition. With a leader paused
and then killed in mid-request, `send` resolved and 6 of its 20 records were in no log. No broker
had acknowledged them, so Weir broke no promise, and we see nothing that it could do. It does
[the same on Kafka](bugs/what-kafkajs-drops.md). An application that names its partitions can tell, because the partition is missing from what `send`
returns; the suite's program checks that, and so now also checks KafkaJS's offsets.

## The refusal of transactions did not reach the user
FindCoordinator carries our message, but only Java and librdkafka print it, and Java only for a code
that it does not expect. With `INVALID_REQUEST`, franz-go and sarama told their users that the
request was malformed and to read the broker's logs. From v3 the code is now
`TRANSACTIONAL_ID_NOT_FOUND`: Java still prints "Weir does not support transactions", and the others
at least name the transactional id. Up to v2 it stays `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`, at
which librdkafka and aiokafka stop at once. sarama tries 50 times, for five seconds, first.

## A consumer that never stopped
In one run on two busy cores, KafkaJS's consumer read every record through three failovers, having
restarted itself once (so it can do that without lingering, too), and then never returned from
`disconnect()`. It logged no request timeout in those 120 s, which points at the client.
[The cause was found later](bugs/kafkajs-spins-in-disconnect.md).

## Smaller things
- librdkafka silently stops compressing if it dislikes a broker's versions, and no consumer shows
  batches. So the suite reads each topic back with a hand-made Fetch and looks at the codec.
- sarama, kafka-go and KafkaJS have small retry budgets, so across a failover the test sends again
  what they report as failed. The other six may report no failure, and the three that are idempotent
  by default may store nothing twice.
- kafka-go is the slowest through three failovers: 36 to 44 s, where the rest took 5 to 23 s.
- A cluster on `weir dev`'s default capacity lays out over 700 MB of log, and the first run left
  15 GB behind. The suite's clusters have a 512 MiB log.

## A member whose coordinator moves just after assigning
Twice in 80 minutes of `scripts/chaos`, a librdkafka member's OffsetFetch met NOT_COORDINATOR and its
application saw the error. librdkafka does not ask again (its issue 5586 tells of the same), so those
partitions wait for the next rebalance, and Weir's coordinators move without one. Answering "load in
progress" would make it retry, but would keep other clients at the wrong broker (reasoned, not tried).
So on a connection that has been given an assignment, Weir hangs up instead: every client knows what to
do about that. A test that pauses the coordinator from inside `on_assign` passed twice, and then failed
3 times in 8: the member can reconnect to the same broker and ask again. So for ten seconds that broker
hangs up on all who ask for that group's offsets (16 passes in 16). Anyone else gets NOT_COORDINATOR.

## franz-go, closed just after its coordinator moved

Its leader-change test failed once in a full run, and once in 48 more with the client's debug log on. The last restarted broker
took its shard back, a heartbeat rightly got NOT_COORDINATOR, and the test closed the client during the 222 ms back-off that
followed. franz-go then counts its partitions as lost and sends no last commit, which the test waited for. No answer of the
broker's could have changed that, so the test was wrong. It now waits for the same commits while the client still runs, and
checks them again after the close. The commit on a calm close is held by `test_a_group_resumes_from_its_commits`.

## aiokafka, stopped just after its coordinator moved

Its leader-change test hung twice, both times on a busy machine. We suspected an answer of Weir's, such as "not available" where
Kafka would say "load in progress", which aiokafka retries in place. So we made the hang happen at will, on both: kill the coordinator,
wait for the consumer to find the next, restart the broker, and call `stop()` as soon as the group has moved back. On Kafka 4.4 the last
commit was answered NOT_COORDINATOR, and `stop()` had not returned 30 s later. It hung on Weir too. aiokafka forgets its coordinator at that
code, looks for none once it is closing, and retries the commit without end. A heartbeat that gets the code, or a refused connection, does
the same (read in its source), so no other answer to the commit would cure it.

Weir differs only in when the group moves back: a few seconds after the restart, where Kafka looks every five minutes. That is just when the
test closed its client. Waiting as long would leave one broker with two shards for minutes, and only move the window.

So the test asked for what no broker can give. For aiokafka it now waits until every shard is back with its preferred broker and a commit has
landed there. Then it goes on as before: more records, the close, and the last commit, which only the close sends.
Twelve at a time, the old test hung in 2 runs of 18. In both, the client's last log line gave up on the broker that was handing shards back. The new one hung in none of 78.
The hang itself is a known issue, and `test_aiokafka_stops_just_after_its_coordinator_has_died` is expected to fail.

## A topic created again under an idempotent producer

Some sixty ordinary uses of the libraries and tools were tried on Weir, and the doubtful ones on Kafka 4.4 too. This is the
difference that hurts. A producer that knows a topic only by its name goes on with its sequence numbers. Kafka takes an unknown producer
at any sequence. Weir does not (I2), since it refuses batches at every election, and a first batch that was overtaken could never be retried.

| the next sends | on Kafka | on Weir | on Weir, answering UNKNOWN_PRODUCER_ID |
|---|---|---|---|
| Java | succeed | succeed | |
| kafka-python | succeed | one fails | one fails |
| aiokafka, idempotent | succeed | all fail | all fail |
| librdkafka, idempotent | succeed | a fatal error | a fatal error |

The last column was built, for names that had lately been deleted, because librdkafka is known to survive that code. It does so only
at a batch's first attempt, and here it did not: probably the batch had first gone to the old topic's leader. So it was taken out again.

Their sources say why no answer will do. aiokafka never resets a sequence or raises an epoch, whatever it is told. librdkafka ignores
`log_start_offset`. It survives 45 only for a batch that is not its oldest, and 59 only if the batch has had no error before. So even a broker that does
not lead the new partition would have to say 59 in place of "not leader", and that broker cannot know whether the producer is unknown.

Only accepting the batch would cure it. Reasoned about and not built: the leader could refuse such a batch once, and then log a command that lets its producer
begin there. That gives up I2 on those topics, for good. The failure is loud and loses nothing that was acknowledged, so the README tells of it instead.

The same round found that librdkafka, told to use KIP-848's protocol, waits without a word if the broker does not advertise it. Weir now
advertises that one request and refuses it, and the consumer reports a fatal error at once. ([It has since been built.](consumer-group-protocol.md))

## A KafkaJS group that retention had overtaken never read again

KafkaJS recovers from OFFSET_OUT_OF_RANGE by committing -1 or -2, and then asking the coordinator where it is. Weir took that for one more
backward commit: success, and no change. So the consumer went back to the same deleted offset, for ever and without an error. We found it only by
wondering why `admin.resetOffsets` had reported success, and then reading what else commits a negative offset.

- *Delete the stored offset,* which is what Kafka's behaviour amounts to. Any member could then rewind its group, against P7.
- *Answer OffsetFetch with the log start* when the stored offset is below it. That would hide the loss from consumers that ask to be told of it.
- **Take that commit as one of the log start, if the stored offset is below it.** It goes forward, and only past records that are gone. A consumer
  that asked for "latest" reads what is left instead of skipping it.

The first two were only reasoned about. KafkaJS's other rewinds are commits too, and stay without effect.

## The first write to a topic that was created on first use

kafka-go's `DialLeader` writes as soon as Metadata names a leader, and does not retry. In 14 tries of 100 that leader had not yet heard of the topic,
for up to 4 ms. Metadata now waits 25 ms after it has created one, and none of 100 failed.

## Errors that name what is left out

We tried each client's calls for transactions, share groups, quotas, reassignments, elections and old message formats. Most clients look a request up in ApiVersions, and
name one that is missing. kafka-go sends it all the same and got `EOF`. sarama says only that some version is not supported. librdkafka's share consumer waited in silence.
A client that is set to Kafka 0.10 looks nothing up.

So four requests are advertised only to be refused with a message, and the old versions of Produce, Fetch and ListOffsets get UNSUPPORTED_FOR_MESSAGE_FORMAT, written by hand.
Our first refusal of a reassignment had only a code for the whole, which Java reported as "the server returned too less results". It wants one for each partition.

sarama's calls about features, producers and transactions' state still end in its own "the version of API is not supported", at once.
