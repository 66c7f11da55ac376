package main

// All that joins CometBFT to Swell is in this file.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	rpc "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cometbft/cometbft/types"

	"swell"
)

const (
	// roundsPerHeight is the roster's. Each round is longer than the last, so this many take days.
	roundsPerHeight = 1000
	// slotsPerEpoch is how long one validator set lasts: a hundred heights.
	slotsPerEpoch = 100 * roundsPerHeight
	// patience is how long a call to Swell may take, and how long a first round's vote waits for its payload.
	patience = 5 * time.Second
	// lookahead is how many blocks a validator that is behind fetches at once.
	lookahead = 12
	// hintGap is the time between two questions to peers for a later block's root.
	hintGap = 250 * time.Millisecond
	// retryGap is the time between two tries to settle a block.
	retryGap = 250 * time.Millisecond
)

// A reference is the only transaction of a CometBFT block: a slot, and a root.
type reference struct {
	slot uint64
	root swell.Root
}

func (r reference) tx() []byte {
	return append(binary.BigEndian.AppendUint64(nil, r.slot), r.root[:]...)
}

func parseReference(height int64, tx []byte) (reference, error) {
	if len(tx) != 8+len(swell.Root{}) || binary.BigEndian.Uint64(tx)/roundsPerHeight != uint64(height) {
		return reference{}, errors.New("its transaction names no block of this height")
	}
	return reference{binary.BigEndian.Uint64(tx), swell.Root(tx[8:])}, nil
}

// genesisState binds a Swell key to each consensus key.
type genesisState struct {
	// Keys has each validator's Swell key by its consensus address.
	Keys       map[string]string
	Validators []swell.Validator
	// RetainedHeights is Swell's retention.
	RetainedHeights uint64
}

// A namedRound is a slot, and its proposer's Swell key.
type namedRound struct {
	slot     uint64
	proposer string
}

// sidecar is the carrier that uses a Swell node.
type sidecar struct {
	node    *swell.Client
	genesis genesisState
	me      string
	archive archive
	// repairing is held while a file of the archive is fetched again.
	repairing sync.Mutex
	peers     []*rpc.HTTP
	// turn has the slot of the last round that is this validator's, once Swell has been told of it.
	turn chan uint64
	// round is the number of the current round within its height.
	round atomic.Int32
	// votedAt and hintedAt are the last heights for which it has voted, and has fetched ahead.
	votedAt, hintedAt int64
	// givenEpoch is the last epoch whose set Swell is known to have. The roster has that of epoch 0.
	givenEpoch uint64
	giving     sync.Mutex
	// lastRound is the last round that has begun, unless a later height has since been decided. It is told under telling.
	lastRound *namedRound
	telling   sync.Mutex
	// undecided has the roots that this process has archived for votes, since it last settled a block.
	undecided []swell.Root
}

// begin gives Swell the validator sets of the retained slots and of the next epoch, and begins a slot. Each names
// its last slot, so a node that has missed one cannot act on old stakes. A real chain would read them from its state.
func (s *sidecar) begin(ctx context.Context, slot uint64) error {
	s.giving.Lock()
	defer s.giving.Unlock()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// Swell keeps blocks a little longer than it promises.
	oldest := slot - min(slot, s.genesis.RetainedHeights*roundsPerHeight+slotsPerEpoch)
	var failure error
	for epoch := max(s.givenEpoch+1, oldest/slotsPerEpoch); epoch <= slot/slotsPerEpoch+1; epoch++ {
		err := s.node.SetValidators(ctx, swell.ValidatorSet{
			FirstSlot:     epoch * slotsPerEpoch,
			LastSlot:      (epoch+1)*slotsPerEpoch - 1,
			Seed:          fmt.Sprintf("%x", sha256.Sum256(binary.BigEndian.AppendUint64(nil, epoch))),
			ToldProposers: true,
			Validators:    s.genesis.Validators,
		})
		// A node with a full disk uses a set that it cannot save. So go on, and give it again next time.
		if failure = cmp.Or(failure, err); failure == nil {
			s.givenEpoch = epoch
		}
	}
	return errors.Join(failure, s.node.AdvanceSlotIn(ctx, slot, slot-slot%slotsPerEpoch))
}

