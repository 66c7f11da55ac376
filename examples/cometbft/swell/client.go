// Package swell is a client of a Swell node's HTTP API. It needs only the standard library.
//
// A call is repeated while the node is busy or cannot be reached, until its context ends. That is
// safe, since the API takes every request twice without harm.
package swell

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"
)

// retryPause is the time between two tries of a call.
const retryPause = 100 * time.Millisecond

// passing are the statuses after which a call is repeated.
var passing = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusServiceUnavailable}

// Root names a block's bytes.
type Root [32]byte

func (r Root) String() string { return hex.EncodeToString(r[:]) }

// UnmarshalText reads a root in hex.
func (r *Root) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(r)) {
		return errors.New("a root has 64 hexadecimal digits")
	}
	_, err := hex.Decode(r[:], text)
	return err
}

// Refusal is a node's answer that is not a success. Compare it with [errors.Is].
type Refusal struct {
	Word    string `json:"error"`
	Message string `json:"message"`
}

func (r *Refusal) Error() string { return r.Word + ": " + r.Message }

// Is says whether the target is a refusal with the same word.
func (r *Refusal) Is(target error) bool {
	other, ok := target.(*Refusal)
	return ok && other.Word == r.Word
}

// The ways in which [Client.Get] gives no block.
var (
	// ErrMissing is not final: the block may still come.
	ErrMissing = &Refusal{Word: "missing"}
	// ErrExpired is the same, for a block that will come only if some chain supplies it.
	ErrExpired = &Refusal{Word: "expired"}
	// ErrInvalid is final, and every honest node says it.
	ErrInvalid = &Refusal{Word: "invalid"}
)

// ErrTooManySupplied says that [Client.Supply] has not kept a block. The peers that wanted it get it
// from memory all the same.
var ErrTooManySupplied = &Refusal{Word: "too_many_supplied"}

// Event is something that happened at the node. /openapi.json lists the types.
type Event struct {
	Type string `json:"type"`
	Slot uint64 `json:"slot"`
	Root Root   `json:"root"`
	// HasSlot is false where the node gave none, as for custody of a block without its proposer's header.
	HasSlot bool `json:"-"`
	// Valid is for the type "verdict". If it is false, the block is inconsistently encoded.
	Valid bool `json:"valid"`
	// Missed is for the type "lagged": how many events were lost, or zero if that is not known.
	Missed uint64 `json:"missed"`
	// JSON is all that the node said.
	JSON json.RawMessage `json:"-"`
}

// lagged is the type of the event that stands for those that were lost.
const lagged = "lagged"

// Client speaks to one node. Several goroutines may use it at once.
type Client struct {
	url, token string
	http       http.Client
}

// New gives a client of the API at an address such as "127.0.0.1:7400".
func New(address, token string) *Client {
	// This transport uses no proxy, which would see the token.
	transport := &http.Transport{MaxIdleConnsPerHost: 16}
	return &Client{url: "http://" + address, token: token, http: http.Client{Transport: transport}}
}

// AdvanceSlot begins a slot. Slots may be skipped, and going back is ignored.
func (c *Client) AdvanceSlot(ctx context.Context, slot uint64) error {
	_, err := c.call(ctx, http.MethodPost, fmt.Sprintf("/v1/slots/%d", slot), "", nil)
	return err
}

// Validator is one entry of a [ValidatorSet]. Its key is in hex.
type Validator struct {
	Key     string `json:"key"`
	Address string `json:"address,omitempty"`
	Stake   uint64 `json:"stake"`
}

// ValidatorSet says who validates from FirstSlot to LastSlot. Its seed has 32 bytes, in hex.
type ValidatorSet struct {
	FirstSlot     uint64      `json:"first_slot"`
	LastSlot      uint64      `json:"last_slot"`
	Seed          string      `json:"seed"`
	ToldProposers bool        `json:"told_proposers"`
	Validators    []Validator `json:"validators"`
}

// SetValidators gives the next validator set. The node signs nothing after the last slot of its newest.
func (c *Client) SetValidators(ctx context.Context, set ValidatorSet) error {
	body, err := json.Marshal(set)
	if err == nil {
		_, err = c.call(ctx, http.MethodPost, "/v1/epochs", "application/json", body)
	}
	return err
}

// SetProposer names a slot's proposer by its Swell key, in hex.
func (c *Client) SetProposer(ctx context.Context, slot uint64, key string) error {
	path, body := fmt.Sprintf("/v1/slots/%d/proposer", slot), fmt.Appendf(nil, `{"key":%q}`, key)
	_, err := c.call(ctx, http.MethodPost, path, "application/json", body)
	return err
}

