package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

// A carrier gets a block's payload to every validator. A CometBFT block has one transaction, which
// the carrier makes from the payload and turns back into it.
type carrier interface {
	// room gives the length of the next payload, which would be so long if the network could take it.
	room(ctx context.Context, wanted int) int
	// propose sends a payload on its way.
	propose(ctx context.Context, height int64, payload []byte) (tx []byte, err error)
	// await gives a proposal's payload, if that comes in time for a vote.
	await(ctx context.Context, height int64, tx []byte) (payload []byte, err error)
	// secure makes a payload outlast a crash, as the vote for it will.
	secure(ctx context.Context, height int64, payload []byte) error
	// settle gives a decided block's payload, however long that takes.
	settle(ctx context.Context, height int64, tx []byte) (payload []byte, err error)
}

// gossip leaves the payload to CometBFT: it is the transaction.
type gossip struct{}

func (gossip) room(_ context.Context, wanted int) int                        { return wanted }
func (gossip) propose(_ context.Context, _ int64, tx []byte) ([]byte, error) { return tx, nil }
func (gossip) await(_ context.Context, _ int64, tx []byte) ([]byte, error)   { return tx, nil }
func (gossip) settle(_ context.Context, _ int64, tx []byte) ([]byte, error)  { return tx, nil }
func (gossip) secure(context.Context, int64, []byte) error                   { return nil }

// A payload has its height and the time of its proposal, and then bytes that stand for transactions.
const payloadHeadBytes = 16

func newPayload(height int64, size int) []byte {
	payload := make([]byte, max(size, payloadHeadBytes))
	binary.BigEndian.PutUint64(payload, uint64(height))
	rand.NewChaCha8(sha256.Sum256(payload[:8])).Read(payload[payloadHeadBytes:])
	binary.BigEndian.PutUint64(payload[8:], uint64(time.Now().UnixNano()))
	return payload
}

// state is all that the chain has come to. Its hash covers every byte of every payload so far, and
// CometBFT stops a validator whose hash is not the others'.
type state struct {
	Height int64
	Hash   []byte
}

// application is the same whichever carrier it has.
type application struct {
	abci.BaseApplication
	carrier      carrier
	payloadBytes int
	stateFile    string
	state        state
	answers      *answers
}

func newApplication(home string, carrier carrier, payloadBytes int) (*application, error) {
	app := &application{carrier: carrier, payloadBytes: payloadBytes}
	app.stateFile = filepath.Join(home, "state.json")
	err := readJSON(app.stateFile, &app.state)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		app.answers, err = loadAnswers(filepath.Join(home, "answers.json"))
	}
	return app, err
}

func (a *application) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.state.Height, LastBlockAppHash: a.state.Hash}, nil
}

func (a *application) PrepareProposal(ctx context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	tx, err := a.carrier.propose(ctx, r.Height, newPayload(r.Height, a.carrier.room(ctx, a.payloadBytes)))
	if err != nil {
		log.Printf("height %d: the proposal is empty, and will be rejected: %v", r.Height, err)
		return &abci.ResponsePrepareProposal{}, nil
	}
	return &abci.ResponsePrepareProposal{Txs: [][]byte{tx}}, nil
}

// ProcessProposal votes only for a payload that this validator has on disk, so a decided one can be fetched.
func (a *application) ProcessProposal(ctx context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	isAccepted, err := a.answers.give(r.Height, r.Hash, func() bool {
		err := a.check(ctx, r.Height, r.Txs)
		if err != nil {
			log.Printf("height %d: a proposal is rejected: %v", r.Height, err)
		}
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	if !isAccepted {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	tell(news{Kind: voted, Height: r.Height})
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a *application) check(ctx context.Context, height int64, txs [][]byte) error {
	if len(txs) != 1 {
		return errors.New("it must have one transaction")
	}
	payload, err := a.carrier.await(ctx, height, txs[0])
	if err != nil {
		return err
	}
	// A root names bytes and nothing else, so the bytes must name their height.
	if len(payload) < payloadHeadBytes || int64(binary.BigEndian.Uint64(payload)) != height {
		return errors.New("its payload is for another height")
	}
	return a.carrier.secure(ctx, height, payload)
}

func (a *application) FinalizeBlock(ctx context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	payload, err := a.carrier.settle(ctx, r.Height, r.Txs[0])
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(payload)
	hash := sha256.Sum256(append(digest[:], a.state.Hash...))
	a.state = state{Height: r.Height, Hash: hash[:]}
	took := time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(payload[8:]))))
	tell(news{Kind: finalised, Height: r.Height, Bytes: len(payload), Hash: hash[:], Took: took})
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}}, AppHash: hash[:]}, nil
}

func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, writeJSON(a.stateFile, a.state)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writeWhole(path, text)
}

// writeWhole leaves the old file or the new one, even if the power fails. When it returns, the new
// one is synced.
func writeWhole(path string, content []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncName(path)
}

// syncName makes the name of a new file or folder last through a loss of power.
func syncName(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
