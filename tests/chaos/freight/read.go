// Readers outside any group: one that replays history, one for each broker that chases the acknowledgements, and the sweep.

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

func poll(ctx context.Context, consumer *kgo.Client, client string, got func(int32, []*kgo.Record)) {
	moment, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	consumer.PollFetches(moment).EachPartition(func(fetched kgo.FetchTopicPartition) {
		// A member does learn of a lost session, and joins again by itself.
		var session *kgo.ErrGroupSession
		if err := fetched.Err; errors.As(err, &session) {
			record("session_lost", now(), event{"client": client, "why": err.Error()})
		} else if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
			failed(client, fmt.Sprint(name(fetched.Partition), ": ", err))
		}
		if len(fetched.Records) > 0 {
			got(fetched.Partition, fetched.Records)
		}
	})
}

func assigned(client string, offsets map[int32]kgo.Offset, rack string) *kgo.Client {
	return connect(client, kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: offsets}), kgo.Rack(rack),
		kgo.FetchMinBytes([]int32{1, 1 << 20}[rand.IntN(2)]), kgo.FetchMaxWait(500*time.Millisecond))
}

func anyRack() string { return append([]string{""}, plan.Racks...)[rand.IntN(len(plan.Racks)+1)] }

// Reads a few partitions from somewhere in their past, and then a few others.
func replay(ctx context.Context, acks acks) {
	const client = "freight-replayer"
	for rest(ctx, time.Second) {
		offsets, stretches := map[int32]kgo.Offset{}, map[int32]*stretch{}
		for range 16 {
			partition := rand.Int32N(plan.Partitions)
			_, last := acks[partition].read()
			from := rand.Int64N(rank(max(last, 0)) + 1)
			offsets[partition] = kgo.NewOffset().At(from)
			stretches[partition] = &stretch{who: event{"client": client}, partition: partition, expected: from}
		}
		consumer := assigned(client, offsets, anyRack())
		for until := time.Now().Add(5 * time.Second); time.Now().Before(until) && rest(ctx, 100*time.Millisecond); {
			poll(ctx, consumer, client, func(partition int32, records []*kgo.Record) {
				for _, r := range records {
					stretches[partition].add(r)
				}
			})
		}
		consumer.Close()
		for _, s := range stretches {
			s.cut()
		}
	}
}

// Asks one broker, as a consumer in its rack, for the last record that anybody was acknowledged.
// It stays with a partition for as long as that broker serves it, as leader or as follower.
func chase(ctx context.Context, broker int, acks acks) {
	byName := kversion.Stable()
	byName.SetMaxKeyVersion(kmsg.Fetch.Int16(), 12)
	chaser := connect("chaser", kgo.MaxVersions(byName))
	defer chaser.Close()
	for partition := int32(0); rest(ctx, 20*time.Millisecond); {
		_, last := acks[partition].read()
		if last < 0 {
			partition = rand.Int32N(plan.Partitions)
			continue
		}
		record("reached", now(), event{"partition": name(partition), "offset": last + 1})
		wanted, request := kmsg.NewFetchRequestTopicPartition(), kmsg.NewPtrFetchRequest()
		wanted.Partition, wanted.FetchOffset, wanted.PartitionMaxBytes = partition, last, 1
		request.Rack, request.Topics = plan.Racks[broker], []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{wanted}}}
		start := now()
		response, err := request.RequestWith(ctx, chaser.SeedBrokers()[broker])
		served := err == nil && len(response.Topics) == 1
		if served {
			answer := response.Topics[0].Partitions[0]
			served = answer.ErrorCode == 0
			got := event{"error": answer.ErrorCode, "watermark": answer.HighWatermark, "records": []int{}}
			got["client"], got["asked"], got["partition"], got["offset"] = "chaser", broker, name(partition), last
			record("fetch", start, got)
		}
		if !served || rand.IntN(50) == 0 {
			partition = rand.Int32N(plan.Partitions)
		}
	}
}

// Reads every partition up to its end. The input gives those ends, and the ranks at which any other reader's
// stretches began or ended. The sweep cuts its own there too, so that each of theirs is a sum of these.
func sweep() {
	var asked struct {
		Ends []int64
		Cuts [][]int64
	}
	must(json.NewDecoder(os.Stdin).Decode(&asked))
	var sweepers sync.WaitGroup
	shares := int32(runtime.NumCPU()/2 + 1)
	for share := range shares {
		left := map[int32]*swept{}
		for partition := share; partition < plan.Partitions; partition += shares {
			if rank(asked.Ends[partition]) > 0 {
				whole := stretch{who: event{"client": plan.Sweep}, partition: partition, expected: 0}
				left[partition] = &swept{whole, asked.Ends[partition], asked.Cuts[partition], map[uint32]uint32{}}
			}
		}
		sweepers.Go(func() { sweepShare(left) })
	}
	sweepers.Wait()
}

type swept struct {
	stretch
	end  int64
	cuts []int64
	next map[uint32]uint32 // For each producer, the number that should come next.
}

func (s *swept) add(r *kgo.Record) {
	for ; len(s.cuts) > 0 && s.cuts[0] <= rank(r.Offset); s.cuts = s.cuts[1:] {
		s.cut()
	}
	s.stretch.add(r)
	producer, number := readKey(r.Key)
	if expected := s.next[producer]; number != expected {
		record("leap", now(), event{"partition": name(s.partition), "offset": r.Offset, "producer": producer, "number": number, "expected": expected, "sent_ms": r.Timestamp.UnixMilli()})
	}
	s.next[producer] = number + 1
}

func sweepShare(left map[int32]*swept) {
	offsets := map[int32]kgo.Offset{}
	for partition := range left {
		offsets[partition] = kgo.NewOffset().At(0)
	}
	consumer := assigned(plan.Sweep, offsets, anyRack())
	defer consumer.Close()
	for heard := time.Now(); len(left) > 0 && time.Since(heard) < readPatience; {
		poll(context.Background(), consumer, plan.Sweep, func(partition int32, records []*kgo.Record) {
			heard = time.Now()
			if s := left[partition]; s != nil {
				for _, r := range records {
					s.add(r)
				}
				if rank(s.first+s.count) >= rank(s.end) {
					s.cut()
					delete(left, partition)
				}
			}
		})
	}
	for _, s := range left {
		s.cut()
	}
}
