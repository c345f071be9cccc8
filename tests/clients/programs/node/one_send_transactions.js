// A transactional KafkaJS producer that retries no send. Each line of input is the value of one transaction's record.
// It prints how that transaction ended.

const readline = require("node:readline");
const { Kafka, logLevel } = require("kafkajs");

const [bootstrap, topic] = process.argv.slice(2);
const kafka = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING, requestTimeout: 300_000, retry: { retries: 20 } });

// It refuses to be idempotent with no retries, so the second attempt at a send fails instead.
let attempts;
const createPartitioner = () => () => {
  if (attempts++) throw Object.assign(new Error("given up"), { retriable: false });
  return 0;
};

async function main() {
  const producer = kafka.producer({ transactionalId: topic, idempotent: true, createPartitioner });
  await producer.connect();
  for await (const value of readline.createInterface({ input: process.stdin })) {
    const transaction = await producer.transaction();
    attempts = 0;
    const error = await transaction.send({ topic, messages: [{ value }] }).then(() => null, (it) => it);
    await (error ? transaction.abort() : transaction.commit());
    console.log(error ? `aborted: ${error.type ?? error.message}` : "committed");
  }
}

main();