// Publish sends a block to every validator, and returns as soon as its root is known.
func (c *Client) Publish(ctx context.Context, slot uint64, block []byte) (Root, error) {
	return c.upload(ctx, fmt.Sprintf("/v1/slots/%d/block", slot), block)
}

// Supply returns once a block is on the node's disk, and is retained as if it had been published now.
// Call it before a vote, and on the event "wanted".
func (c *Client) Supply(ctx context.Context, block []byte) (Root, error) {
	return c.upload(ctx, "/v1/blocks", block)
}

// Get waits for a block of a slot, and has the node fetch it if it is not on its way.
func (c *Client) Get(ctx context.Context, root Root, slot uint64, wait time.Duration) ([]byte, error) {
	path := fmt.Sprintf("/v1/blocks/%s?slot=%d&timeout_ms=%d", root, slot, wait.Milliseconds())
	return c.call(ctx, http.MethodGet, path, "", nil)
}

// Follow calls handle for each event, until the context ends or the node refuses. Wherever events may
// have been lost, as when the node restarts or handle is slow, there is one of the type "lagged".
// So there is at the start, if the node was not there or was busy.
func (c *Client) Follow(ctx context.Context, handle func(Event)) error {
	for isFirst := true; ; isFirst = false {
		response, tries, err := c.open(ctx, http.MethodGet, "/v1/events", "", nil)
		if err != nil {
			return err
		}
		// This comes once the new stream is open, so that the caller can look up all that it has missed.
		if !isFirst || tries > 1 {
			handle(Event{Type: lagged})
		}
		readEvents(response.Body, handle)
		response.Body.Close()
	}
}

func readEvents(stream io.Reader, handle func(Event)) {
	for lines := bufio.NewReader(stream); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		if data, ok := bytes.CutPrefix(line, []byte("data:")); ok {
			handle(parseEvent(data))
		}
	}
}

func parseEvent(data []byte) Event {
	var said struct {
		Event
		Slot *uint64 `json:"slot"`
	}
	if json.Unmarshal(data, &said) != nil {
		return Event{Type: lagged, Missed: 1}
	}
	event := said.Event
	event.JSON = bytes.TrimSpace(data)
	if said.Slot != nil {
		event.Slot, event.HasSlot = *said.Slot, true
	}
	return event
}

func (c *Client) upload(ctx context.Context, path string, block []byte) (Root, error) {
	var answer struct{ Root Root }
	body, err := c.call(ctx, http.MethodPost, path, "application/octet-stream", block)
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer.Root, err
}

// call gives the whole of a successful answer. One that is cut short is asked for again.
func (c *Client) call(ctx context.Context, method, path, kind string, body []byte) ([]byte, error) {
	for {
		response, _, err := c.open(ctx, method, path, kind, body)
		if err != nil {
			return nil, err
		}
		answer := bytes.NewBuffer(make([]byte, 0, max(response.ContentLength, 0)+bytes.MinRead))
		_, err = answer.ReadFrom(response.Body)
		response.Body.Close()
		if err == nil {
			return answer.Bytes(), nil
		}
		if !pause(ctx) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

// pause waits between two tries, and says whether the context allows another.
func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(retryPause):
		return true
	}
}

// open gives a successful response, whose body is yet to be read, and how many tries that took.
func (c *Client) open(ctx context.Context, method, path, kind string, body []byte) (*http.Response, int, error) {
	for tries := 1; ; tries++ {
		request, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
		if err != nil {
			return nil, tries, err
		}
		request.Header.Set("Authorization", "Bearer "+c.token)
		if kind != "" {
			request.Header.Set("Content-Type", kind)
		}
		response, err := c.http.Do(request)
		if err == nil {
			status := response.StatusCode
			if status < http.StatusMultipleChoices {
				return response, tries, nil
			}
			err = refusalOf(response)
			if !slices.Contains(passing, status) {
				return nil, tries, err
			}
		}
		if !pause(ctx) {
			return nil, tries, errors.Join(ctx.Err(), err)
		}
	}
}

func refusalOf(response *http.Response) *Refusal {
	defer response.Body.Close()
	refusal := &Refusal{Word: "unknown", Message: response.Status}
	// An answer that is not the node's JSON keeps the words above.
	_ = json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(refusal)
	return refusal
}
