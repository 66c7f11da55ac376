package swell

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// StreamEnd says how a stream has ended. Unless its verdict is "available", undo whatever was made of its slices.
type StreamEnd struct {
	// Verdict is "available", "invalid", "abandoned", "missing", "expired" or "timeout".
	Verdict    string `json:"verdict"`
	Root       Root   `json:"root"`
	BlockBytes uint64 `json:"block_bytes"`
	// Reason says how the node knows that the stream is abandoned.
	Reason string `json:"reason"`
}

// Stream publishes the block that it reads, and sends each part on as it comes. With a wait above zero it
// returns once the block is dispersed. This call is never repeated: after an error, the slot may have no block.
func (c *Client) Stream(ctx context.Context, slot uint64, block io.Reader, wait time.Duration) (answer Published, err error) {
	address := fmt.Sprintf("%s/v1/slots/%d/stream", c.url, slot)
	if wait > 0 {
		address += fmt.Sprintf("?wait=dispersed&timeout_ms=%d", wait.Milliseconds())
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, block)
	if err != nil {
		return answer, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return answer, err
	}
	if response.StatusCode != http.StatusOK {
		return answer, refusalOf(response)
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer, err
}

// ReadStream calls take with each slice of a slot's block as it arrives, in order, and gives the stream's end.
// The proposer may be empty if the slot has only one. It waits up to timeout for each slice, and stops at an error of take.
func (c *Client) ReadStream(ctx context.Context, slot uint64, proposer string, timeout time.Duration, take func([]byte) error) (end StreamEnd, err error) {
	query := url.Values{"timeout_ms": {fmt.Sprint(timeout.Milliseconds())}}
	if proposer != "" {
		query.Set("proposer", proposer)
	}
	response, _, err := c.open(ctx, get("/v1/slots/%d/stream?%s", slot, query.Encode()))
	if err != nil {
		return end, err
	}
	defer response.Body.Close()
	for {
		var length uint32
		if err := binary.Read(response.Body, binary.BigEndian, &length); err != nil {
			return end, err
		}
		if length == 0 {
			err := json.NewDecoder(response.Body).Decode(&end)
			return end, err
		}
		slice := make([]byte, length)
		if _, err := io.ReadFull(response.Body, slice); err != nil {
			return end, err
		}
		if err := take(slice); err != nil {
			return end, err
		}
	}
}
