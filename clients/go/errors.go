package swell

// Refusal is a node's answer that is not a success. Compare it with [errors.Is].
type Refusal struct {
	Word    string `json:"error"`
	Message string `json:"message"`
	// Reason is the cause of "catching_up" and "not_ready", such as "no_quorum" or "behind".
	// "wrong_time" has the reason of an earlier try, if the slot has passed since that.
	Reason string `json:"reason"`
}

func (r *Refusal) Error() string { return r.Word + ": " + r.Message }

// Is says whether the target is a refusal with the same word.
func (r *Refusal) Is(target error) bool {
	other, ok := target.(*Refusal)
	return ok && other.Word == r.Word
}

// The ways in which [Client.Get] gives no block.
var (
	// ErrMissing says that the block has not arrived at this node. It may still come.
	ErrMissing = &Refusal{Word: "missing"}
	// ErrExpired says that the slot which was named is past retention. The block will come only if some chain supplies it.
	ErrExpired = &Refusal{Word: "expired"}
	// ErrInvalid is final, and every honest node says it.
	ErrInvalid = &Refusal{Word: "invalid"}
)

// ErrTooManySupplied says that [Client.Supply] has not kept a block. The peers that wanted it get it
// from memory all the same.
var ErrTooManySupplied = &Refusal{Word: "too_many_supplied"}

// Other refusals that a chain may act on. /openapi.json has the rest.
var (
	// ErrOutOfTurn says that the slot is another validator's.
	ErrOutOfTurn = &Refusal{Word: "out_of_turn"}
	// ErrBadCertificate says that a certificate is forged, or has too little stake.
	ErrBadCertificate = &Refusal{Word: "bad_certificate"}
	// ErrWrongTime says that the slot is not near.
	ErrWrongTime = &Refusal{Word: "wrong_time"}
	// ErrAlreadySigned says that this validator has signed other bytes for the slot.
	ErrAlreadySigned = &Refusal{Word: "already_signed"}
	// ErrNotDispersed says that too few validators have the block so far. The node goes on sending.
	ErrNotDispersed = &Refusal{Word: "not_dispersed"}
	// ErrBadRequest says that what was sent is wrong in itself.
	ErrBadRequest = &Refusal{Word: "bad_request"}
	// ErrReadOnly says that the call needs the full token.
	ErrReadOnly = &Refusal{Word: "read_only"}
)
