// KafkaJS, speaking the contract in ../../README.md.

const readline = require("node:readline");
const { Kafka, CompressionTypes, Partitioners, logLevel } = require("kafkajs");

const job = JSON.parse(process.argv[2]);
const { topic } = job;
const kafka = new Kafka({
  brokers: job.bootstrap.split(","),
  // Its own logger writes to standard output, which is for events.
  logLevel: logLevel.WARN,
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
});

const emit = (event, fields) => console.log(JSON.stringify({ event, ...fields }));

const emitRecord = (partition, message) =>
  emit("record", {
    partition,
    offset: Number(message.offset),
    timestamp: Number(message.timestamp),
    key: String(message.key),
    value: String(message.value),
    header: String(message.headers.origin),
  });

const inputEnds = () => new Promise((resolve) => process.stdin.on("end", resolve).resume());

async function using(client, work) {
  await client.connect();
  const result = await work(client);
  await client.disconnect();
  return result;
}

// When the list of brokers changes, KafkaJS waits for its fetchers to end, and starts new ones. If `disconnect` comes
// meanwhile, nothing stops those, and they spin for good. So it is called only while no fetcher may have ended.
function usingConsumer(work) {
  const consumer = kafka.consumer({ groupId: job.group });
  const { FETCH, FETCH_START, CRASH } = consumer.events;
  const resting = new Set();
  consumer.on(FETCH, ({ payload }) => resting.add(payload.nodeId));
  consumer.on(FETCH_START, ({ payload }) => resting.delete(payload.nodeId));
  return using(consumer, async () => {
    await work(consumer);
    if (resting.size > 0) await new Promise((resolve) => [FETCH_START, CRASH].forEach((it) => consumer.on(it, resolve)));
  });
}

// The default partitioner, watched: `send` tells only the first offset of each partition.
const partitionOf = new Map();
function createPartitioner() {
  const choose = Partitioners.DefaultPartitioner();
  return (asked) => partitionOf.set(asked.message.key, choose(asked)).get(asked.message.key);
}

function report(messages, answers) {
  const next = new Map(answers.map(({ partition, baseOffset }) => [partition, Number(baseOffset)]));
  for (const { key } of messages) {
    const partition = partitionOf.get(key);
    if (next.has(partition)) {
      emit("acked", { key, partition, offset: next.get(partition) });
      next.set(partition, next.get(partition) + 1);
    } else {
      // A retry skips every broker that has already answered, even one that has since taken over
      // the failed partition. `send` then succeeds, though no broker acknowledged these records.
      console.error(`KafkaJS dropped ${key}`);
      emit("failed", { key, error: "no broker answered for its partition" });
    }
  }
}

async function produce(producer) {
  const compression = job.codec ? CompressionTypes[job.codec.toUpperCase()] : CompressionTypes.None;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const messages = JSON.parse(line).map(({ header, ...rest }) => ({ ...rest, headers: { origin: header } }));
    await producer.send({ topic, compression, messages }).then(
      (answers) => report(messages, answers),
      (error) => messages.forEach(({ key }) => emit("failed", { key, error: String(error) })),
    );
  }
}

// KafkaJS reads only as a member of a group, so a seek leaves the other partitions at their ends.
async function read(consumer, seek) {
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || fail(payload.error));
  await consumer.subscribe({ topic, fromBeginning: !seek && !job.default_reset });
  const running = consumer.run({
    // A seek that is committed is read back, and another broker's fetcher can overwrite it with an older answer.
    autoCommit: job.mode !== "seek",
    eachMessage: async ({ partition, message }) => emitRecord(partition, message),
  });
  if (seek) consumer.seek({ topic, ...seek });
  await running;
  await inputEnds();
}

async function run(consumer, options) {
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || fail(payload.error));
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run(options);
  await inputEnds();
}

// Without `autoCommit` it keeps its own position.
function replay(consumer) {
  let left = job.count;
  const partitions = new Set();
  async function eachMessage({ partition, message }) {
    await consumer.commitOffsets([{ topic, partition, offset: String(Number(message.offset) + 1) }]);
    partitions.add(partition);
    if (--left < 0) emitRecord(partition, message);
    if (left === 0) partitions.forEach((partition) => consumer.seek({ topic, partition, offset: "0" }));
  }
  return run(consumer, { autoCommit: false, eachMessage });
}

