// Three Go clients, speaking the contract in ../../README.md. The first argument picks one.
package main

import (
	"context"
	"encoding/json"
	"io"
	"iter"
	"log"
	"os"
	"strings"
	"sync"
)

var job struct {
	Mode, Bootstrap, Topic, Codec, Acks, Group, Assignor, Instance, Rack, Pattern string
	Partitions, Partition, Wait                                                   int32
	ID, Output                                                                    string
	Idempotent                                                                    bool
	DefaultReset                                                                  bool `json:"default_reset"`
	Timestamp                                                                     int64
	Count                                                                         int
	Login                                                                         *struct{ User, Password, Mechanism, CA, Certificate, Endpoint string }
}

type record struct {
	Key, Value, Header string
	Timestamp          int64
}

type modes map[string]func()

var background = context.Background()

func main() {
	check(json.Unmarshal([]byte(os.Args[2]), &job))
	clients := map[string]modes{"franz-go": franzModes, "sarama": saramaModes, "kafka-go": kafkaGoModes}
	clients[os.Args[1]][job.Mode]()
}

func brokers() []string { return strings.Split(job.Bootstrap, ",") }

// inputLines yields the records of each line of input.
func inputLines() iter.Seq[[]record] {
	return func(yield func([]record) bool) {
		for input := json.NewDecoder(os.Stdin); input.More(); {
			var records []record
			check(input.Decode(&records))
			if !yield(records) {
				return
			}
		}
	}
}

// untilInputEnds returns a context that is cancelled when the input ends.
func untilInputEnds() context.Context {
	ctx, cancel := context.WithCancel(background)
	go func() {
		io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	return ctx
}

type event map[string]any

var output sync.Mutex

func emit(e event) {
	output.Lock()
	defer output.Unlock()
	check(json.NewEncoder(os.Stdout).Encode(e))
}

func emitOutcome(key []byte, partition int32, offset int64, err error) {
	if err != nil {
		emit(event{"event": "failed", "key": string(key), "error": err.Error()})
	} else {
		emit(event{"event": "acked", "key": string(key), "partition": partition, "offset": offset})
	}
}

func emitRecord(partition int32, offset, timestamp int64, key, value, header []byte) {
	emit(event{"event": "record", "partition": partition, "offset": offset, "timestamp": timestamp,
		"key": string(key), "value": string(value), "header": string(header)})
}

func emitRevoked(partitions []int32) {
	for _, partition := range partitions {
		emit(event{"event": "revoked", "partition": partition})
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
