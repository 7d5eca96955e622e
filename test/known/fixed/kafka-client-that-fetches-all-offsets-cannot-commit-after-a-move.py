"""A franz-go job assigns its own partition, starts at its group's offset, and commits what it has handled. It is stopped, the consumer is moved
back to position 5, and the job is run three more times. It follows the move, so its commits must be taken.

It sends what kadm's FetchOffsets and FetchOffsetsForTopics send, which is a request for all of the group's offsets.
With --control the request names the partition. --old runs release 0.5.0.
"""
from lab import *

if "--old" in sys.argv:
    sys.modules["cluster"].WEIR = WEIR_0_5_0
(ROOT / "job.go").write_text("""package main

import (
	"context"
	"fmt"
	"os"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	client := must(kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.SASL(plain.Auth{User: os.Args[4], Pass: os.Args[2]}.AsMechanism())))
	ask := kmsg.NewPtrOffsetFetchRequest()
	if ask.Group = "fraud"; os.Args[3] == "named" {
		ask.Topics = []kmsg.OffsetFetchRequestTopic{{Topic: "weir-1", Partitions: []int32{0}}}
	}
	next := must(ask.RequestWith(ctx, client)).Topics[0].Partitions[0].Offset
	client.AddConsumePartitions(map[string]map[int32]kgo.Offset{"weir-1": {0: kgo.NewOffset().At(next)}})
	client.PollFetches(ctx).EachRecord(func(r *kgo.Record) { fmt.Print(r.Offset, " "); next = r.Offset + 1 })
	commit := kmsg.NewPtrOffsetCommitRequest()
	commit.Group, commit.Topics = "fraud", []kmsg.OffsetCommitRequestTopic{{Topic: "weir-1", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: next, LeaderEpoch: -1}}}}
	fmt.Print("commit: ", kerr.ErrorForCode(must(commit.RequestWith(ctx, client)).Topics[0].Partitions[0].ErrorCode))
}
""")
tool("go", "build", "-C", "test/kafka", "-o", ROOT / "job", ROOT / "job.go")
cluster = Cluster(1)
address = f"127.0.0.1:{next(ports)}"
cluster[0].configure(listen=yaml.safe_load(cluster[0].config.read_text())["listen"] | {"kafka": address})
cluster.found()
cluster.must("consumer", "add", "fraud", "--shards", 1)


def job(user="weir"):
    said = subprocess.check_output([ROOT / "job", address, cluster.token, "named" if "--control" in sys.argv else "all", user], text=True, timeout=30)
    print(said)
    return said


cluster.fill(10)
need(job().endswith("10 commit: <nil>"), "the job did not commit ten records")
user = move_group(cluster, "fraud", 5)
for _ in range(3):
    cluster.fill(1)
    said = job(user)
want(said.endswith("<nil>"), f"the job followed the move, but its third run still gave: {said}")
finish("the job's commits were taken")
