package swell

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// AdvanceSlot begins a slot. Slots may be skipped, and going back is ignored.
func (c *Client) AdvanceSlot(ctx context.Context, slot uint64) error {
	return c.send(ctx, post(nil, "/v1/slots/%d", slot))
}

// AdvanceSlotIn is [Client.AdvanceSlot] by a chain whose validator set in that slot begins at firstSlot.
// A node that lacks that set signs nothing, and is not ready, until it is given it.
func (c *Client) AdvanceSlotIn(ctx context.Context, slot, firstSlot uint64) error {
	return c.send(ctx, post(nil, "/v1/slots/%d?epoch=%d", slot, firstSlot))
}

// SetValidators gives the next validator set. The node signs nothing after the last slot of its newest.
func (c *Client) SetValidators(ctx context.Context, set ValidatorSet) error {
	return c.sendJSON(ctx, "/v1/epochs", set)
}

// ValidatorSets gives up to 64 of the node's validator sets, oldest first, from that of this slot on.
func (c *Client) ValidatorSets(ctx context.Context, fromSlot uint64) ([]ValidatorSet, error) {
	return ask[[]ValidatorSet](ctx, c, get("/v1/epochs?from_slot=%d", fromSlot))
}

// CheckValidator gives [ErrBadRequest] for an entry with which a set would be refused.
func (c *Client) CheckValidator(ctx context.Context, entry Validator) error {
	return c.sendJSON(ctx, "/v1/validators/check", entry)
}

// SetProposer names a slot's proposer by its Swell key.
func (c *Client) SetProposer(ctx context.Context, slot uint64, key string) error {
	return c.sendJSON(ctx, fmt.Sprintf("/v1/slots/%d/proposer", slot), map[string]string{"key": key})
}

// SetFollowers says which keys may follow the node, and how many others, until it stops.
func (c *Client) SetFollowers(ctx context.Context, keys []string, others int) error {
	return c.sendJSON(ctx, "/v1/followers", map[string]any{"followers": append([]string{}, keys...), "other_followers": others})
}

// Known says that the chain has these items, and that the other validators probably have.
func (c *Client) Known(ctx context.Context, items [][]byte) error {
	return c.send(ctx, post(join(items), "/v1/known"))
}

// Ahead sends items to every validator now, because this one's block for the slot may have them.
func (c *Client) Ahead(ctx context.Context, slot uint64, items [][]byte) error {
	return c.send(ctx, post(join(items), "/v1/slots/%d/ahead", slot))
}

func join(items [][]byte) (list []byte) {
	for _, item := range items {
		list = append(binary.BigEndian.AppendUint32(list, uint32(len(item))), item...)
	}
	return list
}

// Publish sends a block to every validator, and returns as soon as its root is known.
func (c *Client) Publish(ctx context.Context, slot uint64, block []byte) (Root, error) {
	answer, err := ask[Published](ctx, c, post(block, "/v1/slots/%d/block", slot))
	return answer.Root, err
}

// PublishDispersed publishes a block, and waits until the others can rebuild it without this node.
// After [ErrNotDispersed], call it again with the same bytes to go on waiting.
func (c *Client) PublishDispersed(ctx context.Context, slot uint64, block []byte, wait time.Duration) (Published, error) {
	return ask[Published](ctx, c, post(block, "/v1/slots/%d/block?wait=dispersed&timeout_ms=%d", slot, wait.Milliseconds()))
}

// Supply returns once a block is on the node's disk, and is retained as if it had been published now.
// Call it before a vote, and on the event "wanted".
func (c *Client) Supply(ctx context.Context, block []byte) (Root, error) {
	return c.SupplyIn(ctx, 0, block)
}

// SupplyIn is [Client.Supply] by a chain that has reached this slot. The retention counts from no
// earlier one, even if the chain has yet to tell it to any node.
func (c *Client) SupplyIn(ctx context.Context, slot uint64, block []byte) (Root, error) {
	answer, err := ask[struct{ Root Root }](ctx, c, post(block, "/v1/blocks?slot=%d", slot))
	return answer.Root, err
}

// Get waits for a block of a slot, and has the node fetch it if it is not on its way. The slot
// lets the node tell [ErrExpired] from [ErrMissing].
func (c *Client) Get(ctx context.Context, root Root, slot uint64, wait time.Duration) ([]byte, error) {
	return c.call(ctx, get("/v1/blocks/%s?slot=%d&timeout_ms=%d", root, slot, wait.Milliseconds()))
}

// GetByRoot is [Client.Get] for a block whose slot is not known. It never gives [ErrExpired].
func (c *Client) GetByRoot(ctx context.Context, root Root, wait time.Duration) ([]byte, error) {
	return c.call(ctx, get("/v1/blocks/%s?timeout_ms=%d", root, wait.Milliseconds()))
}

// GetRange gives so many bytes of a block from an offset, or fewer if the block ends before that.
func (c *Client) GetRange(ctx context.Context, root Root, offset, length uint32, wait time.Duration) ([]byte, error) {
	if length == 0 {
		return nil, errors.New("a range has one byte or more")
	}
	r := get("/v1/blocks/%s?timeout_ms=%d", root, wait.Milliseconds())
	r.header = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, uint64(offset)+uint64(length)-1)}}
	return c.call(ctx, r)
}

