//! Every way in which a request can fail, as a status, a word and a sentence.

use axum::extract::State;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use swell_guard::GuardRefusal;
use swell_protocol::{AheadError, Hindrance, PublishError, Reason};
use swell_store::{CursorError, GuardError};

use super::model::Problem;
use crate::driver::Driver;
use crate::error::Error;
use crate::handle::Node;
use crate::items::BadItems;

pub struct Failure(StatusCode, Problem);

impl Failure {
    pub fn new(status: StatusCode, error: &str, message: impl ToString) -> Self {
        Self(status, Problem { error: error.into(), reason: None, message: message.to_string() })
    }

    /// A 503 that names its cause.
    pub fn unavailable(error: &str, reason: Reason) -> Self {
        let Self(status, problem) = Self::new(StatusCode::SERVICE_UNAVAILABLE, error, reason);
        Self(status, Problem { reason: Some(reason.word().into()), ..problem })
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub fn problem(self) -> Problem {
        self.1
    }

    pub fn busy() -> Self {
        Error::Busy.into()
    }

    /// It is not 410, because that is for ever, and a chain may yet supply the block.
    pub fn expired() -> Self {
        let advice =
            "the block is past retention; get it from a chain's store, or have one supply it";
        Self::new(StatusCode::NOT_FOUND, "expired", advice)
    }

    pub fn missing(message: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, "missing", message)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let advice = match self.0 {
            StatusCode::UNAUTHORIZED => Some([(header::WWW_AUTHENTICATE, "Bearer")]),
            // One second is the shortest wait that the header can ask for.
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                Some([(header::RETRY_AFTER, "1")])
            }
            _ => None,
        };
        let lacks_reason = self.1.error == "catching_up" && self.1.reason.is_none();
        (self.0, advice, lacks_reason.then_some(Extension(LacksReason)), Json(self.1))
            .into_response()
    }
}

/// Marks a `catching_up` whose error does not say what the node waits for.
#[derive(Clone, Copy)]
struct LacksReason;

