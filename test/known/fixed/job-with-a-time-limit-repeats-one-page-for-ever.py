"""A Go job has the worker of docs/consumers.md, and a time limit of three seconds. Its page of 100 records takes five, and it finishes
that page. It is run three times, with no fault. A run that has applied every record and returned no error must move the cursor.

With --control the limit is eight seconds. --old takes the client from release 0.5.0.
"""
from lab import *

RECORDS, RUNS = 100, 3
(ROOT / "main.go").write_text("""package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/client"
)

func main() {
	config := client.Config{Endpoints: os.Args[3:], Token: os.Getenv("WEIR_TOKEN")}
	if err := config.LogID.UnmarshalText([]byte(os.Args[2])); err != nil {
		log.Fatal(err)
	}
	weir, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	limit, _ := time.ParseDuration(os.Args[1])
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	err = weir.Consume(ctx, client.Worker{Consumer: "books", Apply: func(_ context.Context, _ api.Lease, page api.Page) error {
		for _, record := range page.Records {
			time.Sleep(50 * time.Millisecond)
			fmt.Println(record.Position)
		}
		return nil
	}})
	if ctx.Err() == nil {
		log.Fatal(err)
	}
}
""")
source = pathlib.Path.cwd()
if "--old" in sys.argv:
    (source := ROOT / "old").mkdir()
    subprocess.run(f"git archive cb79c469 | tar -x -C {source}", shell=True, check=True)
need(subprocess.call(["go", "build", "-o", ROOT / "job", ROOT / "main.go"], cwd=source) == 0, "the job did not build")
cluster = Cluster(3).found()
cluster.must("consumer", "add", "books", "--shards", 1)
cluster.fill(RECORDS)
limit = "8s" if "--control" in sys.argv else "3s"
run_job = lambda: subprocess.check_output([ROOT / "job", limit, str(cluster.log_id), *(v.url for v in cluster)], env=os.environ | {"WEIR_TOKEN": cluster.token})
applied = [len(run_job().split()) for _ in range(RUNS)]
need(any(applied), "the job got no record")
want(applied != [RECORDS] * RUNS, f"each of {RUNS} runs applied all {RECORDS} records, and the consumer is listed as: {cluster.must('consumer', 'list').splitlines()[-1]}")
finish(f"the runs applied {applied} records")
