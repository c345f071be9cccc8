package main

import (
	"encoding/json"
	"log"
	"os"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	sessionTimeout     = 6 * time.Second
	transactionTimeout = 10 * time.Second
)

func init() {
	franzModes["transactions"], franzModes["copy"] = franzTransactions, franzCopy
	saramaModes["transactions"], saramaModes["copy"] = saramaTransactions, saramaCopy
}

// eachStep does what each line of input asks, and says when that is done.
func eachStep(begin func(), send func([]record), end func(commit bool)) {
	for input := json.NewDecoder(os.Stdin); input.More(); emit(event{"event": "done"}) {
		var step struct {
			Begin []record
			End   string
		}
		check(input.Decode(&step))
		if step.End == "" {
			begin()
			send(step.Begin)
		} else {
			end(step.End == "commit")
		}
	}
}

func franzTransactions() {
	client := franzClient(kgo.TransactionalID(job.ID))
	defer client.Close()
	send := func(given []record) {
		var records []*kgo.Record
		for _, r := range given {
			records = append(records, &kgo.Record{Topic: job.Topic, Key: []byte(r.Key), Value: []byte(r.Value)})
		}
		check(client.ProduceSync(background, records...).FirstErr())
	}
	end := func(commit bool) { check(client.EndTransaction(background, kgo.TransactionEndTry(commit))) }
	eachStep(func() { check(client.BeginTransaction()) }, send, end)
}

func franzCopy() {
	session := must(kgo.NewGroupTransactSession(
		kgo.SeedBrokers(brokers()...), kgo.TransactionalID(job.ID), kgo.TransactionTimeout(transactionTimeout),
		kgo.ConsumerGroup(job.Group), kgo.ConsumeTopics(job.Topic), kgo.SessionTimeout(sessionTimeout),
		kgo.FetchIsolationLevel(kgo.ReadCommitted())))
	defer session.Close()
	for ctx := untilInputEnds(); ctx.Err() == nil; {
		var copies []*kgo.Record
		for _, r := range session.PollRecords(ctx, 50).Records() {
			copies = append(copies, &kgo.Record{Topic: job.Output, Key: r.Key, Value: r.Value})
		}
		if len(copies) > 0 {
			check(session.Begin())
			err := session.ProduceSync(background, copies...).FirstErr()
			must(session.End(background, err == nil))
		}
	}
}

func saramaTransactional() (sarama.Client, sarama.SyncProducer) {
	config := sarama.NewConfig()
	config.Producer.Transaction.ID, config.Producer.Transaction.Timeout = job.ID, transactionTimeout
	config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	config.Producer.Return.Successes = true
	config.Consumer.IsolationLevel, config.Consumer.Offsets.Initial = sarama.ReadCommitted, sarama.OffsetOldest
	config.Consumer.Offsets.AutoCommit.Enable = false
	return must(sarama.NewClient(brokers(), config)), must(sarama.NewSyncProducer(brokers(), config))
}

func saramaTransactions() {
	_, producer := saramaTransactional()
	defer producer.Close()
	send := func(given []record) {
		var messages []*sarama.ProducerMessage
		for _, r := range given {
			key, value := sarama.StringEncoder(r.Key), sarama.StringEncoder(r.Value)
			messages = append(messages, &sarama.ProducerMessage{Topic: job.Topic, Key: key, Value: value})
		}
		check(producer.SendMessages(messages))
	}
	end := func(commit bool) {
		if commit {
			check(producer.CommitTxn())
		} else {
			check(producer.AbortTxn())
		}
	}
	eachStep(func() { check(producer.BeginTxn()) }, send, end)
}

// It takes every partition, since only its transactional id can fence it.
func saramaCopy() {
	client, producer := saramaTransactional()
	consumer, offsets := must(sarama.NewConsumerFromClient(client)), must(sarama.NewOffsetManagerFromClient(job.Group, client))
	input := make(chan *sarama.ConsumerMessage, 50)
	for _, partition := range must(client.Partitions(job.Topic)) {
		from, _ := must(offsets.ManagePartition(job.Topic, partition)).NextOffset()
		reader := must(consumer.ConsumePartition(job.Topic, partition, from))
		go func() {
			for m := range reader.Messages() {
				input <- m
			}
			log.Fatal("the reader has ended")
		}()
	}
	for ctx := untilInputEnds(); ; {
		var read []*sarama.ConsumerMessage
		select {
		case <-ctx.Done():
			return
		case m := <-input:
			read = append(read, m)
		}
		for range len(input) {
			read = append(read, <-input)
		}
		var copies []*sarama.ProducerMessage
		ends := map[int32]int64{}
		for _, m := range read {
			key, value := sarama.ByteEncoder(m.Key), sarama.ByteEncoder(m.Value)
			copies = append(copies, &sarama.ProducerMessage{Topic: job.Output, Key: key, Value: value})
			ends[m.Partition] = m.Offset + 1
		}
		var positions []*sarama.PartitionOffsetMetadata
		for partition, end := range ends {
			positions = append(positions, &sarama.PartitionOffsetMetadata{Partition: partition, Offset: end, LeaderEpoch: -1})
		}
		check(producer.BeginTxn())
		check(producer.SendMessages(copies))
		check(producer.AddOffsetsToTxn(map[string][]*sarama.PartitionOffsetMetadata{job.Topic: positions}, job.Group))
		check(producer.CommitTxn())
	}
}
