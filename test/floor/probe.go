//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/weirlog/weir/internal/base/pause"
)

const (
	// tick is how often each machine makes a batch.
	tick = 4 * time.Millisecond
	// straggling is how long the last batches have to commit.
	straggling  = time.Second
	headerBytes = 10
)

// host gives a machine its links, disk and clock.
type host struct {
	options
	zero    time.Time
	payload []byte // stands for every body, so that the probe allocates little
	fail    context.CancelCauseFunc

	mu      sync.Mutex
	machine machine
	result  result
}

func probe(o options, listener net.Listener) (*result, error) {
	file, err := os.CreateTemp(o.dir, "floor")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := errors.Join(os.Remove(file.Name()), unix.Fallocate(int(file.Fd()), 0, 0, int64(o.MB*1e6*o.Length.Seconds()))); err != nil {
		return nil, err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	context.AfterFunc(ctx, func() { listener.Close() })

	h := &host{options: o, zero: o.StartAt.Add(tick * time.Duration(o.ID) / machines), fail: fail, result: result{Options: o}}
	h.payload = make([]byte, max(int(o.MB*1e6*tick.Seconds()/machines), 1))
	rand.Read(h.payload)
	// No queue can fill, since it has room for all that a run can put into it.
	count := int(o.Length / tick)
	newQueue := func() chan message { return make(chan message, 4*machines*count) }
	disk := newQueue()
	var bulk, control [machines]chan message
	for to, address := range o.addresses {
		if to != o.ID {
			bulk[to], control[to] = newQueue(), newQueue()
			workers.Go(func() { h.send(ctx, address, bulk[to]) })
			workers.Go(func() { h.send(ctx, address, control[to]) })
		}
	}
	h.machine = machine{me: o.ID, mode: o.Mode, held: map[batch]bool{}, finish: h.finish, store: func(m message) { disk <- m }}
	h.machine.post = func(to int, m message) {
		if m.hasBody() {
			bulk[to] <- m
		} else {
			control[to] <- m
		}
	}
	workers.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			workers.Go(func() { h.receive(ctx, conn) })
		}
	})
	workers.Go(func() { h.write(ctx, file, disk) })
	workers.Go(func() {
		for pause.For(ctx, patience/8) {
			h.locked(h.machine.askForLateBodies)
		}
	})
	return h.offer(ctx, count)
}

func (h *host) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

func (h *host) due(number int) time.Time { return h.zero.Add(time.Duration(number) * tick) }

func (h *host) offer(ctx context.Context, count int) (*result, error) {
	pause.For(ctx, time.Until(h.zero))
	before, err := withheldSeconds()
	for i := 0; i < count && pause.For(ctx, time.Until(h.due(i))); i++ {
		h.locked(func() { h.machine.offer(uint32(i)) })
	}
	after, errAfter := withheldSeconds()
	pause.For(ctx, time.Until(h.due(count).Add(straggling)))
	h.mu.Lock()
	defer h.mu.Unlock()
	unfinished := count - len(h.result.WaitsMS)
	h.finish(uint32(count)) // these waited at least this long
	r := h.result
	r.Unfinished, r.Asks, r.WithheldCores = unfinished, h.machine.asks, (after-before)/h.Length.Seconds()
	return &r, errors.Join(err, errAfter, context.Cause(ctx))
}

// finish times each batch from when it was due.
func (h *host) finish(count uint32) {
	for i := len(h.result.WaitsMS); i < int(count); i++ {
		h.result.WaitsMS = append(h.result.WaitsMS, millis(time.Since(h.due(i))))
	}
}

// takeAll waits for a message, and returns all that are queued, or none once ctx has ended.
func takeAll(ctx context.Context, queue chan message) (all []message) {
	select {
	case m := <-queue:
		all = append(all, m)
	case <-ctx.Done():
		return nil
	}
	for range len(queue) {
		all = append(all, <-queue)
	}
	return all
}

func (h *host) write(ctx context.Context, file *os.File, queue chan message) {
	for bodies := takeAll(ctx, queue); bodies != nil; bodies = takeAll(ctx, queue) {
		began := time.Now()
		var err error
		for range bodies {
			_, failed := file.Write(h.payload)
			err = errors.Join(err, failed)
		}
		if err = errors.Join(err, unix.Fdatasync(int(file.Fd()))); err != nil {
			h.fail(err)
			return
		}
		h.locked(func() {
			h.result.SyncsMS = append(h.result.SyncsMS, millis(time.Since(began)))
			h.machine.onSync(bodies)
		})
	}
}

func (h *host) dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithDeadline(ctx, h.StartAt)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil || !pause.For(ctx, 50*time.Millisecond) {
			return conn, err
		}
	}
}

func (h *host) send(ctx context.Context, address string, queue chan message) {
	conn, err := h.dial(ctx, address)
	if err != nil {
		h.fail(fmt.Errorf("%s was not there by the start: %w", address, err))
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	// BBR pauses every ten seconds, which is why Weir's links avoid it too. A system may forbid the choice.
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") })
	}
	for out := (net.Buffers{{byte(h.ID)}}); len(out) > 0; {
		if _, err := out.WriteTo(conn); err != nil {
			return // what it lacks shows as unfinished
		}
		for _, m := range takeAll(ctx, queue) {
			header := binary.LittleEndian.AppendUint32([]byte{byte(m.kind), m.origin}, m.number)
			if out = append(out, binary.LittleEndian.AppendUint32(header, m.index)); m.hasBody() {
				out = append(out, h.payload)
			}
		}
	}
}

func (h *host) receive(ctx context.Context, conn net.Conn) {
	context.AfterFunc(ctx, func() { conn.Close() })
	r := bufio.NewReaderSize(conn, 256<<10)
	from, err := r.ReadByte()
	if err != nil || from >= machines {
		return
	}
	for header := make([]byte, headerBytes); ; {
		if _, err := io.ReadFull(r, header); err != nil || header[1] >= machines {
			return
		}
		m := message{kind(header[0]), batch{header[1], binary.LittleEndian.Uint32(header[2:])}, binary.LittleEndian.Uint32(header[6:])}
		if m.hasBody() {
			if _, err := r.Discard(len(h.payload)); err != nil {
				return
			}
		}
		h.locked(func() { h.machine.handle(int(from), m) })
	}
}

// withheldSeconds is the time of this machine's cores that its host has given to others.
func withheldSeconds() (float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	return stat.CPUTotal.Steal, err
}
