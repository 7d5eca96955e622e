package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/weirlog/weir/api"
	"github.com/weirlog/weir/api/weirpb"
	"github.com/weirlog/weir/client"
	"github.com/weirlog/weir/client/grpctransport"
	"github.com/weirlog/weir/internal/endpoint"
	"github.com/weirlog/weir/internal/lab/cluster"
)

// The ways to reach a cluster. The first two are what a program with no client
// library does: one call at a time to one validator, with writes signed beforehand.
const (
	bareHTTP = iota
	bareGRPC
	clientHTTP
	clientGRPC
	clientEdge
	commandLine
	clientNode
	bareKafka
	viaOutbox
	ways
)

var wayNames = [ways]string{"HTTP", "gRPC", "Go client, HTTP", "Go client, gRPC", "Go client, edge", "Command line", "Node client", "Kafka", "Outbox"}

// site is a cluster, one gateway registered in it, and each way's connection.
type site struct {
	*cluster.Cluster
	binary, dir string
	key         client.Key
	conn        *grpc.ClientConn
	stubs       weirpb.WeirClient
	clients     map[int]*client.Client
	outbox      endpoint.Endpoint
	node        *nodeProgram
	archiving   bool
	atClose     []func()
}

func newSite(ctx context.Context, c *cluster.Cluster, binary, dir string) (s *site, err error) {
	s = &site{Cluster: c, binary: binary, dir: dir, key: client.GenerateKey(), clients: map[int]*client.Client{}}
	s.key.Gateway = "shop"
	if err := client.SaveKey(s.path("shop.key"), s.key); err != nil {
		return nil, err
	}
	if err := c.AddGateways(ctx, []api.NewGateway{{Name: s.key.Gateway, PublicKey: s.key.PublicKey()}}); err != nil {
		return nil, err
	}
	transports, err := grpctransport.DialPlain(c.GRPCAddrs(), c.Token())
	if err != nil {
		return nil, err
	}
	if s.clients[clientGRPC], err = client.New(client.Config{LogID: c.LogID(), Transports: transports}); err != nil {
		return nil, err
	}
	if s.clients[clientHTTP], err = client.New(client.Config{LogID: c.LogID(), Endpoints: c.URLs(), Token: c.Token()}); err != nil {
		return nil, err
	}
	s.conn, err = grpc.NewClient(c.GRPCAddrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(weirpb.MaxResponseBytes)))
	s.stubs = weirpb.NewWeirClient(s.conn)
	return s, err
}

func (s *site) close() {
	s.conn.Close()
	for _, c := range s.clients {
		c.Close()
	}
	for _, end := range s.atClose {
		end()
	}
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) authorized(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+s.Token())
}

// open makes a request, a POST if it has a body, and returns the body of a 200.
func (s *site) open(ctx context.Context, target string, body []byte) (io.ReadCloser, error) {
	var post *endpoint.Post
	if body != nil {
		post = &endpoint.Post{ContentType: "application/json", Body: body}
	}
	answer, _, err := s.Endpoint(0).Open(ctx, target, post)
	return answer, err
}

// call decodes the answer with the standard library, as most programs would.
func (s *site) call(ctx context.Context, target string, body []byte, answer any) error {
	text, err := s.open(ctx, target, body)
	if err != nil {
		return err
	}
	defer text.Close()
	whole, err := io.ReadAll(text)
	if err != nil {
		return err
	}
	return json.Unmarshal(whole, answer)
}

// lineCounter is an output that is thrown away.
type lineCounter int

func (n *lineCounter) Write(p []byte) (int, error) {
	*n += lineCounter(bytes.Count(p, []byte("\n")))
	return len(p), nil
}

// weir is a job that runs a command, which must succeed and print at least so many lines.
func (s *site) weir(lines int, args ...any) job {
	var words []string
	for _, arg := range args {
		words = append(words, fmt.Sprint(arg))
	}
	return func(ctx context.Context) error {
		var printed lineCounter
		var complaints bytes.Buffer
		cmd := exec.CommandContext(ctx, s.binary, words...)
		cmd.Env = append(os.Environ(), "WEIR_PROFILE="+s.ProfilePath(), "WEIR_TOKEN=", "WEIR_KEY="+s.path("shop.key"))
		cmd.Stdout, cmd.Stderr = &printed, &complaints
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("%w: %s", err, &complaints)
		}
		if int(printed) < lines {
			return fmt.Errorf("it printed %d lines, not %d", printed, lines)
		}
		return nil
	}
}