// The second record of each partition fails once, and is to be tried again.
function retry(consumer) {
  const failed = new Set();
  async function eachBatch({ batch: { partition, messages } }) {
    for (const message of messages) {
      if (message.offset === "1" && !failed.has(partition)) {
        failed.add(partition);
        return consumer.seek({ topic, partition, offset: message.offset });
      }
      emitRecord(partition, message);
    }
  }
  return run(consumer, { eachBatch });
}

const transactional = () =>
  kafka.producer({ createPartitioner, transactionalId: job.id, idempotent: true, maxInFlightRequests: 1, transactionTimeout: 30000 });

async function transactions(producer) {
  let transaction;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const step = JSON.parse(line);
    if (step.begin) {
      transaction = await producer.transaction();
      await transaction.send({ topic, messages: step.begin.map(({ key, value }) => ({ key, value })) });
    } else if (step.offset) {
      await transaction.sendOffsets({ consumerGroupId: job.group, topics: [{ topic, partitions: [{ partition: 0, offset: step.offset }] }] });
    } else {
      await transaction[step.end]();
    }
    emit("done");
  }
}

// Only its transactional id can fence it, and it asks for no stable offsets. So it reads those only once,
// when the id's earlier transactions have ended.
async function copy(producer) {
  await (await producer.transaction()).abort();
  const consumer = kafka.consumer({ groupId: job.group, sessionTimeout: 6000, heartbeatInterval: 1000, maxWaitTimeInMs: 100 });
  let joins = 0;
  consumer.on(consumer.events.GROUP_JOIN, () => joins++ && fail("it has joined its group again"));
  consumer.on(consumer.events.CRASH, ({ payload }) => fail(payload.error));
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  const described = await using(kafka.admin(), (admin) => admin.fetchTopicMetadata({ topics: [job.output] }));
  const partitionMetadata = described.topics[0].partitions;
  async function copyBatch({ partition, messages }, offset) {
    const transaction = await producer.transaction();
    // One partition in a call, since a send to several can drop records without a word, on Kafka too (docs/clients.md).
    const partitioner = createPartitioner();
    const copies = messages.map(({ key, value }) => {
      const message = { key, value };
      return { ...message, partition: partitioner({ topic: job.output, partitionMetadata, message }) };
    });
    for (const target of new Set(copies.map((it) => it.partition))) {
      await transaction.send({ topic: job.output, messages: copies.filter((it) => it.partition === target) });
    }
    await transaction.sendOffsets({ consumerGroupId: job.group, topics: [{ topic, partitions: [{ partition, offset }] }] });
    await transaction.commit();
  }
  // It has a fetcher for each broker, and they must not share a transaction.
  let last = Promise.resolve();
  const eachBatch = ({ batch }) => (last = last.then(() => copyBatch(batch, String(Number(batch.lastOffset()) + 1))).catch(fail));
  await consumer.run({ autoCommit: false, eachBatch });
  await inputEnds();
}

function fail(error) {
  console.error(error);
  process.exit(1);
}

const modes = {
  create: () => using(kafka.admin(), (admin) => admin.createTopics({ topics: [{ topic, numPartitions: job.partitions }] })),
  delete: () => using(kafka.admin(), (admin) => admin.deleteTopics({ topics: [topic] })),
  transact: () => using(kafka.producer({ transactionalId: topic }), (producer) => producer.transaction()),
  transactions: () => using(transactional(), transactions),
  copy: () => using(transactional(), copy),
  reassign: () =>
    using(kafka.admin(), (admin) =>
      admin.alterPartitionReassignments({ topics: [{ topic, partitionAssignment: [{ partition: 0, replicas: [0, 1, 2] }] }] }),
    ),
  produce: () => using(kafka.producer({ createPartitioner, idempotent: Boolean(job.idempotent) }), produce),
  consume: () => usingConsumer(read),
  replay: () => usingConsumer(replay),
  retry: () => usingConsumer(retry),
  jump: () => usingConsumer((reader) => read(reader, { partition: job.partition, offset: String(job.offset) })),
  reset: () => using(kafka.admin(), (admin) => admin.resetOffsets({ groupId: job.group, topic, earliest: job.earliest })),
  async seek() {
    const found = await using(kafka.admin(), (admin) => admin.fetchTopicOffsetsByTimestamp(topic, job.timestamp));
    console.error(`KafkaJS found ${JSON.stringify(found)}`);
    await usingConsumer((reader) => read(reader, found.find(({ partition }) => partition === job.partition)));
  },
};

modes[job.mode]().then(() => process.stdout.write("", () => process.exit(0)), fail);