/// Gives such an answer the reason for which the node is not ready.
pub async fn add_reason(State(node): State<Node>, mut response: Response) -> Response {
    if response.extensions().get::<LacksReason>().is_some() {
        let reason = node.ask(Driver::readiness).await.ok().and_then(Result::err);
        let reason = reason.unwrap_or(Reason::Signing(Hindrance::Asking));
        response.headers_mut().remove(header::CONTENT_LENGTH);
        *response.body_mut() =
            Failure::unavailable("catching_up", reason).into_response().into_body();
    }
    response
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        use PublishError::{AlreadySigned, CatchingUp, OutOfTurn, Standby, TooLarge, WrongTime};
        let (status, word) = match &error {
            Error::Refused(OutOfTurn(_)) => (StatusCode::FORBIDDEN, "out_of_turn"),
            Error::Refused(WrongTime { .. }) => (StatusCode::CONFLICT, "wrong_time"),
            Error::Refused(TooLarge { .. }) | Error::OverLimit { .. } => {
                (StatusCode::PAYLOAD_TOO_LARGE, "too_large")
            }
            Error::Refused(PublishError::Hindered(hindrance)) => {
                let word = match hindrance {
                    Hindrance::Standby | Hindrance::AwaitsPromotion | Hindrance::LeaseElsewhere => {
                        "standby"
                    }
                    Hindrance::GuardUnreachable => "guard_unavailable",
                    _ => "catching_up",
                };
                return Self::unavailable(word, Reason::Signing(*hindrance));
            }
            Error::SharedGuard(GuardRefusal::Fault(_)) => {
                let reason = Reason::Signing(Hindrance::GuardUnreachable);
                let Self(status, problem) = Self::unavailable("guard_unavailable", reason);
                return Self(status, Problem { message: error.to_string(), ..problem });
            }
            Error::NotPromoted | Error::FollowerNotPromoted => {
                (StatusCode::CONFLICT, "not_promoted")
            }
            Error::Refused(CatchingUp) => (StatusCode::SERVICE_UNAVAILABLE, "catching_up"),
            Error::NotAhead(AheadError::LacksSet(_)) => {
                return Self::unavailable("catching_up", Reason::LacksSet);
            }
            Error::CatchingUp(reason) => return Self::unavailable("catching_up", *reason),
            Error::NotAhead(AheadError::OutOfTurn(_)) => (StatusCode::FORBIDDEN, "out_of_turn"),
            Error::NotAhead(AheadError::WrongTime { .. }) => (StatusCode::CONFLICT, "wrong_time"),
            Error::NotAhead(AheadError::SeveralProposers(_)) => {
                (StatusCode::CONFLICT, "several_proposers")
            }
            Error::NotAhead(AheadError::TooMuch { .. }) => {
                (StatusCode::PAYLOAD_TOO_LARGE, "too_much_ahead")
            }
            Error::BadItems(BadItems::TooLarge { .. }) => {
                (StatusCode::PAYLOAD_TOO_LARGE, "too_large")
            }
            Error::BadItems(BadItems::CutShort(_)) => return Self::bad_request(error),
            Error::Refused(PublishError::LeftOpen(_)) => (StatusCode::REQUEST_TIMEOUT, "timeout"),
            Error::Refused(AlreadySigned(..) | PublishError::Streamed(_))
            | Error::NotAhead(AheadError::Published(_))
            | Error::SharedGuard(_)
            | Error::Guard(
                GuardError::AlreadySigned(..)
                | GuardError::MayHaveSigned(_)
                | GuardError::SignedElsewhere(..),
            ) => (StatusCode::CONFLICT, "already_signed"),
            Error::Guard(_) | Error::EpochNotKept(_) | Error::NotSaved(_) => {
                (StatusCode::INSUFFICIENT_STORAGE, "disk_failed")
            }
            Error::NotProposer(_) => (StatusCode::CONFLICT, "wrong_proposer"),
            Error::TooManySupplied => (StatusCode::CONFLICT, "too_many_supplied"),
            Error::Refused(Standby) => (StatusCode::SERVICE_UNAVAILABLE, "standby"),
            Error::LeftSet => (StatusCode::SERVICE_UNAVAILABLE, "left_set"),
            Error::Draining | Error::Refused(PublishError::Draining) => {
                (StatusCode::CONFLICT, "draining")
            }
            Error::ArchiveNotDrained => (StatusCode::CONFLICT, "archive"),
            Error::NotDrained(_) => (StatusCode::GATEWAY_TIMEOUT, "not_drained"),
            Error::NotDispersed => (StatusCode::GATEWAY_TIMEOUT, "not_dispersed"),
            Error::CannotDisperse { .. } => (StatusCode::CONFLICT, "cannot_disperse"),
            Error::NoHeader => (StatusCode::NOT_FOUND, "missing"),
            Error::NotCertified => (StatusCode::GATEWAY_TIMEOUT, "not_dispersed"),
            Error::Uncertifiable => (StatusCode::CONFLICT, "cannot_disperse"),
            Error::NoValidatorSet(_) => (StatusCode::CONFLICT, "no_validator_set"),
            Error::BadCertificate(_) => (StatusCode::UNPROCESSABLE_ENTITY, "bad_certificate"),
            Error::ReadFailed(_) => (StatusCode::SERVICE_UNAVAILABLE, "read_failed"),
            Error::SlotsFollowClock => (StatusCode::CONFLICT, "slots_follow_clock"),
            Error::EpochOrder(_) => (StatusCode::CONFLICT, "epoch_order"),
            Error::TooManyEpochs | Error::TooManyKeys => (StatusCode::CONFLICT, "too_many_epochs"),
            Error::BadEpoch(_) | Error::BadFollowing(_) | Error::SlotTooLarge => {
                return Self::bad_request(error);
            }
            Error::Refused(PublishError::Backlogged { .. }) => {
                (StatusCode::TOO_MANY_REQUESTS, "backlogged")
            }
            Error::Cursor(CursorError::Unknown) => (StatusCode::CONFLICT, "cursor_unknown"),
            Error::Cursor(CursorError::Expired { .. }) => (StatusCode::GONE, "cursor_expired"),
            Error::Busy => (StatusCode::TOO_MANY_REQUESTS, "busy"),
            Error::Unresponsive => (StatusCode::SERVICE_UNAVAILABLE, "unresponsive"),
            Error::DiskStalled => return Self::unavailable("unreadable", Reason::DiskSlow),
            Error::Unreadable | Error::FeedUnavailable(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "unreadable")
            }
            Error::Stopped => (StatusCode::SERVICE_UNAVAILABLE, "stopped"),
        };
        Self::new(status, word, error)
    }
}

macro_rules! bad_requests {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for Failure {
            fn from(rejection: $rejection) -> Self {
                Self::bad_request(rejection.body_text())
            }
        }
    )*};
}
bad_requests!(JsonRejection, PathRejection, QueryRejection);
