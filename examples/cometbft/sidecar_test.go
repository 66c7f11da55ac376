package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"swell"
)

func TestAPayloadKeepsToTheAdviceWhileThereIsABacklog(t *testing.T) {
	for backlog, expected := range map[float64]int{0: 5000, 1.5: 1000} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"advised_block_bytes": 1000, "backlog_s": %v}`, backlog)
		}))
		carrier := sidecar{node: swell.New(node.Listener.Addr().String(), "")}
		if room := carrier.room(context.Background(), 5000); room != expected {
			t.Errorf("behind %v s a payload has %d bytes, and not %d", backlog, room, expected)
		}
		node.Close()
	}
}

func TestOnlyAValidatorThatIsBehindPassesItsTurnAtOnce(t *testing.T) {
	for _, it := range []struct {
		votedAt, round     int
		isReady, publishes bool
	}{{3, 0, false, false}, {3, 1, false, true}, {3, 0, true, true}, {9, 0, false, true}} {
		var publishes atomic.Bool
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			publishes.Store(r.Method == http.MethodPost)
			fmt.Fprintf(w, `{"ready": %v}`, it.isReady)
		}))
		carrier := sidecar{node: swell.New(node.Listener.Addr().String(), ""), turn: make(chan uint64, 1), votedAt: int64(it.votedAt)}
		carrier.turn <- uint64(10*roundsPerHeight + it.round)
		_, err := carrier.propose(context.Background(), 10, nil)
		if publishes.Load() != it.publishes || (err == nil) != it.publishes {
			t.Errorf("%+v: published: %v, with the error %v", it, publishes.Load(), err)
		}
		node.Close()
	}
}
