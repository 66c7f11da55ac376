package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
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
