package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

var franzModes = modes{
	"create": func() {
		request := kmsg.NewPtrCreateTopicsRequest()
		request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: job.Topic, NumPartitions: job.Partitions, ReplicationFactor: -1}}
		check(kerr.ErrorForCode(must(request.RequestWith(background, franzClient())).Topics[0].ErrorCode))
	},
	"delete": func() {
		request := kmsg.NewPtrDeleteTopicsRequest()
		request.TopicNames = []string{job.Topic}
		request.Topics = []kmsg.DeleteTopicsRequestTopic{{Topic: &job.Topic}}
		check(kerr.ErrorForCode(must(request.RequestWith(background, franzClient())).Topics[0].ErrorCode))
	},
	"transact": func() { check(franzClient(kgo.TransactionalID(job.Topic)).BeginTransaction()) },
	"share": func() {
		check(franzClient(kgo.ShareGroup(job.Group), kgo.ConsumeTopics(job.Topic)).PollFetches(background).Err())
	},
	"old_format": func() {
		client := franzClient(kgo.MaxVersions(kversion.V0_10_2()), kgo.DisableIdempotentWrite())
		check(client.ProduceSync(background, &kgo.Record{Topic: job.Topic}).FirstErr())
	},
	"produce": franzProduce,
	"consume": franzConsume,
	"replay":  franzReplay,
	"seek": func() {
		from := map[int32]kgo.Offset{job.Partition: kgo.NewOffset().AfterMilli(job.Timestamp)}
		franzRead(franzClient(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{job.Topic: from})))
	},
}

func franzClient(options ...kgo.Opt) *kgo.Client {
	if job.Login != nil {
		options = append(options, franzLogin()...)
	}
	return must(kgo.NewClient(append(options, kgo.SeedBrokers(brokers()...))...))
}

func franzLogin() []kgo.Opt {
	login, config := job.Login, &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(must(os.ReadFile(login.CA)))
	if login.Certificate != "" {
		config.Certificates = []tls.Certificate{must(tls.LoadX509KeyPair(login.Certificate, login.Certificate))}
		return []kgo.Opt{kgo.DialTLSConfig(config)}
	}
	return []kgo.Opt{kgo.DialTLSConfig(config), kgo.SASL(map[string]sasl.Mechanism{
		"PLAIN":         plain.Auth{User: login.User, Pass: login.Password}.AsMechanism(),
		"SCRAM-SHA-256": scram.Auth{User: login.User, Pass: login.Password}.AsSha256Mechanism(),
		"SCRAM-SHA-512": scram.Auth{User: login.User, Pass: login.Password}.AsSha512Mechanism(),
		"OAUTHBEARER":   oauth.Oauth(fetchToken),
	}[login.Mechanism])}
}

func fetchToken(context.Context) (oauth.Auth, error) {
	request := must(http.NewRequest("POST", job.Login.Endpoint, strings.NewReader("grant_type=client_credentials")))
	request.SetBasicAuth(job.Login.User, job.Login.Password)
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	var answer struct {
		Token string `json:"access_token"`
	}
	err := json.NewDecoder(response.Body).Decode(&answer)
	return oauth.Auth{Token: answer.Token}, err
}

func franzProduce() {
	var options []kgo.Opt
	if job.Codec != "" {
		options = append(options, kgo.ProducerBatchCompression(map[string]kgo.CompressionCodec{
			"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
			"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
		}[job.Codec]))
	}
	client := franzClient(options...)
	defer client.Close()
	for line := range inputLines() {
		var records []*kgo.Record
		for _, r := range line {
			records = append(records, &kgo.Record{
				Topic: job.Topic, Key: []byte(r.Key), Value: []byte(r.Value), Timestamp: time.UnixMilli(r.Timestamp),
				Headers: []kgo.RecordHeader{{Key: "origin", Value: []byte(r.Header)}},
			})
		}
		for _, sent := range client.ProduceSync(background, records...) {
			emitOutcome(sent.Record.Key, sent.Record.Partition, sent.Record.Offset, sent.Err)
		}
	}
}

func franzConsume() {
	options := []kgo.Opt{
		kgo.ConsumerGroup(job.Group),
		kgo.ConsumeTopics(cmp.Or(job.Pattern, job.Topic)),
		kgo.Rack(job.Rack),
		kgo.OnPartitionsRevoked(func(_ context.Context, client *kgo.Client, revoked map[string][]int32) {
			// Setting this hook replaces the default one, which commits.
			client.CommitUncommittedOffsets(background)
			emitRevoked(revoked[job.Topic])
		}),
	}
	if job.Assignor == "eager" || job.Assignor == "range" {
		options = append(options, kgo.Balancers(kgo.RangeBalancer()))
	}
	if job.Assignor == "uniform" || job.Assignor == "range" {
		options = append(options, kgo.ServerSideBalancer())
	}
	if job.Pattern != "" {
		options = append(options, kgo.ConsumeRegex())
	}
	if job.Instance != "" {
		options = append(options, kgo.InstanceID(job.Instance))
	}
	franzRead(franzClient(options...))
}

func franzReplay() {
	client := franzClient(kgo.ConsumerGroup(job.Group), kgo.ConsumeTopics(job.Topic))
	var firsts []*kgo.Record
	starts := map[int32]kgo.EpochOffset{}
	for left := job.Count; left > 0; {
		for r := range client.PollFetches(background).RecordsAll() {
			if left--; r.Offset == 0 {
				firsts, starts[r.Partition] = append(firsts, r), kgo.EpochOffset{Epoch: -1}
			}
		}
	}
	check(client.CommitUncommittedOffsets(background))
	check(client.CommitRecords(background, firsts...))
	client.SetOffsets(map[string]map[int32]kgo.EpochOffset{job.Topic: starts})
	franzRead(client)
}

func franzRead(client *kgo.Client) {
	defer client.Close()
	for ctx := untilInputEnds(); ; {
		fetches := client.PollFetches(ctx)
		for r := range fetches.RecordsAll() {
			emitRecord(r.Partition, r.Offset, r.Timestamp.UnixMilli(), r.Key, r.Value, r.Headers[0].Value)
		}
		if ctx.Err() != nil {
			return
		}
		// A join that meets a change of coordinator is reported, and the client then joins again by itself.
		var session *kgo.ErrGroupSession
		if err := fetches.Err(); !errors.As(err, &session) || !errors.Is(err, kerr.UnknownMemberID) {
			check(err)
		}
	}
}
