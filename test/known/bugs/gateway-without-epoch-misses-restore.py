"""A gateway is down during a restore that loses its write, and gives no Config.Epoch when it starts. It must hear of the restore.

With --control it gives the epoch that it had stored.
"""
from lab import *

control = "--control" in sys.argv

(ROOT / "gateway.go").write_text("""package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/weirlog/weir/client"
)

func main() {
	epoch, _ := strconv.ParseUint(os.Args[3], 10, 64)
	weir, _ := client.New(client.Config{Endpoints: os.Args[1:2], Epoch: epoch})
	key, _ := client.LoadKey(os.Getenv("WEIR_KEY"))
	gateway, _ := weir.Gateway(key)
	transfer := &client.Entry{Payload: []byte(os.Args[2])}
	err := gateway.Write(context.Background(), transfer)
	fmt.Println(transfer.Result.Position, err)
}
""")
need(not subprocess.call(["go", "build", "-o", ROOT / "gateway", ROOT / "gateway.go"]), "the gateway did not build")
cluster = Cluster(3).found()
need(cluster.whole(), "the cluster did not come up")
write = lambda text, epoch: subprocess.check_output([ROOT / "gateway", cluster[0].url, text, str(epoch)], env=cluster.env, text=True, timeout=30).strip()
cluster.must("backup", ROOT / "backup")
first = write("sale-1", 0)
need(first == "1 <nil>", f"the first write got {first}")
restore(cluster, ROOT / "backup")
second = write("sale-2", 1 if control else 0)
want("<nil>" not in second, f"the gateway got no error after the restore: sale-1 and sale-2 were acknowledged at positions 1 and {second.split()[0]}, and the log holds {list(times_in_log(cluster))}")
finish(f"the gateway was told: {second}")
