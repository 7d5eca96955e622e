package machine

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/weirlog/weir/compare/internal/plan"
	"github.com/weirlog/weir/compare/internal/system"
	"github.com/weirlog/weir/internal/operator/layout"
)

var kafkaTrial = plan.Trial{System: plan.Kafka, Mode: plan.Produce, Settings: []string{"num.io.threads=2"}}

// fakeKafka is a distribution whose two scripts have the given bodies.
func fakeKafka(t *testing.T, storage, server string) string {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "bin"), 0o700); err != nil {
		t.Fatal(err)
	}
	for script, body := range map[string]string{system.KafkaStorage: storage, system.KafkaServer: server} {
		if err := os.WriteFile(filepath.Join(dir, script), []byte("#!/bin/sh\n"+body+"\n"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// serveKafka runs the second server of three, and returns what it printed.
func serveKafka(t *testing.T, kafka string) (string, error) {
	var members []layout.Member
	for i := 1; i <= 3; i++ {
		members = append(members, layout.Member{Name: fmt.Sprint("v", i), Host: "127.0.0.1", HTTPPort: 7000 + i, GRPCPort: 7100 + i, PeerPort: 7200 + i})
	}
	cluster, err := layout.Create(t.TempDir(), layout.Plan{Members: members, NoClientTLS: true})
	if err != nil {
		t.Fatal(err)
	}
	var log bytes.Buffer
	_, err = Machine{Cluster: cluster, Kafka: kafka, Data: t.TempDir(), Log: &log}.Serve(t.Context(), kafkaTrial, members[1])
	return log.String(), err
}

func TestOnlyAPlanWithKafkaNeedsOne(t *testing.T) {
	others := []plan.Trial{{System: plan.Weir}, {System: plan.Etcd}}
	all := []plan.Trial{{System: plan.Weir}, kafkaTrial}
	if err := (Machine{}).Check(others); err != nil {
		t.Error(err)
	}
	if err := (Machine{Kafka: fakeKafka(t, "", "")}).Check(all); err != nil {
		t.Error(err)
	}
	for folder, want := range map[string]string{"": "--kafka or KAFKA_HOME", t.TempDir(): "holds no Kafka"} {
		if err := (Machine{Kafka: folder}).Check(all); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", folder, err, want)
		}
	}
}

func TestKafkaIsFormattedAndThenStartedToSyncOnAMajority(t *testing.T) {
	log, err := serveKafka(t, fakeKafka(t, `echo "$1 $2"`, `cat "$1"`))
	if err == nil || !strings.Contains(err.Error(), "ended by itself") || !strings.HasPrefix(log, "format --cluster-id\n") {
		t.Errorf("%v\n%s", err, log)
	}
	for _, line := range []string{"node.id=2", "min.insync.replicas=2", "log.flush.interval.messages=1", "num.io.threads=2"} {
		if !strings.Contains(log, "\n"+line+"\n") {
			t.Errorf("no %s in\n%s", line, log)
		}
	}
}

func TestKafkaIsNotStartedIfItCannotBeFormatted(t *testing.T) {
	log, err := serveKafka(t, fakeKafka(t, "exit 3", "echo started"))
	if err == nil || !strings.Contains(err.Error(), system.KafkaStorage+" on v2: exit status 3") || log != "" {
		t.Errorf("%v\n%s", err, log)
	}
}
