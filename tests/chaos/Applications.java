// Kafka's Java producer or consumer, with its defaults. java.py feeds it, and records what it says.

import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

public class Applications {
    static final HexFormat HEX = HexFormat.of();

    /** The arguments are `produce` or `consume`, a topic, and settings as KEY=VALUE. */
    public static void main(String[] args) throws Exception {
        var settings = new Properties();
        settings.load(new StringReader(String.join("\n", List.of(args).subList(2, args.length))));
        if (args[0].equals("produce")) produce(args[1], settings);
        else consume(args[1], settings);
    }

    /** A line of input is a record: partition, timestamp, key and value. */
    static void produce(String topic, Properties settings) throws IOException {
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
            for (String line; (line = input.readLine()) != null; ) {
                var words = line.split(" ");
                var record = new ProducerRecord<>(
                    topic, Integer.valueOf(words[0]), Long.valueOf(words[1]), words[2], HEX.parseHex(words[3]));
                producer.send(record, (at, error) ->
                    System.out.println(record.key() + " " + (error == null ? at.offset() : error)));
            }
        }
    }

    /** Reads until its input ends. */
    static void consume(String topic, Properties settings) {
        var input = new FutureTask<>(System.in::readAllBytes);
        var watcher = new Thread(input);
        watcher.setDaemon(true);
        watcher.start();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new ByteArrayDeserializer())) {
            consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
                public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
                    System.out.println("assigned");
                }

                public void onPartitionsRevoked(Collection<TopicPartition> revoked) {}
            });
            while (!input.isDone()) {
                for (var read : consumer.poll(Duration.ofMillis(200))) {
                    System.out.println(read.partition() + " " + read.offset() + " " + read.timestamp()
                        + " " + read.key() + " " + HEX.formatHex(read.value()));
                }
            }
        }
    }
}
