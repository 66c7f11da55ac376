//! Range requests for a block (RFC 9110, section 14).
//!
//! One range of bytes is honoured. For several, or for a malformed one, the whole block is sent, as the RFC allows.

use std::ops::Range;

use axum::http::header::{ACCEPT_RANGES, CONTENT_RANGE, ETAG, IF_RANGE, RANGE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use swell_codec::Root;

use super::failure::Failure;

/// As much of `block` as a request with these headers asks for.
pub fn answer(request: &HeaderMap, root: Root, block: Bytes) -> Response {
    let (tag, length) = (format!("\"{root}\""), block.len());
    let is_current = request.get(IF_RANGE).is_none_or(|condition| *condition == tag);
    let range = request.get(RANGE).filter(|_| is_current);
    let headers = [(ACCEPT_RANGES, "bytes".into()), (ETAG, tag)];
    match range.and_then(|range| parse(range.to_str().ok()?, length)) {
        None => (headers, block).into_response(),
        Some(range) if range.is_empty() => {
            let advice = format!("the block has {length} bytes; ask for a range within them");
            let failure = Failure::new(StatusCode::RANGE_NOT_SATISFIABLE, "bad_range", advice);
            ([(CONTENT_RANGE, format!("bytes */{length}"))], failure).into_response()
        }
        Some(range) => {
            let place =
                [(CONTENT_RANGE, format!("bytes {}-{}/{length}", range.start, range.end - 1))];
            (StatusCode::PARTIAL_CONTENT, headers, place, block.slice(range)).into_response()
        }
    }
}

/// The part of `length` bytes that a `Range` header names. It is empty if that is unsatisfiable.
fn parse(header: &str, length: usize) -> Option<Range<usize>> {
    let (_, range) =
        header.split_once('=').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
    let number = |digits: &str| {
        let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
        is_number.then(|| digits.parse().unwrap_or(usize::MAX))
    };
    match range.trim().split_once('-')? {
        ("", count) => Some(length.saturating_sub(number(count)?)..length),
        (first, "") => Some(number(first)?..length),
        (first, last) => {
            let (first, last) = (number(first)?, number(last)?);
            (first <= last).then(|| first..last.saturating_add(1).min(length))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every text of up to six of these parts, for an empty block and a short one.
    #[test]
    fn any_range_is_ignored_unsatisfiable_or_within_the_block() {
        const PARTS: [&str; 7] = ["", "0", "7", "99999999999999999999", "-", ",", " "];
        for number in 0..PARTS.len().pow(6) {
            let part = |at| PARTS[number / PARTS.len().pow(at) % PARTS.len()];
            let header = format!("bytes={}", String::from_iter((0..6).map(part)));
            for length in [0, 8] {
                assert!(parse(&header, length).is_none_or(|range| range.end <= length), "{header}");
            }
        }
    }
}