// Header gives the latest signed header that the node has for this root.
func (c *Client) Header(ctx context.Context, root Root) (Header, error) {
	return ask[Header](ctx, c, get("/v1/blocks/%s/header", root))
}

// HeaderOfSlot gives the signed header of the block with this root in a slot.
func (c *Client) HeaderOfSlot(ctx context.Context, root Root, slot uint64) (Header, error) {
	return ask[Header](ctx, c, get("/v1/blocks/%s/header?slot=%d", root, slot))
}

// SlotBlocks lists a slot's proposers, the blocks that the node has heard of, and the proposers that it has not.
func (c *Client) SlotBlocks(ctx context.Context, slot uint64) (SlotBlocks, error) {
	return ask[SlotBlocks](ctx, c, get("/v1/slots/%d/blocks", slot))
}

// Certificate gathers the certificate of a proposer's block, in the binary form that a chain passes around.
func (c *Client) Certificate(ctx context.Context, root Root, slot uint64, proposer string, threshold Threshold, wait time.Duration) ([]byte, error) {
	const path = "/v1/blocks/%s/certificate?format=binary&slot=%d&proposer=%s&threshold=%s&timeout_ms=%d"
	return c.call(ctx, get(path, root, slot, url.QueryEscape(proposer), threshold, wait.Milliseconds()))
}

// VerifyCertificate checks what [Client.Certificate] has given at any node. A false one gives
// [ErrBadCertificate], or [ErrBadRequest] if it cannot be read.
func (c *Client) VerifyCertificate(ctx context.Context, certificate []byte) (Verified, error) {
	return ask[Verified](ctx, c, post(certificate, "/v1/certificates/verify?format=binary"))
}

// Custody lists the chunks that the node has acknowledged.
func (c *Client) Custody(ctx context.Context, root Root) (Custody, error) {
	return ask[Custody](ctx, c, get("/v1/blocks/%s/custody", root))
}

// Chunk gives one chunk and its proof, from the node's own disk.
func (c *Client) Chunk(ctx context.Context, root Root, index uint32) (Chunk, error) {
	return ask[Chunk](ctx, c, get("/v1/blocks/%s/chunks/%d", root, index))
}

// Evidence gives the proof that a root is invalid, for `swell verify evidence`.
func (c *Client) Evidence(ctx context.Context, root Root, wait time.Duration) ([]byte, error) {
	return c.call(ctx, get("/v1/blocks/%s/evidence?timeout_ms=%d", root, wait.Milliseconds()))
}

// Explain says where a block's time went, for each retained slot that has the root.
func (c *Client) Explain(ctx context.Context, root Root) ([]json.RawMessage, error) {
	return ask[[]json.RawMessage](ctx, c, get("/v1/blocks/%s/explain", root))
}

// ExplainSlot says where the time went, for each block of a slot.
func (c *Client) ExplainSlot(ctx context.Context, slot uint64) ([]json.RawMessage, error) {
	return ask[[]json.RawMessage](ctx, c, get("/v1/slots/%d/explain", slot))
}

// Timings asks the node's linked validators how long the newest block with this root took there, and what bounded it.
func (c *Client) Timings(ctx context.Context, root Root) (json.RawMessage, error) {
	return ask[json.RawMessage](ctx, c, get("/v1/blocks/%s/timings", root))
}

// Status says what the node knows and is doing.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	if status.JSON, err = c.call(ctx, get("/v1/status")); err == nil {
		err = json.Unmarshal(status.JSON, &status)
	}
	return status, err
}

// Promote makes a spare the key's active node. Call it only once the active node has ended for good.
func (c *Client) Promote(ctx context.Context) (SigningStatus, error) {
	return ask[SigningStatus](ctx, c, post(nil, "/v1/promote"))
}

// Drain begins a drain. Poll [Client.DrainStatus] until the disk is safe to wipe.
func (c *Client) Drain(ctx context.Context) (DrainStatus, error) {
	return ask[DrainStatus](ctx, c, post(nil, "/v1/drain"))
}

// DrainStatus says how far a drain has come.
func (c *Client) DrainStatus(ctx context.Context) (DrainStatus, error) {
	return ask[DrainStatus](ctx, c, get("/v1/drain"))
}

// CancelDrain has the node confirm blocks again.
func (c *Client) CancelDrain(ctx context.Context) (DrainStatus, error) {
	return ask[DrainStatus](ctx, c, request{method: http.MethodDelete, path: "/v1/drain"})
}

// WaitAlive returns once the node answers.
func (c *Client) WaitAlive(ctx context.Context) error { return c.send(ctx, get("/healthz")) }

// WaitReady returns once the node is ready.
func (c *Client) WaitReady(ctx context.Context) error { return c.send(ctx, get("/readyz")) }

// Metrics gives the text that Prometheus scrapes.
func (c *Client) Metrics(ctx context.Context) (string, error) {
	text, err := c.call(ctx, get("/metrics"))
	return string(text), err
}
