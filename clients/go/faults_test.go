package swell

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// streamIdly gives the error of a stream whose source never has a byte.
func streamIdly(ctx context.Context, t *testing.T, node http.HandlerFunc) error {
	source, builder := io.Pipe()
	limit := time.AfterFunc(20*time.Second, func() { builder.Close() })
	_, err := serve(t, node).Stream(ctx, 1, io.NopCloser(source), 0)
	if !limit.Stop() {
		t.Fatal("the stream waited for its source")
	}
	builder.Close()
	return err
}

func TestAnIdleStreamEndsWithItsContext(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := streamIdly(ctx, t, func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		io.Copy(io.Discard, r.Body)
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestAnIdleStreamEndsWithItsNode(t *testing.T) {
	t.Parallel()
	err := streamIdly(t.Context(), t, func(w http.ResponseWriter, _ *http.Request) {
		connection, _, _ := http.NewResponseController(w).Hijack()
		connection.Close()
	})
	if err == nil || errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
}

func TestOnlyAProxysTimeoutIsRepeated(t *testing.T) {
	var tries atomic.Int32
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusGatewayTimeout)
		if tries.Add(1) == 2 {
			fmt.Fprint(w, `{"error":"not_dispersed"}`)
		}
	})
	if _, err := client.PublishDispersed(t.Context(), 1, nil, 0); !errors.Is(err, ErrNotDispersed) {
		t.Fatal(err)
	}
}

func TestFollowReportsOnlyEventsThatAreLost(t *testing.T) {
	const event = "data: {\"type\":%q}\nid: a-%d\n\n"
	got := firstEvents(t, 2, 0, fmt.Sprintf(event+event+event, "wanted", 1, lagged, 1, lagged, 5))
	if got[1].ID != "a-5" {
		t.Fatal(got[1].ID)
	}
}

func TestAStreamThatIsCutBetweenSlicesHasNoGoodEnd(t *testing.T) {
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "\x00\x00\x00\x01a") })
	_, err := client.ReadStream(t.Context(), 1, "", 0, func([]byte) error { return nil })
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatal(err)
	}
}

func TestAStreamOfAKnownLengthDeclaresIt(t *testing.T) {
	var declared atomic.Int64
	client := serve(t, func(w http.ResponseWriter, request *http.Request) {
		declared.Store(request.ContentLength)
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	})
	if _, err := client.Stream(t.Context(), 1, strings.NewReader("a block"), 0); err == nil || declared.Load() != 7 {
		t.Fatalf("it declared %d bytes, and gave %v", declared.Load(), err)
	}
}

func TestAStreamThatReachesNoNodeReadsNothing(t *testing.T) {
	gone := httptest.NewServer(nil)
	gone.Close()
	source, builder := io.Pipe()
	if _, err := New(gone.URL, "token").Stream(t.Context(), 1, io.NopCloser(source), 0); err == nil {
		t.Fatal("a node answered")
	}
	time.AfterFunc(200*time.Millisecond, func() { builder.Close() })
	if count, _ := builder.Write([]byte("block")); count > 0 {
		t.Fatalf("%d bytes were read", count)
	}
}

// lockedSource has a Close that waits for its Read, which lasts until the test ends.
type lockedSource struct {
	onRead func()
	end    <-chan struct{}
}

func (s lockedSource) Read([]byte) (int, error) {
	s.onRead()
	<-s.end
	return 0, io.EOF
}

func (s lockedSource) Close() error {
	<-s.end
	return nil
}

func TestACancelledStreamDoesNotWaitToCloseItsSource(t *testing.T) {
	limit, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := serve(t, func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
	if _, err := client.Stream(ctx, 1, lockedSource{cancel, limit.Done()}, 0); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if limit.Err() != nil {
		t.Fatal("the stream waited for its source")
	}
}

func TestAFailedStreamLeavesItsBufferAloneOnceItHasReturned(t *testing.T) {
	client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		io.CopyN(io.Discard, r.Body, 100_000)
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusConflict)
	})
	block := make([]byte, 30_000_000)
	for range 50 {
		buffer := bytes.NewBuffer(block)
		client.Stream(t.Context(), 1, buffer, 0)
		left := buffer.Len()
		time.Sleep(5 * time.Millisecond)
		if buffer.Len() != left {
			t.Fatalf("%d bytes were read afterwards", left-buffer.Len())
		}
	}
}

// preempted is a source in memory whose thread loses the CPU just after its stream has been cancelled.
type preempted struct {
	cancel func()
	reads  *atomic.Int32
}

func (p preempted) Read(buffer []byte) (int, error) {
	p.cancel()
	time.Sleep(lastRead / 25)
	p.reads.Add(1)
	return len(buffer), nil
}

func TestAFailedStreamWaitsForAReadThatDoesNotBlock(t *testing.T) {
	client := serve(t, func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
	ctx, cancel := context.WithCancel(t.Context())
	var reads atomic.Int32
	client.Stream(ctx, 1, preempted{cancel, &reads}, 0)
	atReturn := reads.Load()
	time.Sleep(lastRead / 2)
	if atReturn == 0 || reads.Load() != atReturn {
		t.Fatalf("%d reads had ended at the return, and %d later", atReturn, reads.Load())
	}
}

// cancelling is a source that ends just after it has cancelled its stream.
type cancelling func()

func (cancel cancelling) Read([]byte) (int, error) {
	cancel()
	return 0, io.EOF
}

func TestACancelledStreamIsNeverEnded(t *testing.T) {
	var ended atomic.Int32
	client := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err == nil {
			ended.Add(1)
		}
	})
	for range 5000 {
		ctx, cancel := context.WithCancel(t.Context())
		client.Stream(ctx, 1, io.MultiReader(strings.NewReader("half"), cancelling(cancel)), 0)
	}
	if ended.Load() > 0 {
		t.Fatal(ended.Load(), "halves would be signed")
	}
}
