package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"swell"
)

// beside gives a new chain's sidecar, whose node answers in this way.
func beside(t *testing.T, answer http.HandlerFunc) *sidecar {
	folder, p := t.TempDir(), plan{swellProgram: os.Getenv("SWELL"), usesSwell: true, pause: 2 * time.Second}
	if err := writeGenesis(folder, p, onLoopback(1).hosts); err != nil {
		t.Fatal(err)
	}
	side, node := sidecarOf(t, homeOf(folder, 0), swell.Root{}, nil), httptest.NewServer(answer)
	t.Cleanup(node.Close)
	side.node = swell.New(node.Listener.Addr().String(), "")
	return side
}

func TestAPayloadMayBeArchivedByManyAtOnce(t *testing.T) {
	folder := archive(t.TempDir())
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			if err := folder.keep(swell.Root{7}, make([]byte, 100_000)); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestAValidatorCatchesUpThoughItsNodeCannotSaveASet(t *testing.T) {
	var isTold atomic.Bool
	side := beside(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/epochs":
			w.WriteHeader(http.StatusInsufficientStorage)
		case "/v1/slots/5000":
			isTold.Store(true)
		}
	})
	if _, err := side.settle(t.Context(), 5, reference{slot: 5000}.tx()); err != nil || !isTold.Load() {
		t.Fatal(err, isTold.Load())
	}
}

func TestANodeGetsEveryRetainedSetAndAgainAfterItsRestart(t *testing.T) {
	given := make(chan uint64, 100)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	side := beside(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/epochs":
			var set swell.ValidatorSet
			json.NewDecoder(r.Body).Decode(&set)
			given <- set.FirstSlot / slotsPerEpoch
		case r.Header.Get("Last-Event-Id") != "":
			cancel()
		case r.URL.Path == "/v1/events":
			fmt.Fprint(w, "data: {\"type\":\"lagged\"}\nid: b-0\n\n")
		}
	})
	for range 2 {
		if err := side.begin(t.Context(), 950*roundsPerHeight); err != nil {
			t.Fatal(err)
		}
		var epochs []uint64
		for len(given) > 0 {
			epochs = append(epochs, <-given)
		}
		// Ten minutes are 300 heights.
		if !strings.HasSuffix(fmt.Sprint(epochs), "6 7 8 9 10]") {
			t.Error("it was given the sets of epochs", epochs)
		}
		side.serveArchive(ctx)
	}
}

func TestAfterAFailedRoundAPayloadIsSmallerAndIsAwaitedForLonger(t *testing.T) {
	var waitMs atomic.Int64
	side := beside(t, func(w http.ResponseWriter, r *http.Request) {
		ms, _ := strconv.ParseInt(r.URL.Query().Get("timeout_ms"), 10, 64)
		waitMs.Store(ms)
		fmt.Fprint(w, `{"advised_block_bytes": 1000, "backlog_s": 0}`)
	})
	side.onRound(t.Context(), types.EventDataNewRound{Height: 5, Round: 1})
	room := side.room(t.Context(), 5000)
	side.await(t.Context(), 5, reference{slot: 5001}.tx())
	if room != 1000 || waitMs.Load() <= patience.Milliseconds() {
		t.Fatalf("%d bytes are awaited for %d ms", room, waitMs.Load())
	}
}

func TestAShortPayloadIsNoFork(t *testing.T) {
	n := network{plan: plan{usesSwell: true, payloadBytes: 5000}, heights: []int64{0, 0}, hashes: map[int64][]byte{1: {7}}}
	take := func(validator int, hash byte) error {
		return n.take(report{validator: validator, news: news{Kind: finalised, Height: 1, Bytes: 1000, Hash: []byte{hash}}})
	}
	if same, other := take(0, 7), take(1, 8); same != nil || other == nil {
		t.Fatal(same, other)
	}
}

func TestNoPayloadIsTooLongAndOnlySwellShortensOne(t *testing.T) {
	for length, usesSwell := range map[int]bool{4999: false, 5001: true} {
		n := network{plan: plan{usesSwell: usesSwell, payloadBytes: 5000}, heights: []int64{0}, hashes: map[int64][]byte{1: {7}}}
		if n.take(report{news: news{Kind: finalised, Height: 1, Bytes: length, Hash: []byte{7}}}) == nil {
			t.Errorf("a payload of %d bytes was accepted", length)
		}
	}
}

func TestASupplyThatIsRefusedHoldsUpNoLaterEvent(t *testing.T) {
	side := beside(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"error":"catching_up"}`)
	})
	if err := side.archive.keep(swell.Root{7}, []byte("a payload")); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*patience)
	defer cancel()
	if err := side.supplyArchived(ctx, swell.Root{7}); err == nil || ctx.Err() != nil {
		t.Fatal("it went on until", err)
	}
}

func TestANodeThatRestartsInAHaltIsToldItsSetsAndRoundAgain(t *testing.T) {
	var sets, calls atomic.Int32
	ctx, cancel := context.WithTimeout(t.Context(), 6*patience)
	defer cancel()
	side := beside(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/epochs":
			sets.Add(1)
		case r.URL.Path == "/v1/events":
			fmt.Fprint(w, "data: {\"type\":\"lagged\"}\nid: b-0\n\n")
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		case strings.HasPrefix(r.URL.Path, "/v1/slots/5002") && calls.Add(1) == 4:
			cancel()
		}
	})
	side.onRound(ctx, types.EventDataNewRound{Height: 5, Round: 2})
	side.serveArchive(ctx)
	if sets.Load() != 2 || calls.Load() != 4 {
		t.Fatal("it got", sets.Load(), "sets, and", calls.Load(), "calls about the round")
	}
}

func TestAPayloadThatHasAVoteOutlastsEverySwellDiskAndAnUndecidedOneIsDeleted(t *testing.T) {
	var supplies atomic.Int32
	side := beside(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			http.Error(w, `{"error":"missing"}`, http.StatusNotFound)
		} else if strings.HasPrefix(r.URL.Path, "/v1/blocks") {
			fmt.Fprintf(w, `{"root":"%s"}`, swell.Root{byte(supplies.Add(1))})
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	for _, payload := range []string{"undecided", "decided"} {
		if err := side.secure(ctx, 5, []byte(payload)); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := side.settle(ctx, 5, reference{5001, swell.Root{2}}.tx()); string(got) != "decided" {
		t.Fatal("it has lost the payload: ", err)
	}
	if _, _, err := side.archive.read(swell.Root{1}); err == nil {
		t.Fatal("it keeps the other payload")
	}
}