// tellRound tells Swell of a new round, or of the last one again if that is nil.
func (s *sidecar) tellRound(ctx context.Context, round *namedRound) bool {
	s.telling.Lock()
	defer s.telling.Unlock()
	if s.lastRound = cmp.Or(round, s.lastRound); s.lastRound == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	slot := s.lastRound.slot
	err := errors.Join(s.begin(ctx, slot), s.node.SetProposer(ctx, slot, s.lastRound.proposer))
	if err != nil {
		log.Printf("slot %d: Swell was not told: %v", slot, err)
	}
	return err == nil
}

// forgetGiven has the next begin give every set again.
func (s *sidecar) forgetGiven() {
	s.giving.Lock()
	defer s.giving.Unlock()
	s.givenEpoch = 0
}

// onRound tells Swell of a round and its proposer. CometBFT says who that is only as the round begins.
func (s *sidecar) onRound(ctx context.Context, round types.EventDataNewRound) {
	if round.Round >= roundsPerHeight {
		return
	}
	s.round.Store(round.Round)
	slot := uint64(round.Height)*roundsPerHeight + uint64(round.Round)
	proposer := round.Proposer.Address.String()
	if s.tellRound(ctx, &namedRound{slot, s.genesis.Keys[proposer]}) && proposer == s.me {
		select {
		case <-s.turn:
		default:
		}
		s.turn <- slot
	}
}

// room keeps to Swell's advice while the network has a backlog, and after a failed round, which
// may have outlasted its backlog.
func (s *sidecar) room(ctx context.Context, wanted int) int {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if status, err := s.node.Status(ctx); err == nil && (status.BacklogS > 0 || s.round.Load() > 0) {
		return min(wanted, int(status.AdvisedBlockBytes))
	}
	return wanted
}

