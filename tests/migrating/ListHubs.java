// Loads a global table from the topic "hubs", and writes its keys to a file. It writes none if Streams fails to start.
// usage: ListHubs BOOTSTRAP STATE_DIR FILE

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.QueryableStoreTypes;

public class ListHubs {
    public static void main(String[] arguments) throws Exception {
        var topology = new StreamsBuilder();
        topology.globalTable("hubs", Materialized.as("hubs"));
        var settings = Map.of(
            "application.id", "list-hubs",
            "bootstrap.servers", arguments[0],
            "state.dir", arguments[1],
            "default.key.serde", Serdes.StringSerde.class,
            "default.value.serde", Serdes.StringSerde.class);
        try (var streams = new KafkaStreams(topology.build(), new StreamsConfig(settings))) {
            // It returns once global tables are loaded.
            streams.start();
            var keys = new ArrayList<String>();
            var table = StoreQueryParameters.fromNameAndType("hubs", QueryableStoreTypes.<String, String>keyValueStore());
            try (var all = streams.store(table).all()) {
                all.forEachRemaining(it -> keys.add(it.key));
            }
            Files.write(Path.of(arguments[2]), keys);
        }
    }
}
