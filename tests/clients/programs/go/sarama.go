package main

import (
	"errors"
	"log"
	"time"

	"github.com/IBM/sarama"
)

var saramaModes = modes{
	"create": func() {
		detail := sarama.TopicDetail{NumPartitions: job.Partitions, ReplicationFactor: -1}
		admin := saramaAdmin()
		check(admin.CreateTopic(job.Topic, &detail, false))
		must(admin.ListTopics())
	},
	"delete": func() { check(saramaAdmin().DeleteTopic(job.Topic)) },
	"transact": func() {
		config := sarama.NewConfig()
		config.Producer.Transaction.ID = job.Topic
		config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
		check(must(sarama.NewAsyncProducer(brokers(), config)).BeginTxn())
	},
	"elect": func() {
		results := must(saramaAdmin().ElectLeaders(sarama.PreferredElection, map[string][]int32{job.Topic: {0}}))
		log.Fatal(*results[job.Topic][0].ErrorMessage)
	},
	"reassign": func() { check(saramaAdmin().AlterPartitionReassignments(job.Topic, [][]int32{{0, 1, 2}})) },
	"quota": func() {
		van := []sarama.QuotaEntityComponent{{EntityType: sarama.QuotaEntityClientID, Name: "van"}}
		check(saramaAdmin().AlterClientQuotas(van, sarama.ClientQuotasOp{Key: "producer_byte_rate", Value: 1e6}, false))
	},
	"old_format": func() {
		config := sarama.NewConfig()
		config.Version, config.Producer.Return.Successes = sarama.V0_10_2_0, true
		_, _, err := must(sarama.NewSyncProducer(brokers(), config)).SendMessage(&sarama.ProducerMessage{Topic: job.Topic})
		check(err)
	},
	"old_fetch": func() {
		config := sarama.NewConfig()
		config.Version, config.Consumer.Return.Errors = sarama.V0_10_2_0, true
		log.Fatal(<-must(must(sarama.NewConsumer(brokers(), config)).ConsumePartition(job.Topic, 0, sarama.OffsetOldest)).Errors())
	},
	"produce": saramaProduce,
	"consume": saramaConsume,
	"seek": func() {
		client := must(sarama.NewClient(brokers(), nil))
		offset := must(client.GetOffset(job.Topic, job.Partition, job.Timestamp))
		reader := must(must(sarama.NewConsumerFromClient(client)).ConsumePartition(job.Topic, job.Partition, offset))
		go func() {
			for m := range reader.Messages() {
				saramaEmit(m)
			}
		}()
		<-untilInputEnds().Done()
	},
}

func saramaAdmin() sarama.ClusterAdmin { return must(sarama.NewClusterAdmin(brokers(), nil)) }

func saramaProduce() {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true // SyncProducer insists on it.
	if job.Idempotent {
		config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	}
	if job.Codec != "" {
		check(config.Producer.Compression.UnmarshalText([]byte(job.Codec)))
	}
	producer := must(sarama.NewSyncProducer(brokers(), config))
	defer producer.Close()
	for line := range inputLines() {
		var messages []*sarama.ProducerMessage
		for _, r := range line {
			messages = append(messages, &sarama.ProducerMessage{
				Topic: job.Topic, Key: sarama.StringEncoder(r.Key), Value: sarama.StringEncoder(r.Value),
				Timestamp: time.UnixMilli(r.Timestamp),
				Headers:   []sarama.RecordHeader{{Key: []byte("origin"), Value: []byte(r.Header)}},
			})
		}
		var failures sarama.ProducerErrors
		if err := producer.SendMessages(messages); !errors.As(err, &failures) {
			check(err)
		}
		failed := map[*sarama.ProducerMessage]error{}
		for _, failure := range failures {
			failed[failure.Msg] = failure.Err
		}
		for _, m := range messages {
			emitOutcome(must(m.Key.Encode()), m.Partition, m.Offset, failed[m])
		}
	}
}

func saramaConsume() {
	config := sarama.NewConfig()
	if !job.DefaultReset {
		config.Consumer.Offsets.Initial = sarama.OffsetOldest
	}
	config.Consumer.Group.InstanceId = job.Instance
	config.RackID = job.Rack
	if job.Assignor == "cooperative" {
		config.Consumer.Group.Rebalance.GroupStrategies = []sarama.BalanceStrategy{sarama.NewBalanceStrategyCooperativeSticky()}
	}
	group := must(sarama.NewConsumerGroup(brokers(), job.Group, config))
	defer group.Close()
	// Consume returns at every rebalance, and whenever it loses the coordinator.
	for ctx := untilInputEnds(); ctx.Err() == nil; {
		if err := group.Consume(ctx, []string{job.Topic}, saramaHandler{}); err != nil {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

type saramaHandler struct{}

func (saramaHandler) Setup(sarama.ConsumerGroupSession) error { return nil }

func (saramaHandler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (saramaHandler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for m := range claim.Messages() {
		session.MarkMessage(m, "")
		saramaEmit(m)
	}
	emitRevoked([]int32{claim.Partition()})
	return nil
}

func saramaEmit(m *sarama.ConsumerMessage) {
	emitRecord(m.Partition, m.Offset, m.Timestamp.UnixMilli(), m.Key, m.Value, m.Headers[0].Value)
}
