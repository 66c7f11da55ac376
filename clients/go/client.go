// Package swell is a client of a Swell node's HTTP API. It needs only the standard library.
//
// A call is repeated while the node is busy or cannot be reached, until its context ends. That is
// safe, since the API takes every request twice without harm. The node checks each block against its
// root, and the client believes the node.
package swell

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

// retryPause is the time between two tries of a call.
const retryPause = 100 * time.Millisecond

// passing are the statuses after which a call is repeated. A proxy gives 502 while its node is away.
var passing = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable}

// noWord is the word of a refusal that is not the node's own.
const noWord = "unknown"

// Client speaks to one node. Several goroutines may use it at once.
type Client struct {
	url, token string
	http       http.Client
}

// New gives a client of the API at "127.0.0.1:7400", "https://HOST:PORT" or "unix:PATH".
// Over TLS it trusts the system's authorities.
func New(address, token string) *Client { return NewTLS(address, token, nil) }

// NewTLS is [New] with these settings for TLS.
func NewTLS(address, token string, config *tls.Config) *Client {
	// This transport uses no proxy, which would see the token.
	transport := &http.Transport{MaxIdleConnsPerHost: 16, TLSClientConfig: config, ForceAttemptHTTP2: config == nil}
	path, isUnix := strings.CutPrefix(address, "unix:")
	if isUnix {
		address = "localhost"
	}
	transport.DialContext = func(ctx context.Context, network, host string) (net.Conn, error) {
		if isUnix {
			return dialWatched(ctx, "unix", path)
		}
		return dialWatched(ctx, network, host)
	}
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	return &Client{url: strings.TrimRight(address, "/"), token: token, http: http.Client{Transport: transport}}
}

// Open is [New] with the token from a file. Unless caFile is empty, it trusts only the certificates
// there, in PEM: the node's own, or its authority's.
func Open(address, tokenFile, caFile string) (*Client, error) {
	token, err := os.ReadFile(tokenFile)
	if err != nil {
		return nil, err
	}
	var config *tls.Config
	if caFile != "" {
		if !strings.HasPrefix(address, "https://") {
			return nil, errors.New("a certificate has no effect without TLS; write https://HOST:PORT")
		}
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		config = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s has no certificate in PEM", caFile)
		}
	}
	return NewTLS(address, strings.Trim(string(token), "\ufeff \t\r\n"), config), nil
}

// Close closes the connections that are idle.
func (c *Client) Close() { c.http.CloseIdleConnections() }

type request struct {
	method, path string
	header       http.Header
	body         []byte
}

func get(path string, values ...any) request {
	return request{method: http.MethodGet, path: fmt.Sprintf(path, values...)}
}

func post(body []byte, path string, values ...any) request {
	header := http.Header{"Content-Type": {"application/octet-stream"}}
	return request{http.MethodPost, fmt.Sprintf(path, values...), header, body}
}

// send makes a call whose answer has no body.
func (c *Client) send(ctx context.Context, r request) error {
	_, err := c.call(ctx, r)
	return err
}

// sendJSON posts a value, and expects no body.
func (c *Client) sendJSON(ctx context.Context, path string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return c.send(ctx, request{http.MethodPost, path, http.Header{"Content-Type": {"application/json"}}, body})
}

// ask makes a call whose answer is JSON.
func ask[T any](ctx context.Context, c *Client, r request) (answer T, err error) {
	body, err := c.call(ctx, r)
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer, err
}

// call gives the whole of a successful answer. One that is cut short is asked for again.
func (c *Client) call(ctx context.Context, r request) ([]byte, error) {
	for {
		response, _, err := c.open(ctx, r)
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
func (c *Client) open(ctx context.Context, r request) (*http.Response, int, error) {
	var cause *Refusal
	for tries := 1; ; tries++ {
		request, err := http.NewRequestWithContext(ctx, r.method, c.url+r.path, bytes.NewReader(r.body))
		if err != nil {
			return nil, tries, err
		}
		maps.Copy(request.Header, r.header)
		request.Header.Set("Authorization", "Bearer "+c.token)
		response, err := c.http.Do(request)
		if err == nil {
			status := response.StatusCode
			if status < http.StatusMultipleChoices {
				return response, tries, nil
			}
			refusal := refusalOf(response)
			if refusal.Reason != "" {
				cause = refusal
			} else if cause != nil && errors.Is(refusal, ErrWrongTime) {
				// The slot has passed during the tries, so what held them up has cost the turn.
				refusal.Reason = cause.Reason
				refusal.Message = "the slot has passed while the node refused it: " + cause.Message
			}
			err = refusal
			// A proxy gives 504 while its node is silent. The node's own 504 has a word.
			isSilent := status == http.StatusGatewayTimeout && refusal.Word == noWord
			if !isSilent && !slices.Contains(passing, status) {
				return nil, tries, err
			}
		}
		// Waiting does not mend a wrong certificate, or a wrong port.
		var untrusted *tls.CertificateVerificationError
		if errors.As(err, &untrusted) || errors.Is(err, http.ErrSchemeMismatch) {
			return nil, tries, err
		}
		if !pause(ctx) {
			return nil, tries, errors.Join(ctx.Err(), err)
		}
	}
}

func refusalOf(response *http.Response) *Refusal {
	defer response.Body.Close()
	refusal := &Refusal{Word: noWord, Message: response.Status}
	// An answer that is not the node's JSON keeps the words above.
	_ = json.NewDecoder(io.LimitReader(response.Body, 1<<16)).Decode(refusal)
	return refusal
}
