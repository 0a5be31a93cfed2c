// Usage: node order-flow.mjs ENDPOINT TOPIC FIFO_GROUP TRANSACTION_TOPIC
// ACCESS_KEY and ACCESS_SECRET in the environment turn on TLS and signatures.
import assert from 'node:assert/strict';
import { setTimeout } from 'node:timers/promises';
import { ConsumeResult, Producer, PushConsumer } from 'rocketmq-client-nodejs';

const COMMIT = 1;
const ROLLBACK = 2;
const ORDER_COUNT = 8;
const STEPS = ['paid', 'packed', 'shipped'];

const [endpoints, topic, consumerGroup, transactionTopic] = process.argv.slice(2);
const { ACCESS_KEY: accessKey, ACCESS_SECRET: accessSecret } = process.env;
const options = { endpoints, namespace: '', requestTimeout: 20_000 };
if (accessKey) {
  Object.assign(options, { sslEnabled: true, sessionCredentials: { accessKey, accessSecret } });
}

const events = new Set();
// This client ignores the retry policy of RocketMQ's proxy, and does not repeat a failed FIFO message there.
let hasFailed = process.env.GRPC_ENDPOINTS !== undefined;
const consumer = new PushConsumer({
  ...options,
  consumerGroup,
  subscriptions: new Map([[topic, '*'], [transactionTopic, '*']]),
  messageListener: {
    async consume(message) {
      const event = message.body.toString();
      if (event === '0 paid' && !hasFailed) {
        hasFailed = true;
        return ConsumeResult.FAILURE;
      }
      events.add(event);
      return ConsumeResult.SUCCESS;
    },
  },
});
const checker = { check: async (half) => (half.body.toString().endsWith('created') ? COMMIT : ROLLBACK) };
const producer = new Producer({ ...options, topics: [topic, transactionTopic], checker });
await consumer.startup();
await producer.startup();

const sendEvent = (event, fields, transaction) =>
  producer.send({ topic: transaction ? transactionTopic : topic, body: Buffer.from(event), ...fields }, transaction);

const rejected = producer.beginTransaction();
await sendEvent('rolled back', {}, rejected);
await rejected.rollback();
await sendEvent('rolled back by its check', {}, producer.beginTransaction());
const recalled = await sendEvent('recalled', { delay: 5000 });
await producer.recallMessage(topic, recalled.recallHandle);

const expected = [];
for (let order = 0; order < ORDER_COUNT; order++) {
  const key = `order-${order}`;
  const transaction = producer.beginTransaction();
  await sendEvent(`${order} created`, { properties: new Map([['__SHARDINGKEY', key]]) }, transaction);
  if (order > 0) {
    await transaction.commit();
  }
  for (const step of STEPS) {
    await sendEvent(`${order} ${step}`, { messageGroup: key });
  }
  await sendEvent(`${order} timeout`, { delay: 6000 });
  expected.push(...['created', ...STEPS, 'timeout'].map((step) => `${order} ${step}`));
}

const deadlineMs = Date.now() + 70_000;
while (!expected.every((event) => events.has(event)) && Date.now() < deadlineMs) {
  await setTimeout(100);
}
assert.deepEqual(events, new Set(expected));
for (let order = 0; order < ORDER_COUNT; order++) {
  const steps = STEPS.map((step) => `${order} ${step}`);
  assert.deepEqual([...events].filter((event) => steps.includes(event)), steps);
}
console.log('order flow passed');
// The push consumer's shutdown would wait for its long poll.
process.exit(0);
