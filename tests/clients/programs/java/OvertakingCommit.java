// Commits a transaction whose EndTxn leaves ahead of its last record, as happens by chance on a busy machine.
//
// The producer's network thread first looks whether any batch is unsent, and then takes the next request.
// This holds the thread between those two steps, as the scheduler may, and changes nothing else.
//
// usage: OvertakingCommit BOOTSTRAP TOPIC KEY...

import java.util.HashSet;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

public class OvertakingCommit {
    public static void main(String[] args) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "transactional.id", args[1]);
        // It is not closed, since that would wait for ever for a record that the commit has left behind.
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var batches = new Batches(get(producer, "transactionManager"));
        var incomplete = get(get(producer, "accumulator"), "incomplete");
        field(incomplete, "incomplete").set(incomplete, batches);
        producer.initTransactions();
        producer.partitionsFor(args[1]);
        producer.beginTransaction();
        for (int i = 2; i < args.length - 1; i++) {
            producer.send(new ProducerRecord<>(args[1], args[i], "")).get();
        }
        batches.mustHold = true;
        // This wakes the thread.
        producer.flush();
        batches.isHeld.await();
        producer.send(new ProducerRecord<>(args[1], args[args.length - 1], ""));
        producer.commitTransaction();
    }

    static class Batches extends HashSet<Object> {
        final Object manager;
        final CountDownLatch isHeld = new CountDownLatch(1);
        volatile boolean mustHold;

        Batches(Object manager) {
            this.manager = manager;
        }

        @Override
        public boolean isEmpty() {
            boolean isEmpty = super.isEmpty();
            if (isEmpty && mustHold) {
                mustHold = false;
                isHeld.countDown();
                try {
                    while (!get(manager, "currentState").toString().equals("COMMITTING_TRANSACTION")) {
                        // The caller has locked this set, and waiting unlocks it.
                        wait(10);
                    }
                } catch (Exception error) {
                    throw new IllegalStateException(error);
                }
            }
            return isEmpty;
        }
    }

    static Object get(Object owner, String name) throws Exception {
        return field(owner, name).get(owner);
    }

    static java.lang.reflect.Field field(Object owner, String name) throws Exception {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
