//go:build extras

package kafka

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/weirlog/weir/internal/lab/cluster/clustertest"
	"github.com/weirlog/weir/internal/network/pki"
)

// Apart from these times, which only make the tests quicker, each client has its default settings.
const sessionTime, heartbeatEvery = 6 * time.Second, time.Second

// commands start a member with each client. It prints each record's offset, key and value on one line, and its errors to stderr.
var commands = map[string]string{
	"franz-go":        `"$SELF"`,
	"sarama":          `"$SELF"`,
	"kafkajs":         `node clients/member.js`,
	"confluent-kafka": `"${KAFKA_PYTHON:-/usr/bin/python3}" clients/member.py`,
	"kafka-python":    `"${KAFKA_PYTHON:-/usr/bin/python3}" clients/kafka_python.py`,
	"kcat": `stdbuf -oL kcat -b "$BROKERS" -G "$GROUP" -f '%o %k %s\n' -X security.protocol=SASL_SSL -X ssl.ca.location="$CA" -X sasl.mechanism=PLAIN ` +
		`-X sasl.username="$LOGIN" -X sasl.password="$TOKEN" -X session.timeout.ms=6000 -X heartbeat.interval.ms=1000 weir`,
}

// The test's own program is the member for the Go clients.
func TestMain(m *testing.M) {
	if os.Getenv("SELF") != os.Args[0] {
		os.Exit(clustertest.Main(m))
	}
	trust, err := trustOnly(os.Getenv("CA"))
	if err != nil {
		log.Fatal(err)
	}
	run := map[string]func(access, string) error{"franz-go": runFranz, "sarama": runSarama}[os.Getenv("GROUP")]
	log.Fatal(run(access{strings.Split(os.Getenv("BROKERS"), ","), trust, os.Getenv("TOKEN")}, os.Getenv("GROUP")))
}

func trustOnly(caFile string) (*tls.Config, error) {
	roots, err := pki.LoadBundle(caFile)
	return &tls.Config{RootCAs: roots}, err
}

type access struct {
	brokers []string
	trust   *tls.Config
	token   string
}

func (a access) franz(options ...kgo.Opt) (*kgo.Client, error) { return a.franzAs("weir", options...) }

func (a access) franzAs(user string, options ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(options, kgo.SeedBrokers(a.brokers...), kgo.DialTLSConfig(a.trust), kgo.SASL(plain.Auth{User: user, Pass: a.token}.AsMechanism()))...)
}

func runFranz(a access, group string) error {
	client, err := a.franzAs(os.Getenv("LOGIN"), kgo.ConsumerGroup(group), kgo.ConsumeTopics("weir"), kgo.SessionTimeout(sessionTime), kgo.HeartbeatInterval(heartbeatEvery))
	for err == nil {
		fetches := client.PollFetches(context.Background())
		fetches.EachError(func(_ string, _ int32, err error) { log.Print(err) })
		fetches.EachRecord(func(r *kgo.Record) { fmt.Printf("%d %s %s\n", r.Offset, r.Key, r.Value) })
	}
	return err
}

func runSarama(a access, group string) error {
	cfg := sarama.NewConfig()
	cfg.Net.TLS.Enable, cfg.Net.TLS.Config = true, a.trust
	cfg.Net.SASL.Enable, cfg.Net.SASL.User, cfg.Net.SASL.Password = true, os.Getenv("LOGIN"), a.token
	cfg.Consumer.Group.Session.Timeout, cfg.Consumer.Group.Heartbeat.Interval = sessionTime, heartbeatEvery
	client, err := sarama.NewConsumerGroup(a.brokers, group, cfg)
	for err == nil {
		err = client.Consume(context.Background(), []string{"weir"}, saramaPrinter{})
	}
	return err
}

type saramaPrinter struct{}

func (saramaPrinter) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (saramaPrinter) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (saramaPrinter) ConsumeClaim(session sarama.ConsumerGroupSession, partition sarama.ConsumerGroupClaim) error {
	for m := range partition.Messages() {
		fmt.Printf("%d %s %s\n", m.Offset, m.Key, m.Value)
		session.MarkMessage(m, "")
	}
	return nil
}
