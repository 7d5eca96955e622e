"""A Go worker whose client has MaxConnections: 3, for three endpoints, applies the same records again and again. It is alone, and nothing fails.

--control leaves MaxConnections unset.
"""
from lab import *

(ROOT / "main.go").write_text("""package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/google/uuid"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func main() {
	most, _ := strconv.Atoi(os.Args[1])
	weir, err := client.New(client.Config{MaxConnections: most, LogID: api.LogID(uuid.MustParse(os.Args[2])), Token: os.Args[3], Endpoints: os.Args[4:]})
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(weir.Consume(context.Background(), client.Worker{Consumer: "books", Apply: func(_ context.Context, _ api.Lease, page api.Page) error {
		for _, record := range page.Records {
			fmt.Println(record.Position)
		}
		return nil
	}}))
}
""")
tool("go", "build", "-o", ROOT / "worker", ROOT / "main.go")
cluster = Cluster(3).found()
cluster.must("consumer", "add", "books", "--shards", 1)
load = Load(cluster, pause=0.1)
worker = spawn(ROOT / "worker", 0 if "--control" in sys.argv else 3, cluster.log_id, cluster.token, *(v.url for v in cluster), stdout=open(ROOT / "applied", "w"))
time.sleep(45)
listing = cluster.must("consumer", "list", "books").splitlines()[-1]
times = collections.Counter((ROOT / "applied").read_text().split())
need(worker.poll() is None and times, "the worker did not run")
figure = f"in 45 s, {len(cluster.acked)} records were written, and the worker applied {len(times)} of them {times.total()} times; its shard is listed as {listing}"
want(times.total() == len(times) and len(times) > len(cluster.acked) / 2, figure)
finish(figure)
