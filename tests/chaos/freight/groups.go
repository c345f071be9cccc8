// Consumer groups of both protocols. Members commit what they have read, and now and then leave and come back.

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	members      = 6
	commitEvery  = 3 * time.Second
	readPatience = 120 * time.Second
)

type group struct {
	name        string
	newProtocol bool
	reached     []atomic.Int64 // In each partition, by any member.
}

func startGroup(ctx context.Context, running *sync.WaitGroup, name string, newProtocol bool) *group {
	g := &group{name, newProtocol, make([]atomic.Int64, plan.Partitions)}
	for index := range members {
		running.Go(func() {
			for life := 0; ctx.Err() == nil; life++ {
				// One member dies early in each run without a word, and the others have to wait out its session.
				span, dies := time.Minute+rand.N(3*time.Minute), life == 0 && index == members-1
				if dies {
					span = 20 * time.Second
				}
				stay, leave := context.WithTimeout(ctx, span)
				g.member(stay, index, fmt.Sprintf("%s-%d.%d", name, index, life), dies)
				leave()
			}
		})
	}
	running.Go(func() { g.audit(ctx) })
	return g
}

// Waits for the group to read all that was acknowledged.
func (g *group) finish(acks acks) {
	start, deadline := now(), time.Now().Add(readPatience)
	for partition, acked := range acks {
		for _, last := acked.read(); g.reached[partition].Load() <= last && time.Now().Before(deadline); {
			time.Sleep(100 * time.Millisecond)
		}
	}
	record("group_done", start, event{"group": g.name})
}

// Who served a member: a sample of its batches.
type sources struct {
	consumer           *kgo.Client
	leaders, followers atomic.Int64
}

func (s *sources) OnNewClient(consumer *kgo.Client) { s.consumer = consumer }

func (s *sources) OnFetchBatchRead(broker kgo.BrokerMetadata, _ string, partition int32, _ kgo.FetchBatchMetrics) {
	if rand.IntN(256) != 0 {
		return
	}
	if leader, _, _ := s.consumer.PartitionLeader(topic, partition); leader == broker.NodeID {
		s.leaders.Add(1)
	} else {
		s.followers.Add(1)
	}
}

// Two members in three name a rack, and so read mostly from followers. Every other one waits for large fetches.
// The first two are static.
func (g *group) member(ctx context.Context, index int, client string, dies bool) {
	var lock sync.Mutex
	stretches, since := map[int32]*stretch{}, map[int32]float64{}
	release := func(how string) func(context.Context, *kgo.Client, map[string][]int32) {
		return func(_ context.Context, _ *kgo.Client, topics map[string][]int32) {
			lock.Lock()
			defer lock.Unlock()
			for _, partition := range topics[topic] {
				if held := stretches[partition]; held != nil {
					held.cut()
					record("held", since[partition], event{"client": client, "group": g.name, "partition": name(partition), "how": how})
					delete(stretches, partition)
				}
			}
		}
	}
	take := func(_ context.Context, _ *kgo.Client, topics map[string][]int32) {
		lock.Lock()
		defer lock.Unlock()
		for _, partition := range topics[topic] {
			stretches[partition] = &stretch{who: event{"client": client, "group": g.name}, partition: partition}
			since[partition] = now()
		}
	}
	options := []kgo.Opt{
		kgo.ConsumerGroup(g.name), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		kgo.OnPartitionsAssigned(take), kgo.OnPartitionsRevoked(release("revoked")), kgo.OnPartitionsLost(release("lost")),
	}
	if index%3 != 0 {
		options = append(options, kgo.Rack(plan.Racks[rand.IntN(len(plan.Racks))]))
	}
	if index%2 != 0 {
		options = append(options, kgo.FetchMinBytes(200_000), kgo.FetchMaxWait(200*time.Millisecond))
	}
	if index < 2 {
		options = append(options, kgo.InstanceID(fmt.Sprint("static-", index)))
	}
	if g.newProtocol {
		options = append(options, kgo.ServerSideBalancer())
	}
	var from sources
	alive, die := context.WithCancel(context.Background())
	defer die()
	consumer := connect(client, append(options, kgo.WithHooks(&from), dialUntil(alive))...)
	defer func() {
		if dies {
			die()
			time.Sleep(100 * time.Millisecond)
		}
		consumer.CloseAllowingRebalance()
		record("sources", now(), event{"client": client, "leaders": from.leaders.Load(), "followers": from.followers.Load()})
	}()

	for committed := time.Now(); ctx.Err() == nil; consumer.AllowRebalance() {
		poll(ctx, consumer, client, func(partition int32, records []*kgo.Record) {
			lock.Lock()
			defer lock.Unlock()
			if stretches[partition] == nil {
				failed(client, "was given records of a partition that it does not hold")
				return
			}
			for held := stretches[partition]; len(records) > 0; records = records[1:] {
				held.add(records[0])
				g.reached[partition].Store(max(g.reached[partition].Load(), records[0].Offset+1))
			}
		})
		if time.Since(committed) > commitEvery {
			g.commit(consumer, client)
			committed = time.Now()
		}
	}
}

func (g *group) commit(consumer *kgo.Client, client string) {
	start, offsets := now(), consumer.UncommittedOffsets()
	done := func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, err error) {
		// The client's own retries hide attempts, so any error leaves the fate open.
		errors := map[int32]any{}
		if err == nil {
			for _, answers := range response.Topics {
				for _, answer := range answers.Partitions {
					if answer.ErrorCode == 0 {
						errors[answer.Partition] = 0
					}
				}
			}
		}
		for partition, at := range offsets[topic] {
			asked := event{"client": client, "group": g.name, "partition": name(partition), "offset": at.Offset, "member": true}
			asked["error"] = errors[partition]
			record("commit", start, asked)
		}
	}
	if len(offsets) > 0 {
		consumer.CommitOffsetsSync(context.Background(), offsets, done)
	}
}

// Asks where the group is, in one partition at a time.
func (g *group) audit(ctx context.Context) {
	auditor := connect(g.name + "-auditor")
	defer auditor.Close()
	for rest(ctx, 20*time.Millisecond) {
		start, partition, request := now(), rand.Int32N(plan.Partitions), kmsg.NewPtrOffsetFetchRequest()
		request.Group, request.Topics = g.name, []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{partition}}}
		if response, err := request.RequestWith(ctx, auditor); err == nil && response.ErrorCode == 0 {
			answer := response.Topics[0].Partitions[0]
			record("committed", start, event{"group": g.name, "partition": name(partition), "offset": answer.Offset, "error": answer.ErrorCode})
		}
	}
}
