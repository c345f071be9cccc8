// Freight is the bulk of a chaos run's load: franz-go's producers and consumers, at millions of records a second.
//
// It judges nothing. It writes events to its standard output, as history.py does, but one for thousands of
// records: see digest.go. freight.py starts it, and check_freight.py holds those events against the claims.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"golang.org/x/sys/unix"
)

const topic = "freight"

// The only argument, as JSON.
var plan struct {
	Addresses      []string
	Racks          []string // Of each broker.
	CA             string
	User, Password string
	Zero           float64 // The history's clock, less the monotonic one.
	Partitions     int32
	Producers      int
	Rate           float64
	Sweep          string // If set, it only reads everything once, under this name.
}

type event map[string]any

var output = struct {
	sync.Mutex
	*bufio.Writer
}{Writer: bufio.NewWriter(os.Stdout)}

func now() float64 {
	var at unix.Timespec
	must(unix.ClockGettime(unix.CLOCK_MONOTONIC, &at))
	return plan.Zero + float64(at.Nano())/1e9
}

func record(op string, start float64, fields event) {
	fields["op"], fields["start"], fields["end"] = op, start, now()
	line, err := json.Marshal(fields)
	must(err)
	output.Lock()
	defer output.Unlock()
	output.Write(append(line, '\n'))
	must(output.Flush())
}

func failed(client string, why any) {
	record("client_failed", now(), event{"client": client, "why": fmt.Sprint(why)})
}

func name(partition int32) string { return fmt.Sprintf("%s/%d", topic, partition) }

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// A client has its defaults, but for these options.
func connect(client string, options ...kgo.Opt) *kgo.Client {
	options = append([]kgo.Opt{kgo.SeedBrokers(plan.Addresses...), kgo.ClientID(client), dialUntil(context.Background())}, options...)
	if plan.User != "" {
		options = append(options, kgo.SASL(scram.Auth{User: plan.User, Pass: plan.Password}.AsSha256Mechanism()))
	}
	if os.Getenv("FREIGHT_LOG") != "" {
		prefix := func() string { return time.Now().UTC().Format("15:04:05.000 ") + client + " " }
		options = append(options, kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, prefix)))
	}
	connected, err := kgo.NewClient(options...)
	must(err)
	return connected
}

// When `alive` ends, so do the client's connections, and it makes no more.
func dialUntil(alive context.Context) kgo.Opt {
	plain := &net.Dialer{Timeout: 10 * time.Second}
	dial := plain.DialContext
	if plan.CA != "" {
		pem, err := os.ReadFile(plan.CA)
		must(err)
		trusted := x509.NewCertPool()
		trusted.AppendCertsFromPEM(pem)
		dial = (&tls.Dialer{NetDialer: plain, Config: &tls.Config{RootCAs: trusted}}).DialContext
	}
	return kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if alive.Err() != nil {
			return nil, net.ErrClosed
		}
		connection, err := dial(ctx, network, address)
		if err == nil {
			context.AfterFunc(alive, func() { connection.Close() })
		}
		return connection, err
	})
}

// Returns whether to go on.
func rest(ctx context.Context, span time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(span):
		return true
	}
}

func main() {
	must(json.Unmarshal([]byte(os.Args[1]), &plan))
	if plan.Sweep != "" {
		sweep()
	} else {
		load()
	}
}

// A line of input says that the cluster speaks KIP-848's protocol. The input's end stops the load.
func load() {
	writing, stopWriting := context.WithCancel(context.Background())
	reading, stopReading := context.WithCancel(context.Background())
	var writers, readers sync.WaitGroup
	acks := newAcks()
	for id := range plan.Producers {
		writers.Go(func() { produce(writing, id, acks) })
	}
	for broker := range plan.Addresses {
		writers.Go(func() { chase(writing, broker, acks) })
	}
	writers.Go(func() { acks.count(writing) })
	readers.Go(func() { replay(reading, acks) })
	groups := []*group{startGroup(reading, &readers, "freight-classic", false)}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		groups = append(groups, startGroup(reading, &readers, "freight-consumer", true))
	}
	stopWriting()
	writers.Wait()
	acks.record()
	for _, group := range groups {
		group.finish(acks)
	}
	stopReading()
	readers.Wait()
}
