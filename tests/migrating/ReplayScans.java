// A Spring listener that reads COUNT scans, seeks back to the start once, and reads on. It commits after each
// poll, which is Spring's default, and copies what it reads to the topic "seen".
// usage: ReplayScans BOOTSTRAP COUNT

import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.AbstractConsumerSeekAware;
import org.springframework.kafka.listener.CommonContainerStoppingErrorHandler;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.KafkaMessageListenerContainer;
import org.springframework.kafka.listener.MessageListener;

public class ReplayScans extends AbstractConsumerSeekAware implements MessageListener<String, String> {
    KafkaTemplate<String, String> seen;
    int untilTheSeek;

    @Override
    public void onMessage(ConsumerRecord<String, String> scan) {
        seen.send("seen", scan.key(), scan.value());
        if (--untilTheSeek == 0) {
            seekToBeginning();
        }
    }

    public static void main(String[] arguments) {
        Map<String, Object> cluster = Map.of("bootstrap.servers", arguments[0]);
        var listener = new ReplayScans();
        listener.untilTheSeek = Integer.parseInt(arguments[1]);
        listener.seen = new KafkaTemplate<>(
            new DefaultKafkaProducerFactory<>(cluster, new StringSerializer(), new StringSerializer()));

        var consumers = new DefaultKafkaConsumerFactory<>(cluster, new StringDeserializer(), new StringDeserializer());
        consumers.updateConfigs(Map.of("auto.offset.reset", "earliest", "max.poll.records", 50));
        var settings = new ContainerProperties("scans");
        settings.setGroupId("spring");
        settings.setMessageListener(listener);
        var container = new KafkaMessageListenerContainer<>(consumers, settings);
        // A commit that fails would otherwise only be logged.
        container.setCommonErrorHandler(new CommonContainerStoppingErrorHandler());
        Runtime.getRuntime().addShutdownHook(new Thread(container::stop));
        container.start();
    }
}
