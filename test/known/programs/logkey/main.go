// Command logkey logs the key in a file, as text or as JSON.
package main

import (
	"log"
	"log/slog"
	"os"

	"github.com/weirlog/weir/client"
)

func main() {
	key, err := client.LoadKey(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if os.Args[2] == "json" {
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stdout, nil)))
	} else {
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stdout, nil)))
	}
	slog.Info("starting", "key", key)
}
