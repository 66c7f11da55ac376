package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"

	"swell"
)

// absent is a carrier whose payloads do not come.
type absent struct{ gossip }

func (absent) await(context.Context, int64, []byte) ([]byte, error) {
	return nil, errors.New("it has not come")
}

func TestAProposalGetsTheSameAnswerAfterACrashAndANewOneInALaterRound(t *testing.T) {
	request := &abci.RequestProcessProposal{Height: 4, Hash: []byte{1}, Txs: [][]byte{newPayload(4, 0)}}
	for _, carriers := range [][2]carrier{{absent{}, gossip{}}, {gossip{}, absent{}}} {
		home := t.TempDir()
		var got []abci.ResponseProcessProposal_ProposalStatus
		for restarts, carrier := range carriers {
			app, err := newApplication(home, carrier, 0)
			for range restarts + 1 {
				if err != nil {
					t.Fatal(err)
				}
				var vote *abci.ResponseProcessProposal
				vote, err = app.ProcessProposal(t.Context(), request)
				got = append(got, vote.GetStatus())
			}
		}
		if got[0] != got[1] || got[1] == got[2] {
			t.Fatal("before the crash, after it, and in the next round: ", got)
		}
	}
}

// sidecarOf gives a validator's sidecar, as it starts, with a node that has only this payload.
func sidecarOf(t *testing.T, home string, root swell.Root, payload []byte) *sidecar {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost && !bytes.Equal(body, payload) {
			fmt.Fprintf(w, `{"root":"%s"}`, swell.Root{})
		} else if payload == nil {
			http.Error(w, `{"error":"expired"}`, http.StatusNotFound)
		} else {
			w.Write(payload)
		}
	}))
	t.Cleanup(node.Close)
	var s settings
	if err := readJSON(filepath.Join(home, "settings.json"), &s); err != nil {
		t.Fatal(err)
	}
	s.API = node.Listener.Addr().String()
	side, err := newSidecar(home, s, config.DefaultConfig().SetRoot(home), nil)
	if err != nil {
		t.Fatal(err)
	}
	return side
}

func TestEveryValidatorKeepsEachDecidedPayloadAndRepairsADamagedOne(t *testing.T) {
	folder, p := t.TempDir(), plan{swellProgram: os.Getenv("SWELL"), usesSwell: true, pause: time.Second}
	if err := writeGenesis(folder, p, onLoopback(4).hosts); err != nil {
		t.Fatal(err)
	}
	ref, payload := reference{roundsPerHeight, swell.Root{7}}, newPayload(1, 1000)
	settles := func(side *sidecar) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		got, _ := side.settle(ctx, 1, ref.tx())
		return bytes.Equal(got, payload)
	}
	for v := range 4 {
		home := homeOf(folder, v)
		early, late := sidecarOf(t, home, ref.root, payload), sidecarOf(t, home, ref.root, nil)
		if !settles(early) || !settles(late) {
			t.Fatalf("validator %d has lost the payload", v)
		}
		if err := os.WriteFile(early.archive.path(ref.root), payload[1:], 0o600); err != nil {
			t.Fatal(err)
		}
		if early.supplyArchived(t.Context(), ref.root) == nil {
			t.Fatal("a damaged payload counts as supplied")
		}
		for isSound, tries := false, 0; !isSound; tries++ {
			if _, isSound, _ = late.archive.read(ref.root); tries > 6000 {
				t.Fatal("it is not repaired")
			}
			time.Sleep(10 * time.Millisecond)
		}
		// The repair's last write must be over before the folder is deleted.
		early.repairing.Lock()
	}
}

func TestALoneValidatorSettlesAPayloadThatItHadNotArchivedWhenItCrashed(t *testing.T) {
	folder, p := t.TempDir(), plan{swellProgram: os.Getenv("SWELL"), usesSwell: true, pause: time.Second}
	if err := writeGenesis(folder, p, onLoopback(1).hosts); err != nil {
		t.Fatal(err)
	}
	ref, payload := reference{5 * roundsPerHeight, swell.Root{7}}, newPayload(5, 1000)
	side := sidecarOf(t, homeOf(folder, 0), ref.root, payload)
	side.fetchAhead(t.Context(), 6)
	if got, err := side.settle(t.Context(), 5, ref.tx()); !bytes.Equal(got, payload) {
		t.Fatal("it has lost the payload: ", err)
	}
}
