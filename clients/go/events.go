package swell

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
)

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
	// BlockBytes and Proposer are for the type "announced".
	BlockBytes uint64 `json:"block_bytes"`
	Proposer   string `json:"proposer"`
	// Receipt and the slot that it is signed for are for the type "custody".
	Receipt     *Receipt `json:"receipt"`
	ReceiptSlot uint64   `json:"receipt_slot"`
	// Headers is for the type "equivocation".
	Headers []Header `json:"headers"`
	// ID is for [Client.FollowAfter].
	ID string `json:"-"`
	// JSON is all that the node said.
	JSON json.RawMessage `json:"-"`
}

// lagged is the type of the event that stands for those that were lost.
const lagged = "lagged"

// Follow calls handle for each event, until the context ends or the node refuses. A stream that breaks
// goes on where it was. Wherever events may have been lost, as when the node restarts or handle is slow,
// there is one of the type "lagged". So there is at the start, if the node was not there or was busy.
func (c *Client) Follow(ctx context.Context, handle func(Event)) error {
	return c.FollowAfter(ctx, "", handle)
}

// FollowAfter is [Client.Follow] from after the event with this ID.
func (c *Client) FollowAfter(ctx context.Context, id string, handle func(Event)) error {
	for isFirst := true; ; isFirst = false {
		r := get("/v1/events")
		r.header = http.Header{"Last-Event-Id": {id}}
		response, tries, err := c.open(ctx, r)
		if err != nil {
			return err
		}
		if id == "" {
			id = response.Header.Get("Swell-Event-Id")
			// This comes once the new stream is open, so that the caller can look up all that it has missed.
			if !isFirst || tries > 1 {
				handle(Event{Type: lagged, ID: id})
			}
		}
		id = readEvents(response.Body, id, handle)
		response.Body.Close()
		if !pause(ctx) {
			return ctx.Err()
		}
	}
}

// readEvents handles each whole event, and gives the ID of the last.
func readEvents(stream io.Reader, lastID string, handle func(Event)) string {
	var data []byte
	for lines, id := bufio.NewReader(stream), lastID; ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return lastID
		}
		switch name, value, _ := bytes.Cut(line, []byte(":")); string(name) {
		case "data":
			data = value
		case "id":
			id = string(bytes.TrimSpace(value))
		case "\n":
			if data != nil {
				event := parseEvent(data)
				// A node that cuts off a slow reader counts the unread events as lost, but stays
				// before them. The next stream has them, or begins by saying that they are gone.
				isCutOff := event.Type == lagged && id != "" && id == lastID
				event.ID, lastID, data = id, id, nil
				if !isCutOff {
					handle(event)
				}
			}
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
