//! The fields of etcd's gRPC API, version 3, that the guard uses. They are declared here so that no build needs `protoc`.

use prost::{Message, Oneof};

/// A request, with the method that takes it.
pub trait Call: Message + Clone + 'static {
    const PATH: &str;
    /// True if the method takes a stream of requests, and answers each.
    const IS_STREAM: bool;
    type Reply: Message + Default + 'static;

    /// The id of the cluster that has given a reply.
    fn cluster_id(reply: &Self::Reply) -> u64;
}

macro_rules! calls {
    ($($request:ty: $path:literal -> $reply:ty, is_stream: $is_stream:literal;)*) => {$(
        impl Call for $request {
            const PATH: &str = concat!("/etcdserverpb.", $path);
            const IS_STREAM: bool = $is_stream;
            type Reply = $reply;

            fn cluster_id(reply: &$reply) -> u64 {
                reply.header.as_ref().map_or(0, |header| header.cluster)
            }
        }
    )*};
}

calls! {
    Txn: "KV/Txn" -> TxnReply, is_stream: false;
    Grant: "Lease/LeaseGrant" -> Lease, is_stream: false;
    KeepAlive: "Lease/LeaseKeepAlive" -> Lease, is_stream: true;
    TimeToLive: "Lease/LeaseTimeToLive" -> TimeLeft, is_stream: false;
    Revoke: "Lease/LeaseRevoke" -> Lease, is_stream: false;
    ListMembers: "Cluster/MemberList" -> Members, is_stream: false;
    Authenticate: "Auth/Authenticate" -> Token, is_stream: false;
}

#[derive(Clone, Message)]
struct Header {
    #[prost(uint64, tag = "1")]
    cluster: u64,
    #[prost(uint64, tag = "2")]
    member: u64,
}

/// Runs `success` if all of `compare` hold, and else `failure`, as one atomic step.
#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Op>,
    #[prost(message, repeated, tag = "3")]
    failure: Vec<Op>,
}

impl Txn {
    /// Makes the `writes` if all the `conditions` hold, and then the `reads` in any case.
    pub fn new(conditions: Vec<Compare>, writes: Vec<Op>, reads: Vec<Op>) -> Self {
        Self { compare: conditions, success: [writes, reads.clone()].concat(), failure: reads }
    }

    pub fn read(reads: Vec<Op>) -> Self {
        Self::new(Vec::new(), Vec::new(), reads)
    }
}

#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = "1")]
    relation: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(string, tag = "3")]
    key: String,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
    #[prost(bytes = "vec", optional, tag = "7")]
    value: Option<Vec<u8>>,
}

impl Compare {
    const EQUAL: i32 = 0;
    const LESS: i32 = 2;
    const OF_MOD_REVISION: i32 = 2;
    const OF_VALUE: i32 = 3;

    /// The key was last written at this revision.
    pub fn written_at(key: String, revision: i64) -> Self {
        let (relation, target) = (Self::EQUAL, Self::OF_MOD_REVISION);
        Self { relation, target, key, mod_revision: Some(revision), value: None }
    }

    pub fn absent(key: String) -> Self {
        Self::written_at(key, 0)
    }

    /// The key exists, and has this value.
    pub fn equal(key: String, value: impl Into<Vec<u8>>) -> Self {
        let (relation, target) = (Self::EQUAL, Self::OF_VALUE);
        Self { relation, target, key, mod_revision: None, value: Some(value.into()) }
    }

    /// The key exists, and its value sorts before this one.
    pub fn less(key: String, value: String) -> Self {
        Self { relation: Self::LESS, ..Self::equal(key, value) }
    }
}

#[derive(Clone, Message)]
pub struct Op {
    #[prost(oneof = "Action", tags = "1, 2, 3")]
    action: Option<Action>,
}

#[derive(Clone, Oneof)]
enum Action {
    #[prost(message, tag = "1")]
    Get(Range),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "3")]
    Delete(Range),
}

/// The keys from `key` up to `end`, or `key` alone if `end` is empty.
#[derive(Clone, Message)]
struct Range {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    end: String,
    #[prost(int64, tag = "3")]
    limit: i64,
    #[prost(bool, tag = "8")]
    keys_only: bool,
}

#[derive(Clone, Message)]
struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
    #[prost(int64, tag = "3")]
    lease: i64,
}

impl Op {
    fn of(action: Action) -> Self {
        Self { action: Some(action) }
    }

    pub fn get(key: String) -> Self {
        Self::of(Action::Get(Range { key, ..Range::default() }))
    }

    /// Reads the first keys from `key` up to `end`, with no values. For any other order, etcd would load the whole range.
    pub fn get_first_keys(key: String, end: String, limit: usize) -> Self {
        Self::of(Action::Get(Range { key, end, limit: limit as i64, keys_only: true }))
    }

    pub fn put(key: String, value: impl Into<Vec<u8>>) -> Self {
        Self::put_leased(key, value, 0)
    }

    pub fn put_leased(key: String, value: impl Into<Vec<u8>>, lease: i64) -> Self {
        Self::of(Action::Put(Put { key, value: value.into(), lease }))
    }

    pub fn delete(key: String, end: String) -> Self {
        Self::of(Action::Delete(Range { key, end, ..Range::default() }))
    }
}

#[derive(Clone, Message)]
pub struct TxnReply {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(message, repeated, tag = "3")]
    replies: Vec<OpReply>,
}

impl TxnReply {
    /// All that the transaction has read.
    pub fn entries(self) -> impl Iterator<Item = Entry> {
        self.replies.into_iter().filter_map(|reply| reply.got).flat_map(|got| got.entries)
    }
}

#[derive(Clone, Message)]
struct OpReply {
    #[prost(message, optional, tag = "1")]
    got: Option<Got>,
}

#[derive(Clone, Message)]
struct Got {
    #[prost(message, repeated, tag = "2")]
    entries: Vec<Entry>,
}

#[derive(Clone, Message)]
pub struct Entry {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
    #[prost(int64, tag = "6")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct Grant {
    #[prost(int64, tag = "1")]
    pub seconds: i64,
}

#[derive(Clone, Message)]
pub struct KeepAlive {
    #[prost(int64, tag = "1")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct Revoke {
    #[prost(int64, tag = "1")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct Lease {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(int64, tag = "2")]
    pub id: i64,
}

#[derive(Clone, Message)]
pub struct TimeToLive {
    #[prost(int64, tag = "1")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct TimeLeft {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(int64, tag = "3")]
    pub seconds: i64,
    /// It is zero for a lease that has run out.
    #[prost(int64, tag = "4")]
    pub granted_seconds: i64,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Authenticate {
    #[prost(string, tag = "1")]
    pub user: String,
    #[prost(string, tag = "2")]
    pub password: String,
}

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Token {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(string, tag = "2")]
    pub token: String,
}

#[derive(Clone, Message)]
pub struct ListMembers {}

#[derive(Clone, Message)]
pub struct Members {
    #[prost(message, optional, tag = "1")]
    header: Option<Header>,
    #[prost(message, repeated, tag = "2")]
    members: Vec<Listed>,
}

#[derive(Clone, Message)]
struct Listed {
    #[prost(uint64, tag = "1")]
    id: u64,
}

impl Members {
    /// True if the member that answers is the only one. etcd's gRPC proxy lists only itself, and has no id.
    pub fn is_alone(&self) -> bool {
        let answering = self.header.as_ref().map(|header| header.member);
        matches!(self.members[..], [Listed { id }] if id != 0 && Some(id) == answering)
    }
}
