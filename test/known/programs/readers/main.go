// Command readers takes ADDRESS TOKEN COUNT LIMIT. So many gRPC clients, each on its own
// connection, read one page from the start of the log.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/weirlog/weir/api/weirpb"
)

// discard keeps this program small: it does not decode the pages.
type discard struct{}

func (discard) Name() string                         { return "proto" }
func (discard) Unmarshal(mem.BufferSlice, any) error { return nil }
func (discard) Marshal(v any) (mem.BufferSlice, error) {
	b, err := proto.Marshal(v.(proto.Message))
	return mem.BufferSlice{mem.SliceBuffer(b)}, err
}

func main() {
	count, _ := strconv.Atoi(os.Args[3])
	limit, _ := strconv.Atoi(os.Args[4])
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(context.Background(), "authorization", "Bearer "+os.Args[2]), time.Minute)
	defer cancel()
	var clients []weirpb.WeirClient
	for range count {
		link, _ := grpc.NewClient(os.Args[1], grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(16<<20), grpc.ForceCodecV2(discard{})))
		clients = append(clients, weirpb.NewWeirClient(link))
		_, _ = clients[len(clients)-1].Info(ctx, &weirpb.InfoRequest{}) // only to connect; a failure shows in the read
	}
	var all sync.WaitGroup
	var mu sync.Mutex
	outcomes := map[string]int{}
	for _, c := range clients {
		all.Go(func() {
			_, err := c.Read(ctx, &weirpb.ReadRequest{From: 1, Limit: uint32(limit)})
			mu.Lock()
			defer mu.Unlock()
			outcomes[status.Code(err).String()]++
		})
	}
	all.Wait()
	fmt.Println(outcomes)
}
