package swell

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/url"
	"time"
)

// FeedRequest says which part of the feed of blocks to read. The zero value is all that the node has now.
type FeedRequest struct {
	// FromSlot leaves out the blocks of earlier slots.
	FromSlot uint64
	// After goes on after the item with this cursor. Only this gives each block once.
	After string
	// Follow waits for new blocks, and never ends.
	Follow bool
}

// FeedItem is one item of the feed of blocks.
type FeedItem struct {
	// Type is "start" for the first item, and then "block", "gap" or "outage".
	Type string `json:"type"`
	// Cursor is the place after this item. Store it in one transaction with what is made of the item.
	Cursor string `json:"cursor"`
	// Slot, Proposer and Root are for the types "block" and "gap".
	Slot     uint64 `json:"slot"`
	Proposer string `json:"proposer"`
	Root     Root   `json:"root"`
	// Bytes is the block. If Late is true, it is out of order.
	Bytes []byte `json:"-"`
	Late  bool   `json:"late"`
	// Reason is "missing", "invalid", "expired" or "lost", for the type "gap". A missing block may still come late.
	Reason string `json:"reason"`
	// OldestSlot is for the type "start". The feed says nothing of earlier slots.
	OldestSlot uint64 `json:"oldest_slot"`
	// FirstSlot and LastSlot are for the type "outage". The node cannot say whether those slots had blocks.
	FirstSlot uint64 `json:"first_slot"`
	LastSlot  uint64 `json:"last_slot"`
}

// The ways in which [Client.Blocks] cannot go on from a cursor. Resume by slot.
var (
	// ErrCursorUnknown says that the cursor is another node's, or that the disk was emptied or restored.
	ErrCursorUnknown = &Refusal{Word: "cursor_unknown"}
	// ErrCursorExpired says that blocks after the cursor have been deleted.
	ErrCursorExpired = &Refusal{Word: "cursor_expired"}
)

// Blocks calls take with every block once, in slot order as far as they have come in time, and stops at an error
// of take. It goes on where it was after a broken connection or a restart of the node, until the context ends.
func (c *Client) Blocks(ctx context.Context, request FeedRequest, take func(FeedItem) error) error {
	feed := feedReading{FeedRequest: request, take: take}
	for {
		if isOver, err := feed.connect(ctx, c); isOver {
			return err
		}
		if !pause(ctx) {
			return ctx.Err()
		}
	}
}

type feedReading struct {
	FeedRequest
	take       func(FeedItem) error
	hasStarted bool
}

// connect reads for as long as one connection lasts, and says whether the reading is over.
func (f *feedReading) connect(ctx context.Context, c *Client) (isOver bool, err error) {
	after := ""
	if f.After != "" {
		after = "&after=" + url.QueryEscape(f.After)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	response, _, err := c.open(ctx, get("/v1/blocks?bytes=raw&from_slot=%d&follow=%t%s", f.FromSlot, f.Follow, after))
	if err != nil {
		return true, err
	}
	defer response.Body.Close()
	for body := bufio.NewReader(unfinished{response.Body, time.AfterFunc(grace, cancel), grace}); ; {
		var line struct {
			FeedItem
			BlockBytes uint32 `json:"block_bytes"`
			Error      string `json:"error"`
			Message    string `json:"message"`
		}
		text, err := body.ReadBytes('\n')
		if err != nil {
			return false, nil
		}
		if err := json.Unmarshal(text, &line); err != nil {
			return true, err
		}
		switch line.Type {
		case "end":
			return true, nil
		case "error":
			return line.Error != "stopped", &Refusal{Word: line.Error, Message: line.Message}
		case "block":
			line.Bytes = make([]byte, line.BlockBytes)
			if _, err := io.ReadFull(body, line.Bytes); err != nil {
				return false, nil
			}
		}
		if line.Type != "idle" && (line.Type != "start" || !f.hasStarted) {
			if err := f.take(line.FeedItem); err != nil {
				return true, err
			}
		}
		f.After, f.hasStarted = line.Cursor, true
	}
}
