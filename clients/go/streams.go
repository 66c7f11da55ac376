package swell

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// grace is how long a node may be silent beyond the wait that it was asked for.
const grace = 30 * time.Second

// lastRead is how long a stream that has failed waits for a Read of its source. One that does not block ends
// within that, even on a busy machine.
const lastRead = 250 * time.Millisecond

var errSilent = errors.New("the node has stopped answering")

// StreamEnd says how a stream has ended. Unless its verdict is "available", undo whatever was made of its slices.
type StreamEnd struct {
	// Verdict is "available", "invalid", "abandoned", "missing", "expired" or "timeout".
	Verdict    string `json:"verdict"`
	Root       Root   `json:"root"`
	BlockBytes uint64 `json:"block_bytes"`
	// Reason is "withdrawn" or "contradicted" if the stream is abandoned. After a timeout, it may say why the node has not caught up.
	Reason string `json:"reason"`
}

// Stream publishes the block that it reads, and sends each part on as it comes. With a wait above zero it
// returns once the block is dispersed. This call is never repeated: after an error, the slot may have no block.
// It reads nothing before it has reached the node, and closes a block that is an [io.Closer]. After an error it begins
// no further Read. Only one that has blocked for a quarter of a second, and the Close, may still be under way.
func (c *Client) Stream(ctx context.Context, slot uint64, block io.Reader, wait time.Duration) (answer Published, err error) {
	address := fmt.Sprintf("%s/v1/slots/%d/stream", c.url, slot)
	if wait > 0 {
		address += fmt.Sprintf("?wait=dispersed&timeout_ms=%d", wait.Milliseconds())
	}
	// net/http waits for a Read of the body, whatever else happens. A pipe's Read can be ended.
	body, feed := io.Pipe()
	if closer, ok := block.(io.Closer); ok {
		defer func() {
			if err == nil {
				closer.Close()
			} else {
				go closer.Close() // It may wait for a Read, as a request's body does.
			}
		}()
	}
	if block == nil {
		block = http.NoBody
	}
	var length int64
	switch block.(type) {
	case *bytes.Reader, *bytes.Buffer, *strings.Reader:
		length = int64(block.(interface{ Len() int }).Len())
	}
	var once sync.Once
	source := &gatedReader{reader: block}
	copied := make(chan struct{})
	caller := ctx
	start := func() {
		once.Do(func() {
			go func() {
				defer close(copied)
				_, err := io.Copy(feed, source)
				// The end of a source that was cancelled would have the node sign half a block.
				feed.CloseWithError(cmp.Or(err, caller.Err()))
			}()
		})
	}
	defer func() {
		source.shut.Store(true)
		body.Close()
		once.Do(func() { close(copied) })
		var limit <-chan time.Time // A block that is known to be in memory never makes a Read wait.
		if length == 0 {
			limit = time.After(lastRead)
		}
		select {
		case <-copied:
		case <-limit:
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx = watch(ctx, func(cause error) { feed.CloseWithError(cause) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, lazyPipe{body, start})
	if err != nil {
		return answer, err
	}
	// With a length, the node refuses a block that is too large before it uses up the slot.
	request.ContentLength = length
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

// gatedReader begins no Read once it is shut, since the caller may then reuse its source. It also hides a WriteTo,
// which would move the source's offset after a write has failed.
type gatedReader struct {
	reader io.Reader
	shut   atomic.Bool
}

func (g *gatedReader) Read(buffer []byte) (int, error) {
	if g.shut.Load() {
		return 0, io.ErrClosedPipe
	}
	return g.reader.Read(buffer)
}

// lazyPipe starts its writer at the first Read.
type lazyPipe struct {
	*io.PipeReader
	start func()
}

func (p lazyPipe) Read(buffer []byte) (int, error) {
	p.start()
	return p.PipeReader.Read(buffer)
}

// unfinished reads an answer that has more to come. Its watchdog runs only during a Read.
type unfinished struct {
	body     io.Reader
	watchdog *time.Timer
	limit    time.Duration
}

func (u unfinished) Read(buffer []byte) (int, error) {
	u.watchdog.Reset(u.limit)
	defer u.watchdog.Stop()
	count, err := u.body.Read(buffer)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// ReadStream calls take with each slice of a slot's block as it arrives, in order, and gives the stream's end.
// The proposer may be empty if the slot has only one. It waits up to timeout for each slice, and stops at an error of take.
func (c *Client) ReadStream(ctx context.Context, slot uint64, proposer string, timeout time.Duration, take func([]byte) error) (end StreamEnd, err error) {
	query := url.Values{"timeout_ms": {fmt.Sprint(timeout.Milliseconds())}}
	if proposer != "" {
		query.Set("proposer", proposer)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	response, _, err := c.open(ctx, get("/v1/slots/%d/stream?%s", slot, query.Encode()))
	if err != nil {
		return end, err
	}
	defer response.Body.Close()
	// The sum overflows for the longest timeouts.
	limit := max(timeout, timeout+grace)
	body := unfinished{response.Body, time.AfterFunc(limit, func() { cancel(errSilent) }), limit}
	for {
		var length uint32
		if err := binary.Read(body, binary.BigEndian, &length); err != nil {
			return end, err
		}
		if length == 0 {
			err := json.NewDecoder(body).Decode(&end)
			return end, err
		}
		slice := make([]byte, length)
		if _, err := io.ReadFull(body, slice); err != nil {
			return end, err
		}
		if err := take(slice); err != nil {
			return end, err
		}
	}
}
