// Counts scans by hub, in windows of an hour, with Kafka Streams on its defaults.
// usage: ScanCounts BOOTSTRAP STATE_DIR [KEY=VALUE]...

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.TimeWindows;

public class ScanCounts {
    public static void main(String[] arguments) throws Exception {
        var topology = new StreamsBuilder();
        topology.<String, String>stream("scans")
            .groupBy((parcel, hub) -> hub)
            .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofHours(1), Duration.ofHours(1)))
            .count()
            .toStream()
            .map((window, count) -> KeyValue.pair(window.key(), count.toString()))
            .to("counts");
        var settings = new HashMap<String, Object>(Map.of(
            "application.id", "scan-counts",
            "bootstrap.servers", arguments[0],
            "state.dir", arguments[1],
            "default.key.serde", Serdes.StringSerde.class,
            "default.value.serde", Serdes.StringSerde.class));
        for (int at = 2; at < arguments.length; at++) settings.put(arguments[at].split("=")[0], arguments[at].split("=")[1]);
        var streams = new KafkaStreams(topology.build(), new StreamsConfig(settings));
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }
}
