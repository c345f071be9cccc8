// The load of scripts/compaction-figures: a table of parcels, as the changelog of a Kafka Streams store.
// usage: ParcelTable fill BOOTSTRAP KEYS UPDATES VALUE_BYTES | restore BOOTSTRAP KEYS UPDATES STATE_DIR

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.StateRestoreListener;
import org.apache.kafka.streams.state.QueryableStoreTypes;

public class ParcelTable implements StateRestoreListener {
    final AtomicLong began = new AtomicLong(), ended = new AtomicLong(), records = new AtomicLong();

    public static void main(String[] arguments) throws Exception {
        int keys = Integer.parseInt(arguments[2]), updates = Integer.parseInt(arguments[3]);
        if (arguments[0].equals("fill")) fill(arguments[1], keys, updates, Integer.parseInt(arguments[4]));
        else new ParcelTable().restore(arguments[1], keys, updates, arguments[4]);
    }

    // A value is the number of its update, and then random bytes.
    static void fill(String bootstrap, int keys, int updates, int valueBytes) {
        Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap, "batch.size", 1 << 18);
        var random = new SplittableRandom();
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
            for (int update = 1; update <= updates; update++) {
                for (int key = 0; key < keys; key++) {
                    var value = new byte[valueBytes];
                    random.nextBytes(value);
                    ByteBuffer.wrap(value).putInt(update);
                    producer.send(new ProducerRecord<>("tracker-parcels-changelog", "parcel-" + key, value), (where, error) -> {
                        if (error != null) fail(error.toString());
                    });
                }
            }
        }
    }

    void restore(String bootstrap, int keys, int updates, String folder) throws Exception {
        var topology = new StreamsBuilder();
        topology.table("scans", Consumed.with(Serdes.String(), Serdes.ByteArray()), Materialized.as("parcels"));
        var settings = Map.of(
            "application.id", "tracker", "bootstrap.servers", bootstrap, "state.dir", folder, "group.instance.id", "only");
        try (var streams = new KafkaStreams(topology.build(), new StreamsConfig(settings))) {
            streams.setGlobalStateRestoreListener(this);
            streams.start();
            while (streams.state() != KafkaStreams.State.RUNNING) Thread.sleep(10);
            var store = StoreQueryParameters.fromNameAndType("parcels", QueryableStoreTypes.<String, byte[]>keyValueStore());
            int latest = 0;
            try (var rows = streams.store(store).all()) {
                while (rows.hasNext()) if (ByteBuffer.wrap(rows.next().value).getInt() == updates) latest++;
            }
            if (latest != keys) fail("only " + latest + " keys have their latest value");
            System.out.printf("%d records in %.2f s%n", records.get(), (ended.get() - began.get()) / 1e9);
        }
    }

    public void onRestoreStart(TopicPartition partition, String store, long from, long to) {
        began.compareAndSet(0, System.nanoTime());
    }

    public void onBatchRestored(TopicPartition partition, String store, long offset, long count) {}

    public void onRestoreEnd(TopicPartition partition, String store, long count) {
        records.addAndGet(count);
        ended.set(System.nanoTime());
    }

    static void fail(String why) {
        System.err.println(why);
        Runtime.getRuntime().halt(1);
    }
}
