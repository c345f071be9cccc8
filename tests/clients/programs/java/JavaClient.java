// Apache Kafka's own Java client, speaking the contract in ../../README.md.

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.*;
import org.apache.kafka.common.serialization.*;

public class JavaClient {
    static final ObjectMapper JSON = new ObjectMapper();
    static final Properties settings = new Properties();
    static JsonNode job;
    static String topic;

    public static void main(String[] args) throws Exception {
        job = JSON.readTree(args[0]);
        topic = job.get("topic").asText();
        settings.put("bootstrap.servers", job.get("bootstrap").asText());
        if (job.has("login")) logIn(job.get("login"));
        switch (job.get("mode").asText()) {
            case "create" -> {
                var created = new NewTopic(topic, Optional.of(job.get("partitions").asInt()), Optional.empty());
                try (var admin = Admin.create(settings)) { admin.createTopics(List.of(created)).all().get(); }
            }
            case "delete" -> {
                try (var admin = Admin.create(settings)) { admin.deleteTopics(List.of(topic)).all().get(); }
            }
            case "delete-group" -> {
                var groups = List.of(job.get("group").asText());
                try (var admin = Admin.create(settings)) { admin.deleteConsumerGroups(groups).all().get(); }
            }
            case "transact" -> {
                settings.put("transactional.id", topic);
                try (var producer = producer()) { producer.initTransactions(); }
            }
            case "elect", "reassign", "quota" -> administer(job.get("mode").asText());
            case "share" -> {
                settings.put("group.id", job.get("group").asText());
                try (var consumer = new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                    consumer.subscribe(List.of(topic));
                    while (true) consumer.poll(Duration.ofMillis(100));
                }
            }
            case "transactions" -> transactions();
            case "copy" -> copy();
            case "produce" -> produce();
            case "consume" -> consume();
            case "replay" -> replay();
            case "seek" -> seek();
            default -> throw new IllegalArgumentException("unknown mode in " + job);
        }
    }

