// Follows the log's end and replays its start, over gRPC. It prints how many records the replay got in a minute, and for how many seconds it had none.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func connect() *client.Client {
	token := os.Getenv("WEIR_TOKEN")
	return must(client.New(client.Config{LogID: uuid.MustParse(os.Args[1]), Token: token, Transports: must(grpctransport.DialPlain(os.Args[4:], token))}))
}

func main() {
	ctx, weir, wanted := context.Background(), connect(), must(strconv.Atoi(os.Args[2]))
	end := must(weir.Read(ctx, client.Query{Limit: 1})).Last
	if os.Args[3] == "two" {
		go func() {
			for _, err := range weir.Follow(ctx, client.Query{From: end + 1}) {
				must(0, err)
			}
		}()
	}
	fmt.Println(must(weir.Info(ctx)).Validator)
	_, _ = fmt.Scanln() // that validator's reads now hang

	minute, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	count, last := 0, time.Now()
	for page, err := range weir.Follow(minute, client.Query{From: 1}) {
		if minute.Err() != nil {
			break
		}
		if count, last = count+len(must(page, err).Records), time.Now(); count >= wanted {
			break
		}
	}
	fmt.Println(count, int(time.Since(last).Seconds()))
}
