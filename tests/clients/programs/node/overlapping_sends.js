// An idempotent KafkaJS producer. Each line of input is the messages of one send, which waits for no other.
// It prints each send's outcome when that is known.

const readline = require("node:readline");
const { Kafka, logLevel } = require("kafkajs");

const [bootstrap, topic, firstRetryMs, retries] = process.argv.slice(2);
const kafka = new Kafka({ brokers: bootstrap.split(","), logLevel: logLevel.NOTHING, requestTimeout: 300_000 });

async function main() {
  const retry = { retries: Number(retries), initialRetryTime: Number(firstRetryMs), multiplier: 1 };
  const producer = kafka.producer({ idempotent: true, metadataMaxAge: 1, retry });
  await producer.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    producer.send({ topic, messages: JSON.parse(line) }).then(
      () => console.log("acknowledged"),
      (error) => console.log(String(error)),
    );
  }
}

main();
