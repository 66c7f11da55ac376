package swell

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// These tests run the program that SWELL names.

const wait = time.Minute

type network struct {
	*testing.T
	ctx       context.Context
	dir       string
	port      int
	processes [4]*exec.Cmd
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// newNetwork starts four validators. Each has its TLS port four after its own.
func newNetwork(t *testing.T, port int, options string) *network {
	if os.Getenv("SWELL") == "" {
		t.Skip("set SWELL to the program")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*wait)
	t.Cleanup(cancel)
	// A socket's path must be short, so this is not the test's own folder.
	n := &network{T: t, ctx: ctx, dir: must(os.MkdirTemp("", "swell")), port: port}
	t.Cleanup(func() { os.RemoveAll(n.dir) })
	must(n.command(os.Getenv("SWELL"), "init --validators 4 --out . --port %d --told-slots %s", port, options).Output())
	must(n.command("openssl", "req -x509 -newkey rsa:2048 -noenc -subj /CN=swell -addext subjectAltName=DNS:localhost -keyout tls.key -out tls.crt").Output())
	for v := range n.processes {
		n.start(v)
		t.Cleanup(func() { n.kill(v) })
	}
	for v := range n.processes {
		check(n.client(v, "token").WaitReady(ctx))
	}
	return n
}

func (n *network) command(program, line string, values ...any) *exec.Cmd {
	command := exec.Command(program, strings.Fields(fmt.Sprintf(line, values...))...)
	command.Dir = n.dir
	return command
}

func (n *network) start(v int) {
	n.processes[v] = n.command(os.Getenv("SWELL"), "run --config validator-%d/config.toml --read-token-file validator-%[1]d/read-token "+
		"--api-socket %[1]d.sock --api-tls 127.0.0.1:%d --tls-cert-file tls.crt --tls-key-file tls.key", v, n.port+4+v)
	check(n.processes[v].Start())
}

func (n *network) kill(v int) {
	n.processes[v].Process.Kill()
	n.processes[v].Wait()
}

func (n *network) tokenFile(v int, token string) string {
	return filepath.Join(n.dir, fmt.Sprint("validator-", v), token)
}

// client reaches validator 0 by its Unix socket, 1 on loopback, and the others over TLS.
func (n *network) client(v int, token string) *Client {
	switch v {
	case 0:
		return must(Open("unix:"+filepath.Join(n.dir, "0.sock"), n.tokenFile(v, token), ""))
	case 1:
		return must(Open(fmt.Sprint("127.0.0.1:", n.port+1), n.tokenFile(v, token), ""))
	}
	return must(Open(fmt.Sprint("https://localhost:", n.port+4+v), n.tokenFile(v, token), filepath.Join(n.dir, "tls.crt")))
}

func (n *network) expect(holds bool, what ...any) {
	if n.Helper(); !holds {
		n.Fatal(what...)
	}
}

func randomBlock(seed byte, length int) []byte {
	block := make([]byte, length)
	rand.NewChaCha8([32]byte{seed}).Read(block)
	return block
}

// recorder notes each request's method and path.
type recorder struct {
	http.RoundTripper
	seen *sync.Map
}

func (r recorder) RoundTrip(request *http.Request) (*http.Response, error) {
	r.seen.Store(strings.ToLower(request.Method)+" "+request.URL.Path, nil)
	return r.RoundTripper.RoundTrip(request)
}

func TestEveryCallOfTheAPI(t *testing.T) {
	n := newNetwork(t, 27100, "--told-proposers")
	ctx, seen := n.ctx, new(sync.Map)
	var nodes []*Client
	set := ValidatorSet{FirstSlot: 50, Seed: strings.Repeat("07", 32), Schedule: []int{1, 0}, SlotsPerTurn: 4}
	for v := range n.processes {
		node := n.client(v, "token")
		node.http.Transport = recorder{node.http.Transport, seen}
		check(errors.Join(node.WaitAlive(ctx), node.WaitReady(ctx), node.SetFollowers(ctx, nil, 1)))
		nodes = append(nodes, node)
		set.Validators = append(set.Validators, Validator{Key: must(node.Status(ctx)).Key, Address: fmt.Sprint("127.0.0.1:", n.port+v), Stake: 1 << 63})
	}
	proposer, reader, block := nodes[2], nodes[0], randomBlock(1, 2_000_000)
	for _, node := range nodes {
		check(errors.Join(node.AdvanceSlot(ctx, 1), node.SetProposer(ctx, 1, set.Validators[2].Key), node.Known(ctx, [][]byte{block[:500]})))
	}
	check(proposer.Ahead(ctx, 1, [][]byte{block[500:900], block[900:2000]}))
	published := must(proposer.PublishDispersed(ctx, 1, block, wait))
	root := published.Root
	check(os.WriteFile(filepath.Join(n.dir, "published"), must(json.Marshal(published)), 0o600))
	must(n.command(os.Getenv("SWELL"), "verify certificate published --roster roster.toml").Output())
	n.expect(must(proposer.Publish(ctx, 1, block)) == root && must(reader.Supply(ctx, block)) == root, "another root")
	for v := range nodes {
		n.expect(bytes.Equal(must(n.client(v, "read-token").Get(ctx, root, 1, wait)), block), "other bytes at", v)
	}
	n.expect(bytes.Equal(must(reader.GetRange(ctx, root, 10, 30, wait)), block[10:40]), "another range")
	n.expect(must(reader.Header(ctx, root)).Proposer == set.Validators[2].Key, "another proposer")
	n.expect(must(reader.SlotBlocks(ctx, 1)).Blocks[0].Root == root, "another block")
	n.expect(must(reader.HeaderOfSlot(ctx, root, 1)).Slot == 1, "another slot")
	_, absent := reader.HeaderOfSlot(ctx, root, 0)
	n.expect(errors.Is(absent, ErrMissing), absent)
	full, empty := must(reader.SlotBlocks(ctx, 1)), must(reader.SlotBlocks(ctx, 2))
	n.expect(full.KnowsAllProposers && len(full.Unheard) == 0 && !empty.KnowsAllProposers, full, empty)
	certificate := must(reader.Certificate(ctx, root, 1, set.Validators[2].Key, TwoThirds, wait))
	n.expect(must(proposer.VerifyCertificate(ctx, certificate)).Threshold == TwoThirds, "another threshold")
	certificate[len(certificate)-1] ^= 1
	chunk := must(reader.Chunk(ctx, root, must(reader.Custody(ctx, root)).Chunks[0]))
	n.expect(bytes.Equal(chunk.Tree, published.Certificate.Header.Tree) && len(chunk.Chunk) > 0, chunk)
	n.expect(len(must(reader.Explain(ctx, root))) == 1 && len(must(reader.ExplainSlot(ctx, 1))) == 1, "no explanation")
	n.expect(strings.Contains(string(must(reader.Timings(ctx, root))), `"peers":[{`), "no timings")
	n.expect(strings.Contains(must(proposer.Metrics(ctx)), "swell_ready"), "no metrics")
	following, stop := context.WithCancel(ctx)
	events := map[string]Event{}
	reader.FollowAfter(following, "of another run", func(event Event) {
		if events[event.Type] = event; events["custody"].Receipt != nil && events["announced"].Root == root {
			stop()
		}
	})
	stop()
	n.expect(events[lagged].ID != "" && events["announced"].BlockBytes == 2_000_000, events)

	for _, node := range nodes {
		check(errors.Join(node.AdvanceSlot(ctx, 2), node.SetProposer(ctx, 2, set.Validators[2].Key)))
	}
	// The block ends only once all of it has been read at another validator.
	pipe, builder := io.Pipe()
	streamed, read := make(chan Published), []byte{}
	go func() { streamed <- must(proposer.Stream(ctx, 2, pipe, wait)) }()
	must(builder.Write(block[:700_000]))
	end := must(reader.ReadStream(ctx, 2, set.Validators[2].Key, wait, func(slice []byte) error {
		if read = append(read, slice...); len(read) == 700_000 {
			return builder.Close()
		}
		return nil
	}))
	n.expect(bytes.Equal(read, block[:700_000]) && end.Verdict == "available" && end.Root == (<-streamed).Root, end)

	var fed []FeedItem
	collect := func(item FeedItem) error { fed = append(fed, item); return nil }
	check(reader.Blocks(ctx, FeedRequest{}, collect))
	check(reader.Blocks(ctx, FeedRequest{After: fed[1].Cursor}, collect))
	n.expect(len(fed) == 5 && bytes.Equal(fed[1].Bytes, block) && fed[2].Root == end.Root && fed[4].Cursor == fed[2].Cursor, "another feed")

	refused := func(_ any, err error) error { return err }
	for _, it := range [][2]error{
		{ErrMissing, refused(reader.Evidence(ctx, root, wait))},
		{ErrMissing, refused(reader.GetByRoot(ctx, Root{1}, 0))},
		{ErrBadCertificate, refused(reader.VerifyCertificate(ctx, certificate))},
		{ErrCursorUnknown, proposer.Blocks(ctx, FeedRequest{After: fed[1].Cursor}, collect)},
		{ErrOutOfTurn, refused(reader.Publish(ctx, 1, block))},
		{ErrAlreadySigned, refused(proposer.Publish(ctx, 1, nil))},
		{ErrReadOnly, n.client(3, "read-token").AdvanceSlot(ctx, 2)},
		{ErrBadRequest, reader.CheckValidator(ctx, Validator{Key: set.Validators[0].Key, Address: "udp://host:1"})},
		{nil, reader.CheckValidator(ctx, set.Validators[0])},
	} {
		n.expect(errors.Is(it[1], it[0]), it)
	}
	untrusting := New(fmt.Sprint("https://localhost:", n.port+4), "token")
	n.expect(untrusting.WaitAlive(ctx) != nil && ctx.Err() == nil, "an unknown certificate")
	answer := must(proposer.http.Get(proposer.url + "/metrics"))
	answer.Body.Close()
	n.expect(answer.StatusCode == http.StatusUnauthorized, "other hosts get metrics with no token")

	n.expect(must(reader.Drain(ctx)).Draining && must(reader.DrainStatus(ctx)).Draining && !must(reader.CancelDrain(ctx)).Draining, "the drain")
	n.expect(must(reader.Promote(ctx)) == must(reader.Status(ctx)).Signing && must(reader.Promote(ctx)).Role == "active", "the promotion")
	check(reader.AdvanceSlotIn(ctx, 50, 50))
	n.expect(bytes.Contains(must(reader.Status(ctx)).JSON, []byte("set of slot 50 is in force")), "a set that the node lacks")
	check(errors.Join(reader.SetValidators(ctx, set), reader.AdvanceSlot(ctx, 50)))
	sets := must(reader.ValidatorSets(ctx, 0))
	n.expect(len(sets) == 2 && sets[1].FirstSlot == 50 && sets[1].Validators[0].Stake == 1<<63, sets)
	status := must(reader.Status(ctx))
	n.expect(status.Epoch == 50 && *status.NextTurn == 52 && status.Blocks[0].Root == root, string(status.JSON))

	document := must(ask[struct{ Paths map[string]map[string]any }](ctx, reader, get("/openapi.json")))
	for path, methods := range document.Paths {
		for method := range methods {
			pattern, isSeen := "^"+method+" "+regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, `\w+`)+"$", false
			for request := range seen.Range {
				isSeen = isSeen || must(regexp.MatchString(pattern, request.(string)))
			}
			n.expect(isSeen, "the client has no tested call for ", method, " ", path)
		}
	}
}