    static void administer(String call) throws Exception {
        var partition = new TopicPartition(topic, 0);
        var replicas = Optional.of(new NewPartitionReassignment(List.of(0, 1, 2)));
        var van = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "van"));
        var quota = new ClientQuotaAlteration(van, List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e6)));
        try (var admin = Admin.create(settings)) {
            switch (call) {
                case "elect" -> admin.electLeaders(ElectionType.PREFERRED, Set.of(partition)).all().get();
                case "reassign" -> admin.alterPartitionReassignments(Map.of(partition, replicas)).all().get();
                default -> admin.alterClientQuotas(List.of(quota)).all().get();
            }
        }
    }

    static void logIn(JsonNode login) {
        settings.put("security.protocol", "SASL_SSL");
        settings.put("ssl.truststore.type", "PEM");
        settings.put("ssl.truststore.location", login.get("ca").asText());
        if (login.has("certificate")) {
            settings.put("security.protocol", "SSL");
            settings.put("ssl.keystore.type", "PEM");
            settings.put("ssl.keystore.location", login.get("certificate").asText());
            return;
        }
        var mechanism = login.get("mechanism").asText();
        settings.put("sasl.mechanism", mechanism);
        if (login.has("endpoint")) {
            var oauth = "org.apache.kafka.common.security.oauthbearer.OAuthBearer";
            System.setProperty("org.apache.kafka.sasl.oauthbearer.allowed.urls", login.get("endpoint").asText());
            settings.put("sasl.oauthbearer.token.endpoint.url", login.get("endpoint").asText());
            settings.put("sasl.oauthbearer.client.credentials.client.id", login.get("user").asText());
            settings.put("sasl.oauthbearer.client.credentials.client.secret", login.get("password").asText());
            settings.put("sasl.login.callback.handler.class", oauth + "LoginCallbackHandler");
            settings.put("sasl.jaas.config", oauth + "LoginModule required;");
            return;
        }
        var module = mechanism.equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule";
        settings.put("sasl.jaas.config", "org.apache.kafka.common.security.%s required username=%s password=%s;"
            .formatted(module, login.get("user"), login.get("password")));
    }

    static void produce() throws IOException {
        settings.put("compression.type", job.path("codec").asText("none"));
        job.path("settings").properties().forEach(each -> settings.put(each.getKey(), each.getValue().asText()));
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (var producer = producer()) {
            for (String line; (line = input.readLine()) != null; ) {
                for (var given : JSON.readTree(line)) {
                    var key = given.get("key").asText();
                    var record = new ProducerRecord<>(
                        topic, null, given.get("timestamp").asLong(), key, given.get("value").asText());
                    record.headers().add("origin", given.get("header").asText().getBytes(UTF_8));
                    producer.send(record, (at, error) -> emit(error == null
                        ? Map.of("event", "acked", "key", key, "partition", at.partition(), "offset", at.offset())
                        : Map.of("event", "failed", "key", key, "error", error.toString())));
                }
                if (job.path("flush").asBoolean(true)) producer.flush();
            }
        }
    }

    static void transactions() throws IOException {
        settings.put("transactional.id", job.get("id").asText());
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (var producer = producer()) {
            producer.initTransactions();
            for (String line; (line = input.readLine()) != null; emit(Map.of("event", "done"))) {
                var step = JSON.readTree(line);
                switch (step.path("end").asText()) {
                    case "commit" -> producer.commitTransaction();
                    case "abort" -> producer.abortTransaction();
                    default -> {
                        producer.beginTransaction();
                        for (var given : step.get("begin")) {
                            producer.send(new ProducerRecord<>(topic, given.get("key").asText(), given.get("value").asText()));
                        }
                        producer.flush();
                    }
                }
            }
        }
    }

    static void copy() {
        settings.putAll(Map.of("transactional.id", job.get("id").asText(), "transaction.timeout.ms", 10_000));
        settings.putAll(Map.of("group.id", job.get("group").asText(), "auto.offset.reset", "earliest"));
        settings.putAll(Map.of("isolation.level", "read_committed", "enable.auto.commit", false, "max.poll.records", 50));
        if (job.has("assignor")) settings.put("group.protocol", "consumer");
        else settings.putAll(Map.of("session.timeout.ms", 6000, "heartbeat.interval.ms", 1000));
        var input = watchInput();
        try (var producer = producer(); var consumer = consumer()) {
            producer.initTransactions();
            consumer.subscribe(List.of(topic));
            while (!input.isDone()) {
                var records = consumer.poll(Duration.ofMillis(100));
                if (records.isEmpty()) continue;
                producer.beginTransaction();
                records.forEach(it -> producer.send(new ProducerRecord<>(job.get("output").asText(), it.key(), it.value())));
                producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
                producer.commitTransaction();
            }
        }
    }

    static void consume() {
        settings.put("group.id", job.get("group").asText());
        if (!job.has("default_reset")) settings.put("auto.offset.reset", "earliest");
        if (job.has("rack")) settings.put("client.rack", job.get("rack").asText());
        if (job.has("instance")) settings.put("group.instance.id", job.get("instance").asText());
        var assignor = job.path("assignor").asText();
        switch (assignor) {
            case "cooperative" -> settings.put("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
            case "uniform", "range" -> settings.putAll(Map.of("group.protocol", "consumer", "group.remote.assignor", assignor));
            default -> {}
        }
        try (var consumer = consumer()) {
            var listener = new ConsumerRebalanceListener() {
                public void onPartitionsAssigned(Collection<TopicPartition> assigned) {}

                public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
                    revoked.forEach(each -> emit(Map.of("event", "revoked", "partition", each.partition())));
                }
            };
            if (job.has("pattern")) consumer.subscribe(new SubscriptionPattern(job.get("pattern").asText()), listener);
            else consumer.subscribe(List.of(topic), listener);
            readUntilInputEnds(consumer);
        }
    }

    static void replay() {
        settings.put("group.id", job.get("group").asText());
        settings.put("auto.offset.reset", "earliest");
        try (var consumer = consumer()) {
            consumer.subscribe(List.of(topic));
            for (int left = job.get("count").asInt(); left > 0; ) left -= consumer.poll(Duration.ofMillis(100)).count();
            consumer.commitSync();
            consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
            consumer.commitSync();
            consumer.committed(consumer.assignment());
            readUntilInputEnds(consumer);
        }
    }

    static void seek() {
        var partition = new TopicPartition(topic, job.get("partition").asInt());
        try (var consumer = consumer()) {
            var found = consumer.offsetsForTimes(Map.of(partition, job.get("timestamp").asLong()));
            consumer.assign(List.of(partition));
            consumer.seek(partition, found.get(partition).offset());
            readUntilInputEnds(consumer);
        }
    }

    static FutureTask<?> watchInput() {
        var input = new FutureTask<>(System.in::readAllBytes);
        var watcher = new Thread(input);
        watcher.setDaemon(true);
        watcher.start();
        return input;
    }

    static void readUntilInputEnds(Consumer<String, String> consumer) {
        var input = watchInput();
        while (!input.isDone()) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                emit(Map.of("event", "record", "partition", record.partition(), "offset", record.offset(),
                    "timestamp", record.timestamp(), "key", record.key(), "value", record.value(),
                    "header", new String(record.headers().lastHeader("origin").value(), UTF_8)));
            }
        }
    }

    static Producer<String, String> producer() {
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    static Consumer<String, String> consumer() {
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    static void emit(Map<String, ?> event) {
        System.out.println(JSON.valueToTree(event).toString());
    }
}
