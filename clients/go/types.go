package swell

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/big"
)

// Root names a block's bytes.
type Root [32]byte

func (r Root) String() string { return hex.EncodeToString(r[:]) }

// MarshalText writes a root in hex.
func (r Root) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a root in hex.
func (r *Root) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(r)) {
		return errors.New("a root has 64 hexadecimal digits")
	}
	_, err := hex.Decode(r[:], text)
	return err
}

// Hex is bytes that JSON has in hex.
type Hex []byte

// MarshalText writes the bytes in hex.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText reads bytes in hex.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// Validator is one entry of a [ValidatorSet]. Its key is in hex, base64 or base58.
type Validator struct {
	Key string `json:"key"`
	// Address is "host:port", or empty for a validator that can only dial out.
	Address string `json:"address,omitempty"`
	Stake   uint64 `json:"stake"`
	Region  string `json:"region,omitempty"`
	// UpMbps and DownMbps are the rates of its link, if its operator has declared them.
	UpMbps   float64 `json:"up_mbps,omitempty"`
	DownMbps float64 `json:"down_mbps,omitempty"`
	// BLSKey is what `swell bls-key` prints. If every validator has one, certificates can be aggregates.
	BLSKey string `json:"bls,omitempty"`
}

// ValidatorSet says who validates from FirstSlot on, and in what order they propose.
type ValidatorSet struct {
	FirstSlot uint64 `json:"first_slot"`
	// LastSlot is zero if the set lasts until another begins.
	LastSlot uint64 `json:"last_slot,omitempty"`
	// Seed has 32 bytes, in hex.
	Seed string `json:"seed"`
	// Schedule has positions among the validators, and repeats. Without it, turns are drawn by stake.
	Schedule     []int  `json:"schedule,omitempty"`
	SlotsPerTurn uint64 `json:"slots_per_turn,omitempty"`
	// ProposersPerSlot is a number, or "all". Without it, a slot has one proposer.
	ProposersPerSlot any `json:"proposers_per_slot,omitempty"`
	// ToldProposers is true if the chain names each proposer, with [Client.SetProposer]. A set that follows such a
	// set must say true or false, and is refused if this is nil.
	ToldProposers any         `json:"told_proposers,omitempty"`
	Validators    []Validator `json:"validators"`
}

// Header is a block's commitment, signed by its proposer.
type Header struct {
	Slot       uint64 `json:"slot"`
	Root       Root   `json:"root"`
	BlockBytes uint64 `json:"block_bytes"`
	Tree       Hex    `json:"tree"`
	Proposer   string `json:"proposer"`
	Signature  Hex    `json:"signature"`
}

// Receipt is a validator's word that some chunks are on its disk.
type Receipt struct {
	Signer string `json:"signer"`
	// Chunks has ranges of indexes, each without its end.
	Chunks    [][2]uint32 `json:"chunks"`
	Signature Hex         `json:"signature"`
}

// Certificate shows that a block can be rebuilt without its proposer. `swell verify certificate` checks its JSON.
type Certificate struct {
	Header Header `json:"header"`
	// Margin is how many of the signers may fail.
	Margin   uint32    `json:"margin"`
	Receipts []Receipt `json:"receipts"`
}

// Published is the answer of [Client.PublishDispersed].
type Published struct {
	Slot       uint64 `json:"slot"`
	Root       Root   `json:"root"`
	BlockBytes uint64 `json:"block_bytes"`
	// AdvisedBlockBytes is the length of the block that the network could take in a slot at the time.
	AdvisedBlockBytes uint64 `json:"advised_block_bytes"`
	// K of the block's N chunks rebuild it.
	K           uint32      `json:"k"`
	N           uint32      `json:"n"`
	Certificate Certificate `json:"certificate"`
	SignedStake *big.Int    `json:"signed_stake"`
	TotalStake  *big.Int    `json:"total_stake"`
}

// Threshold is the stake that a certificate's signers must exceed.
type Threshold string

// The thresholds. The proposer's own stake counts only towards the second.
const (
	OneThird  Threshold = "one_third"
	TwoThirds Threshold = "two_thirds"
)

// Verified is what a certificate shows. Compare it with the block for which the certificate was shown.
type Verified struct {
	Slot        uint64    `json:"slot"`
	Proposer    string    `json:"proposer"`
	Root        Root      `json:"root"`
	BlockBytes  uint64    `json:"block_bytes"`
	Signers     int       `json:"signers"`
	SignedStake *big.Int  `json:"signed_stake"`
	TotalStake  *big.Int  `json:"total_stake"`
	Threshold   Threshold `json:"threshold"`
}

