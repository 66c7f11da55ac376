package swell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// nodes_test.go uses this client on real nodes. These tests show the answers that are rare there.

func serve(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return New(server.Listener.Addr().String(), "token")
}

func TestABusyNodeGetsTheWholeRequestAgain(t *testing.T) {
	statuses := []int{408, 429, 503, 200}
	client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) != "block" {
			t.Errorf("the node got %q", body)
		}
		w.WriteHeader(statuses[0])
		statuses = statuses[1:]
		fmt.Fprintf(w, `{"root":"%s"}`, Root{7})
	})
	if root, err := client.Publish(t.Context(), 1, []byte("block")); root != (Root{7}) || err != nil {
		t.Fatal(root, err)
	}
}

func TestAPassedSlotKeepsItsCause(t *testing.T) {
	var tries atomic.Int32
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if tries.Add(1) == 1 {
			http.Error(w, `{"error":"catching_up","reason":"key_is_held"}`, http.StatusServiceUnavailable)
		} else {
			http.Error(w, `{"error":"wrong_time"}`, http.StatusConflict)
		}
	})
	var refusal *Refusal
	_, err := client.Publish(t.Context(), 1, []byte("block"))
	if !errors.Is(err, ErrWrongTime) || !errors.As(err, &refusal) || refusal.Reason != "key_is_held" {
		t.Fatal(err)
	}
}

func TestAnAnswerThatIsCutShortIsAskedForAgain(t *testing.T) {
	var tries atomic.Int32
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "5")
		fmt.Fprint(w, "block"[:min(5, 2*tries.Add(1))])
	})
	if block, err := client.Get(t.Context(), Root{}, 1, 0); string(block) != "block" || err != nil {
		t.Fatalf("%q %v", block, err)
	}
}

func TestRefusalsAreToldApartByTheirWords(t *testing.T) {
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":"expired","message":"too old"}`, 404)
	})
	_, err := client.Get(t.Context(), Root{}, 1, 0)
	if !errors.Is(err, ErrExpired) || errors.Is(err, ErrMissing) {
		t.Fatal(err)
	}
}

func TestACallEndsWithItsContext(t *testing.T) {
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(503) })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := client.AdvanceSlot(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}

func TestFollowGivesWholeEventsAndSaysWhereSomeMayBeLost(t *testing.T) {
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "data: {\"type\":\"verdict\",\"valid\":true%70000s}\n\ndata: {\"type\":\"avai", "")
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var got []string
	client.Follow(ctx, func(event Event) {
		if got = append(got, fmt.Sprint(event.Type, event.Valid)); len(got) == 3 {
			cancel()
		}
	})
	if fmt.Sprint(got) != "[verdicttrue laggedfalse verdicttrue]" {
		t.Fatal(got)
	}
}

// firstEvents gives so many events of a node that sends these, once it has been busy so many times.
func firstEvents(t *testing.T, count int, busy int32, stream string) (got []Event) {
	var asked atomic.Int32
	client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) <= busy {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		fmt.Fprint(w, stream)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client.Follow(ctx, func(event Event) {
		if got = append(got, event); len(got) == count {
			cancel()
		}
	})
	return got[:count]
}

func TestFollowSaysThatEventsMayBeLostIfItsFirstStreamWasRefused(t *testing.T) {
	got := firstEvents(t, 2, 1, "data: {\"type\":\"wanted\"}\n\n")
	if got[0].Type != lagged || got[1].Type != "wanted" {
		t.Fatal(got)
	}
}

func TestAnEventWithNoSlotIsToldFromOneOfSlotZero(t *testing.T) {
	got := firstEvents(t, 3, 0, "data: {\"slot\":null}\n\ndata: {\"slot\":0}\n\ndata: {\"slot\":7}\n\n")
	if got[0].HasSlot || !got[1].HasSlot || !got[2].HasSlot || got[2].Slot != 7 {
		t.Fatal(got)
	}
}