// flaky is a relay that cuts each connection once a random number of bytes have come back.
func flaky(t *testing.T, to string, mostBytes int64) (port int) {
	listener, random := must(net.Listen("tcp", "127.0.0.1:0")), rand.New(rand.NewPCG(1, 1))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func(limit int64) {
				defer near.Close()
				if far, err := net.Dial("tcp", to); err == nil {
					defer far.Close()
					go io.Copy(far, near)
					io.CopyN(near, far, limit)
				}
			}(random.Int64N(mostBytes))
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestBrokenConnectionsAndACrashLoseNoBlockAndNoEventUnannounced(t *testing.T) {
	const blocks, crashAt = 60, 40
	n := newNetwork(t, 27110, "--schedule 0")
	ctx, stop := context.WithCancel(n.ctx)
	defer stop()
	through := func(mostBytes int64) *Client {
		address := fmt.Sprint("https://localhost:", flaky(t, fmt.Sprint("127.0.0.1:", n.port+7), mostBytes))
		return must(Open(address, n.tokenFile(3, "read-token"), filepath.Join(n.dir, "tls.crt")))
	}
	reader, events := through(1_000_000), make(chan Event, 10_000)
	go through(8000).FollowAfter(ctx, "from the start", func(event Event) { events <- event })
	var ids, lags []string
	await := func(root Root) {
		for {
			select {
			case event := <-events:
				if ids = append(ids, event.ID); event.Type == lagged {
					lags = append(lags, event.ID)
				} else if event.Type == "available" && event.Root == root {
					return
				}
			case <-ctx.Done():
				t.Fatal("no event for ", root)
			}
		}
	}
	nodes := []*Client{n.client(0, "token"), n.client(1, "token"), n.client(2, "token"), n.client(3, "token")}
	var readers sync.WaitGroup
	for slot := uint64(1); slot <= blocks; slot++ {
		if slot == crashAt {
			n.kill(3)
			n.start(3)
		}
		for _, node := range nodes {
			check(node.AdvanceSlot(ctx, slot))
		}
		block := randomBlock(byte(slot), 300_000)
		root := must(nodes[0].Publish(ctx, slot, block))
		readers.Add(1)
		go func() {
			defer readers.Done()
			if got, err := reader.Get(ctx, root, slot, wait); !bytes.Equal(got, block) {
				t.Error("slot", slot, len(got), err)
			}
		}()
		await(root)
	}
	readers.Wait()

	// Each run of the node begins with "lagged", and then has every number once.
	n.expect(len(lags) == 2, lags)
	counts := map[string]int{}
	for _, id := range ids {
		run, _, _ := strings.Cut(id, "-")
		n.expect(id == fmt.Sprint(run, "-", counts[run]) && slices.Contains(lags, run+"-0"), id, " among ", ids)
		counts[run]++
	}
}
