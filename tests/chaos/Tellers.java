// Kafka's Java transactional producer, which speaks KIP-890. tellers.py runs it, and records what it says:
// a line of time, outcome, transactional id and keys, each time that a transaction's outcome changes.

import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

public class Tellers {
    static final int PARTITIONS = 6, TELLERS = 3, SLEEPERS = 6, TIMEOUT_MS = 10_000, LONGEST_TIMEOUT_MS = 900_000;
    static final Random RANDOM = new Random();
    static String bootstrap;
    static volatile boolean isStopping;

    /** The arguments are the brokers and a topic, and perhaps a topic for its copy and one for the sleepers. */
    public static void main(String[] args) throws Exception {
        bootstrap = args[0];
        var threads = new ArrayList<Thread>();
        var sleepers = new ArrayList<Teller>();
        for (int number = 0; number < TELLERS; number++) {
            var teller = new Teller(args[1], number);
            threads.add(persist(() -> teller.work()));
        }
        if (args.length > 2) {
            threads.add(persist(() -> copy(args[1], args[2])));
            for (int number = 0; number < SLEEPERS; number++) sleepers.add(new Teller(args[3], number));
        }

        // Each sleeper has one long transaction. A line of input adds to it, and at the end half of them commit.
        var producers = sleepers.stream().map(it -> start(it.id, LONGEST_TIMEOUT_MS)).toList();
        producers.forEach(Producer::beginTransaction);
        for (var input = new BufferedReader(new InputStreamReader(System.in)); input.readLine() != null; ) {
            for (int at = 0; at < sleepers.size(); at++) sleepers.get(at).send(producers.get(at), PARTITIONS);
            System.out.println("written");
        }
        isStopping = true;
        for (int at = 0; at < sleepers.size(); at += 2) {
            var sleeper = sleepers.get(at);
            var producer = producers.get(at);
            threads.add(spawn(() -> attempt(() -> sleeper.commit(producer, "unknown", "committed"))));
        }
        long deadline = System.currentTimeMillis() + 2 * TIMEOUT_MS;
        for (var thread : threads) thread.join(Math.max(1, deadline - System.currentTimeMillis()));
        Runtime.getRuntime().halt(0);
    }

    static class Teller {
        final String topic, id;
        final List<String> keys = new ArrayList<>();
        int sent;

        Teller(String topic, int number) {
            this.topic = topic;
            id = topic + "-java-" + number;
        }

        void work() {
            var producer = start(id, TIMEOUT_MS);
            try {
                while (!isStopping) transact(producer);
            } finally {
                producer.close(Duration.ZERO);
            }
        }

        void transact(Producer<String, String> producer) {
            keys.clear();
            producer.beginTransaction();
            send(producer, 1 + RANDOM.nextInt(8));
            double luck = RANDOM.nextDouble();
            if (luck < 0.2) {
                say("aborted");
                producer.abortTransaction();
            } else if (luck < 0.23) {
                start(id, TIMEOUT_MS).close(Duration.ZERO);
                commit(producer, "fenced", "committed by a zombie");
            } else {
                commit(producer, "unknown", "committed");
            }
        }

        void send(Producer<String, String> producer, int count) {
            int first = sent;
            while (sent < first + count) keys.add(id + "-" + sent++);
            say("open");
            for (int at = first; at < sent; at++) producer.send(new ProducerRecord<>(topic, at % PARTITIONS, id + "-" + at, "paid"));
            producer.flush();
        }

        void commit(Producer<String, String> producer, String before, String after) {
            say(before);
            producer.commitTransaction();
            say(after);
        }

        void say(String outcome) {
            System.out.println("transaction," + System.currentTimeMillis() + "," + outcome + "," + id + "," + String.join(",", keys));
        }
    }

    static void copy(String from, String to) {
        var settings = Map.<String, Object>of("bootstrap.servers", bootstrap, "group.id", to, "enable.auto.commit", false,
            "isolation.level", "read_committed", "auto.offset.reset", "earliest");
        var producer = start(to + "-java", TIMEOUT_MS);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, PARTITIONS).mapToObj(it -> new TopicPartition(from, it)).toList());
            while (!isStopping) {
                var records = consumer.poll(Duration.ofMillis(100));
                if (records.isEmpty()) continue;
                producer.beginTransaction();
                for (var it : records) producer.send(new ProducerRecord<>(to, it.partition(), it.key(), "copied"));
                producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
                producer.commitTransaction();
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    static Producer<String, String> start(String id, int timeoutMs) {
        var settings = Map.<String, Object>of("bootstrap.servers", bootstrap, "transactional.id", id, "transaction.timeout.ms", timeoutMs);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        try {
            producer.initTransactions();
            return producer;
        } catch (KafkaException error) {
            producer.close(Duration.ZERO);
            throw error;
        }
    }

    /** As an application does that is started again after any error. */
    static Thread persist(Runnable work) {
        return spawn(() -> {
            while (!isStopping) attempt(work);
        });
    }

    static void attempt(Runnable work) {
        try {
            work.run();
        } catch (KafkaException | IllegalStateException error) {
            System.err.println(error + ", caused by " + error.getCause());
        }
    }

    static Thread spawn(Runnable work) {
        var thread = new Thread(work);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }
}
