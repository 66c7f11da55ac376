package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"swell"
)

// lateValidatorGetsTheDecidedPayload has validator 3 publish the payload of height 100 at height `made`,
// and propose it at 100. Validators 0 and 1 vote for it and execute it. At height 110, validator 2 starts from
// a snapshot of height 99.
func lateValidatorGetsTheDecidedPayload(t *testing.T, port int, made int64) error {
	const decided, back = 100, 110
	ctx, program, folder := t.Context(), os.Getenv("SWELL"), filepath.Join(t.TempDir(), "net")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(exec.Command(program, "init", "--validators", "4", "--out", folder, "--port", fmt.Sprint(port),
		"--rounds-per-height", "1000", "--retained-slots", "100", "--slot-ms", "200").Run())
	roster, err := os.ReadFile(filepath.Join(folder, "roster.toml"))
	must(err)
	keys := regexp.MustCompile(`key = "(\w+)"`).FindAllStringSubmatch(string(roster), -1)
	var nodes [4]*swell.Client
	start := func(v int) {
		home := filepath.Join(folder, fmt.Sprint("validator-", v))
		token, err := os.ReadFile(filepath.Join(home, "token"))
		must(err)
		nodes[v] = swell.New(fmt.Sprint("127.0.0.1:", port+v), strings.TrimSpace(string(token)))
		process := exec.Command(program, "run", "--config", filepath.Join(home, "config.toml"))
		must(process.Start())
		t.Cleanup(func() { process.Process.Kill(); process.Wait() })
	}
	for _, v := range []int{0, 1, 3} {
		start(v)
	}
	app := func(v int, height int64) *application {
		app, err := newApplication(t.TempDir(), &sidecar{node: nodes[v], votedAt: height, archive: archive(t.TempDir())}, 0)
		must(err)
		return app
	}
	var root swell.Root
	var txs [][]byte
	for height := int64(1); height <= back; height++ {
		slot := uint64(height) * roundsPerHeight
		for _, node := range nodes {
			if node != nil {
				must(node.AdvanceSlot(ctx, slot))
				must(node.SetProposer(ctx, slot, keys[3][1]))
			}
		}
		if height == made {
			root, err = nodes[3].Publish(ctx, slot, newPayload(decided, 200_000))
			must(err)
		}
		if height == decided {
			txs = [][]byte{reference{slot, root}.tx()}
			for v := range 2 {
				vote, _ := app(v, height).ProcessProposal(ctx, &abci.RequestProcessProposal{Height: height, Txs: txs})
				if vote.Status != abci.ResponseProcessProposal_ACCEPT {
					t.Fatal("the payload was rejected")
				}
				_, err = app(v, height).FinalizeBlock(ctx, &abci.RequestFinalizeBlock{Height: height, Txs: txs})
				must(err)
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
	start(2)
	short, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	must(nodes[2].AdvanceSlot(ctx, decided*roundsPerHeight))
	_, err = app(2, decided).FinalizeBlock(short, &abci.RequestFinalizeBlock{Height: decided, Txs: txs})
	return err
}

func TestAPayloadMadeEarlyIsRetainedFromItsOwnHeight(t *testing.T) {
	for i, made := range []int64{100, 2} {
		t.Run(fmt.Sprint("made at height ", made), func(t *testing.T) {
			t.Parallel()
			if err := lateValidatorGetsTheDecidedPayload(t, 26500+10*i, made); err != nil {
				t.Fatal("ten heights later, the decided payload cannot be had: ", err)
			}
		})
	}
}