func (s *sidecar) propose(ctx context.Context, height int64, payload []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// ABCI does not give the round, so this waits for onRound.
	var slot uint64
	for slot/roundsPerHeight != uint64(height) {
		select {
		case slot = <-s.turn:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	// CometBFT also asks for the proposals of decided heights, and stands still meanwhile. A later round always tries.
	if slot%roundsPerHeight == 0 && s.hasMissed(height-1) {
		if status, err := s.node.Status(ctx); err != nil || !status.Ready {
			return nil, errors.Join(errors.New("this validator is catching up"), err)
		}
	}
	root, err := s.node.Publish(ctx, slot, payload)
	return reference{slot, root}.tx(), err
}

// hasMissed is true if this validator has seen no proposal of a height, or of any later one.
func (s *sidecar) hasMissed(height int64) bool { return s.votedAt < height }

func (s *sidecar) await(ctx context.Context, height int64, tx []byte) ([]byte, error) {
	ref, err := parseReference(height, tx)
	if err != nil {
		return nil, err
	}
	s.votedAt = height
	// The wait grows with each round, as CometBFT's own do, so that in the end it suits any link.
	wait := patience + time.Duration(s.round.Load())*patience/5
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return s.node.Get(ctx, ref.root, ref.slot, wait)
}

// secure has Swell sync a payload, and retain it from this height on. A get promises neither: the
// payload may be only in memory, or its proposer may have published it a hundred heights ago.
// It goes into the archive too, which outlasts the loss of every Swell disk.
func (s *sidecar) secure(ctx context.Context, height int64, payload []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	root, err := s.node.SupplyIn(ctx, uint64(height)*roundsPerHeight, payload)
	if err != nil {
		return err
	}
	s.undecided = append(s.undecided, root)
	return s.archive.keep(root, payload)
}

func (s *sidecar) settle(ctx context.Context, height int64, tx []byte) ([]byte, error) {
	ref, err := parseReference(height, tx)
	if err != nil {
		return nil, err
	}
	// A payload names its height, so the others of this one can never be decided.
	for _, root := range s.undecided {
		if root != ref.root {
			s.archive.remove(root)
		}
	}
	s.undecided = nil
	// CometBFT replays blocks that this validator has executed before, and that nobody else may have.
	if payload, isSound, _ := s.archive.read(ref.root); isSound {
		return payload, nil
	}
	isBehind := s.hasMissed(height - 1)
	// CometBFT stops for good at an error, so all that may pass is tried again.
	for ; ; isBehind = true {
		if isBehind {
			s.catchUp(ctx, height)
		}
		// The client repeats "ask again" for ever, and a node on a new disk says that until it is told a slot.
		soon, cancel := context.WithTimeout(ctx, 2*patience)
		payload, err := s.node.Get(soon, ref.root, ref.slot, patience)
		cancel()
		if err == nil {
			err = s.archive.keep(ref.root, payload)
		}
		if err == nil || errors.Is(err, swell.ErrInvalid) || ctx.Err() != nil {
			return payload, err
		}
		log.Printf("height %d: still waiting: %v", height, err)
		time.Sleep(retryGap)
	}
}

// catchUp is for a validator that sees no rounds. A decided block shows that its height has begun.
func (s *sidecar) catchUp(ctx context.Context, height int64) {
	s.telling.Lock()
	s.lastRound = nil
	if err := s.begin(ctx, uint64(height)*roundsPerHeight); err != nil {
		log.Printf("height %d: Swell was not told: %v", height, err)
	}
	s.telling.Unlock()
	for s.hintedAt = max(s.hintedAt, height); s.hintedAt < height+lookahead; s.hintedAt++ {
		go s.fetchAhead(ctx, s.hintedAt+1)
	}
}

// fetchAhead has Swell fetch a later block, since CometBFT shows them only one at a time. A peer's
// word on its root is enough: a lie wastes one fetch.
func (s *sidecar) fetchAhead(ctx context.Context, height int64) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	// The block may not be decided yet.
	for ; len(s.peers) > 0 && ctx.Err() == nil; time.Sleep(hintGap) {
		answer, err := s.peers[rand.N(len(s.peers))].Block(ctx, &height)
		if err != nil || answer.Block == nil || len(answer.Block.Txs) != 1 {
			continue
		}
		if ref, err := parseReference(height, answer.Block.Txs[0]); err == nil {
			_, _ = s.node.Get(ctx, ref.root, ref.slot, 2*patience)
			return
		}
	}
}

// serveArchive gives Swell the payloads that peers look for, and that it has let go. A peer asks again
// for as long as it waits, so events that are lost cost only time.
func (s *sidecar) serveArchive(ctx context.Context) error {
	return s.node.Follow(ctx, func(event swell.Event) {
		if event.Type == "lagged" {
			// The node may have restarted, with another disk. No new round comes while the chain stands still.
			s.forgetGiven()
			go s.tellRound(ctx, nil)
		}
		if event.Type != "wanted" {
			return
		}
		if err := s.supplyArchived(ctx, event.Root); err == nil {
			tell(news{Kind: supplied})
		} else if !errors.Is(err, fs.ErrNotExist) {
			log.Printf("block %s was not supplied: %v", event.Root, err)
		}
	})
}

// supplyArchived supplies a file whatever its checksum says, since that may be what is damaged.
func (s *sidecar) supplyArchived(ctx context.Context, wanted swell.Root) error {
	payload, isSound, err := s.archive.read(wanted)
	if err != nil {
		return err
	}
	// Later events wait for this, and a node on a new disk refuses until one of them has brought its sets.
	soon, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	root, err := s.node.Supply(soon, payload)
	if err == nil && root != wanted {
		go s.repair(ctx, wanted)
		return errors.New("its file in the archive is damaged")
	}
	if isSound && errors.Is(err, swell.ErrTooManySupplied) {
		return nil
	}
	return err
}

// repair replaces a damaged file with what another validator has. If that fails, the next want tries again.
func (s *sidecar) repair(ctx context.Context, root swell.Root) {
	if !s.repairing.TryLock() {
		return
	}
	defer s.repairing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	payload, err := s.node.Get(ctx, root, 0, 2*patience)
	if err == nil {
		err = s.archive.keep(root, payload)
	}
	if err != nil {
		log.Printf("block %s was not repaired: %v", root, err)
	}
}
