// Idempotent producers, which retry for ever. So in the end each record that was sent has been acknowledged.

package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	value          = `{"scan":"0000000000000000","event":"sorted","hub":"north","service":"next day","state":"on time"}`
	partitionsEach = 40
	flushPatience  = 120 * time.Second
)

var codecs = []kgo.CompressionCodec{kgo.NoCompression(), kgo.NoCompression(), kgo.SnappyCompression(), kgo.Lz4Compression()}

type sum struct {
	count  int64
	digest uint64
}

// What all producers have been told of one partition.
type acked struct {
	sync.Mutex
	blocks map[int64]sum
	total  int64
	last   int64 // The highest offset, or -1.
}

type acks []*acked

func newAcks() (all acks) {
	for range plan.Partitions {
		all = append(all, &acked{blocks: map[int64]sum{}, last: -1})
	}
	return all
}

func (all acks) add(r *kgo.Record) {
	a, first, hashed := all[r.Partition], rank(r.Offset)/block*block, hash(r)
	a.Lock()
	defer a.Unlock()
	before := a.blocks[first]
	a.blocks[first] = sum{before.count + 1, before.digest + hashed}
	a.total, a.last = a.total+1, max(a.last, r.Offset)
}

func (a *acked) read() (total, last int64) {
	a.Lock()
	defer a.Unlock()
	return a.total, a.last
}

func (all acks) record() {
	for partition, a := range all {
		for first, sum := range a.blocks {
			record("acks", now(), event{"partition": name(int32(partition)), "rank": first, "count": sum.count, "digest": sum.digest})
		}
	}
}

// Records the rate, each second.
func (all acks) count(ctx context.Context) {
	for start, before := now(), int64(0); rest(ctx, time.Second); start = now() {
		var total int64
		for _, a := range all {
			count, _ := a.read()
			total += count
		}
		record("rate", start, event{"count": total - before})
		before = total
	}
}

func produce(ctx context.Context, id int, acks acks) {
	client := fmt.Sprint("freight-producer-", id)
	producer := connect(client,
		kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerLinger(5*time.Millisecond),
		kgo.MaxBufferedRecords(50_000),
		kgo.ProducerBatchCompression(codecs[id%len(codecs)]),
		kgo.ProducerOnDataLossDetected(func(_ string, partition int32) {
			failed(client, "found records lost in "+name(partition))
		}))
	defer producer.Close()
	var hasFailed atomic.Bool
	delivered := func(r *kgo.Record, err error) {
		if err == nil {
			acks.add(r)
		} else if !hasFailed.Swap(true) {
			failed(client, fmt.Sprint(name(r.Partition), ": ", err))
		}
	}

	var numbers [partitionsEach]uint32
	each := min(partitionsEach, int(plan.Partitions))
	rate, due := plan.Rate/float64(plan.Producers), 0.0
	for last := time.Now(); rest(ctx, 2*time.Millisecond); {
		// What a full buffer has held up for over a tenth of a second is never sent.
		due, last = min(due+time.Since(last).Seconds()*rate, rate/10+1), time.Now()
		for ; due >= 1 && producer.BufferedProduceRecords() < 49_000; due-- {
			mine := rand.IntN(each)
			bytes := append(make([]byte, 8, 8+len(value)), value...)
			putKey(bytes, uint32(id), numbers[mine])
			numbers[mine]++
			var scan [8]byte
			putKey(scan[:], rand.Uint32(), rand.Uint32())
			hex.Encode(bytes[8+len(`{"scan":"`):], scan[:])
			partition := int32((id*int(plan.Partitions)/plan.Producers + mine) % int(plan.Partitions))
			r := &kgo.Record{Topic: topic, Partition: partition, Key: bytes[:8], Value: bytes[8:], Timestamp: last}
			producer.Produce(context.Background(), r, delivered)
		}
	}
	patience, cancel := context.WithTimeout(context.Background(), flushPatience)
	defer cancel()
	if err := producer.Flush(patience); err != nil {
		failed(client, fmt.Sprint(producer.BufferedProduceRecords(), " records were never acknowledged"))
	}
}