// SlotBlocks is what one node knows of a slot. It never says that a proposer has no block.
type SlotBlocks struct {
	Slot      uint64   `json:"slot"`
	Proposers []string `json:"proposers"`
	// KnowsAllProposers is false if the node knows no proposer, or the chain may still name another.
	KnowsAllProposers bool        `json:"knows_all_proposers"`
	Blocks            []SlotBlock `json:"blocks"`
	// Unheard are the proposers whose header the node lacks. Other nodes may have their blocks.
	Unheard []string `json:"unheard"`
}

// Cause says why a node is not ready.
type Cause struct {
	// Reason is a word for programs, such as "no_quorum".
	Reason  string `json:"reason"`
	Message string `json:"message"`
}

// SlotBlock is one block of a slot.
type SlotBlock struct {
	Proposer   string `json:"proposer"`
	Root       Root   `json:"root"`
	BlockBytes uint64 `json:"block_bytes"`
	State      string `json:"state"`
	// Equivocated says that its proposer has signed another root for the slot.
	Equivocated bool `json:"equivocated"`
}

// Custody lists the chunks of a root that a node has acknowledged.
type Custody struct {
	Root   Root     `json:"root"`
	Slot   *uint64  `json:"slot"`
	Chunks []uint32 `json:"chunks"`
}

// Chunk has all that it takes to check one chunk against its root.
type Chunk struct {
	Root       Root   `json:"root"`
	BlockBytes uint64 `json:"block_bytes"`
	Tree       Hex    `json:"tree"`
	Index      uint32 `json:"index"`
	Group      uint32 `json:"group"`
	Chunk      Hex    `json:"chunk"`
	Proof      Hex    `json:"proof"`
}

// SigningStatus says who allows a node's signatures, and whether it is a spare.
type SigningStatus struct {
	// Guard is "peers", "local", "etcd" or "custom".
	Guard string `json:"guard"`
	// Role is "active" or "spare".
	Role string `json:"role"`
	// NeedsPromotion is true for a spare that will not take over after a crash by itself.
	NeedsPromotion bool `json:"needs_promotion"`
	// GuardFault says why the shared guard cannot be used. It is empty if it can.
	GuardFault string `json:"guard_fault"`
}

// DrainStatus says how far a drain has come.
type DrainStatus struct {
	Draining   bool `json:"draining"`
	SafeToWipe bool `json:"safe_to_wipe"`
	// Roots are those that the drain still waits for.
	Roots []Root `json:"roots"`
}

// Block is how far one block has come at a node.
type Block struct {
	// Slot is nil for a block that was supplied, or fetched without its header.
	Slot       *uint64 `json:"slot"`
	Root       Root    `json:"root"`
	BlockBytes uint64  `json:"block_bytes"`
	// State is "announced", "receiving", "archived", "available" or "invalid".
	State         string `json:"state"`
	CustodyChunks uint32 `json:"custody_chunks"`
}

// Status is what a chain needs of a node's status.
type Status struct {
	Key  string `json:"key"`
	Slot uint64 `json:"slot"`
	// Epoch is the first slot of the current validator set, and Validators is its size.
	Epoch      uint64 `json:"epoch"`
	Validators int    `json:"validators"`
	Ready      bool   `json:"ready"`
	Standby    bool   `json:"standby"`
	SafeToWipe bool   `json:"safe_to_wipe"`
	// NotReady is nil if the node is ready.
	NotReady *Cause `json:"not_ready"`
	// NextTurn is nil if none is in sight. NextTurnInMs is nil too if the chain advances the slots.
	NextTurn      *uint64 `json:"next_turn"`
	NextTurnInMs  *uint64 `json:"next_turn_in_ms"`
	MaxBlockBytes uint64  `json:"max_block_bytes"`
	UpMbps        float64 `json:"up_mbps"`
	DownMbps      float64 `json:"down_mbps"`
	Followers     int     `json:"followers"`
	// AdvisedBlockBytes is the length of the block that the network can take in a slot now.
	AdvisedBlockBytes uint64 `json:"advised_block_bytes"`
	// BacklogS is how long over a third of the stake needs for the blocks that are queued for it.
	BacklogS float64 `json:"backlog_s"`
	// Signing says who allows its signatures.
	Signing SigningStatus `json:"signing"`
	// Blocks are those of the retained slots, oldest first.
	Blocks []Block `json:"blocks"`
	// JSON is all that the node said, with its peers and counters.
	JSON json.RawMessage `json:"-"`
}
