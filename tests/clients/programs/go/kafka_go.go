package main

import (
	"errors"
	"log"
	"time"

	"github.com/segmentio/kafka-go"
)

var kafkaGoModes = modes{
	"create": func() {
		topics := []kafka.TopicConfig{{Topic: job.Topic, NumPartitions: int(job.Partitions), ReplicationFactor: -1}}
		check(must(kafkaGoClient().CreateTopics(background, &kafka.CreateTopicsRequest{Topics: topics})).Errors[job.Topic])
	},
	"delete": func() {
		request := kafka.DeleteTopicsRequest{Topics: []string{job.Topic}}
		check(must(kafkaGoClient().DeleteTopics(background, &request)).Errors[job.Topic])
	},
	"transact": func() {
		request := kafka.InitProducerIDRequest{TransactionalID: job.Topic, TransactionTimeoutMs: 60000}
		check(must(kafkaGoClient().InitProducerID(background, &request)).Error)
	},
	"elect": func() {
		request := kafka.ElectLeadersRequest{Topic: job.Topic, Partitions: []int{0}}
		check(must(kafkaGoClient().ElectLeaders(background, &request)).PartitionResults[0].Error)
	},
	"reassign": func() {
		replicas := []kafka.AlterPartitionReassignmentsRequestAssignment{{BrokerIDs: []int{0, 1, 2}}}
		request := kafka.AlterPartitionReassignmentsRequest{Topic: job.Topic, Assignments: replicas}
		check(must(kafkaGoClient().AlterPartitionReassignments(background, &request)).Error)
	},
	"produce": kafkaGoProduce,
	"consume": func() {
		wait := time.Duration(job.Wait) * time.Millisecond // Zero means the default.
		kafkaGoRead(kafka.NewReader(kafka.ReaderConfig{Brokers: brokers(), Topic: job.Topic, GroupID: job.Group, MaxWait: wait}))
	},
	"seek": func() {
		reader := kafka.NewReader(kafka.ReaderConfig{Brokers: brokers(), Topic: job.Topic, Partition: int(job.Partition)})
		check(reader.SetOffsetAt(background, time.UnixMilli(job.Timestamp)))
		kafkaGoRead(reader)
	},
}

func kafkaGoClient() *kafka.Client { return &kafka.Client{Addr: kafka.TCP(brokers()...)} }

func kafkaGoProduce() {
	writer := kafka.Writer{Addr: kafka.TCP(brokers()...), Topic: job.Topic}
	defer writer.Close()
	if job.Codec != "" {
		check(writer.Compression.UnmarshalText([]byte(job.Codec)))
	}
	if job.Acks != "" {
		check(writer.RequiredAcks.UnmarshalText([]byte(job.Acks)))
	}
	for line := range inputLines() {
		var messages []kafka.Message
		for _, r := range line {
			messages = append(messages, kafka.Message{
				Key: []byte(r.Key), Value: []byte(r.Value), Time: time.UnixMilli(r.Timestamp),
				Headers: []kafka.Header{{Key: "origin", Value: []byte(r.Header)}},
			})
		}
		err := writer.WriteMessages(background, messages...)
		var each kafka.WriteErrors
		errors.As(err, &each)
		for i, r := range line {
			if each != nil {
				err = each[i]
			}
			if err != nil {
				emit(event{"event": "failed", "key": r.Key, "error": err.Error()})
			} else {
				emit(event{"event": "acked", "key": r.Key})
			}
		}
	}
}

func kafkaGoRead(reader *kafka.Reader) {
	defer reader.Close()
	for ctx := untilInputEnds(); ctx.Err() == nil; {
		// Not ReadMessage, which drops the record in hand if its commit fails.
		m, err := reader.FetchMessage(ctx)
		if err == nil {
			// It hands over a transaction's markers, on Kafka too.
			if string(m.Key) == "\x00\x00\x00\x01" && len(m.Headers) == 0 {
				m.Headers = []kafka.Header{{}}
			}
			emitRecord(int32(m.Partition), m.Offset, m.Time.UnixMilli(), m.Key, m.Value, m.Headers[0].Value)
			if reader.Config().GroupID != "" {
				err = reader.CommitMessages(background, m)
			}
		}
		if err != nil && ctx.Err() == nil {
			log.Print(err) // The reader reports a lost connection, and then reconnects.
		}
	}
}
