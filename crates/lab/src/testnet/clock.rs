//! The run's clock, and how machines that share a run agree on it.
//!
//! Each machine first sets the clock from its own time of day and the common start time. From then
//! on the others ask machine 0 what its clock reads, as NTP does, and correct theirs. An answer was
//! true at some instant of its round trip, so half of that trip bounds the error. A question
//! names its run by the start time, since machine 0 may have gone on to another. A machine that gets
//! no answer simply runs on.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use super::board::{Board, monotonic};

/// How long a sleeper trusts the clock not to be started or corrected.
const RECHECK: Duration = Duration::from_millis(250);
/// How fast two machines' clocks are taken to drift apart, at most: 50 ppm each.
const DRIFT: f64 = 1e-4;
const EXCHANGE_EVERY: Duration = Duration::from_millis(500);

/// The plan's time: zero until the run starts, and with any stretch divided out.
#[derive(Clone, Debug)]
pub struct RunClock {
    board: Arc<Board>,
    stretch: f64,
}

impl RunClock {
    /// The clock on this board.
    pub fn new(board: Arc<Board>, stretch: f64) -> Self {
        Self { board, stretch }
    }

    /// The time.
    pub fn now(&self) -> Duration {
        Duration::from_nanos((self.board.clock() as f64 / self.stretch) as u64)
    }

    /// How long a span of the plan's time really takes.
    pub fn real(&self, span: Duration) -> Duration {
        span.mul_f64(self.stretch)
    }

    /// Sleeps until the run has started and this time has come.
    pub async fn until(&self, time: Duration) {
        let target = self.real(time).as_nanos() as i64;
        while let left @ 1.. = target.saturating_sub(self.board.clock()) {
            let left = Duration::from_nanos(left as u64);
            let running = self.board.clock() >= 0;
            let nap = if running { RECHECK.max(left / 2) } else { RECHECK };
            tokio::time::sleep(left.min(nap)).await;
        }
    }
}

/// One machine's side of the exchange, which goes on until this is dropped.
#[derive(Debug)]
pub struct Agreement(Arc<Mutex<Option<Bound>>>);

/// The clock was wrong by no more than `error` at the monotonic time `at`.
#[derive(Clone, Copy, Debug)]
struct Bound {
    error: Duration,
    at: Duration,
}

impl Bound {
    fn now(self) -> Duration {
        self.error + (monotonic() - self.at).mul_f64(DRIFT)
    }
}

impl Agreement {
    /// Follows the clock of `leader`; or, given none, answers those that follow this one.
    pub fn start(
        socket: UdpSocket,
        leader: Option<SocketAddr>,
        start_at: f64,
        board: Arc<Board>,
    ) -> std::io::Result<Self> {
        socket.set_read_timeout(Some(EXCHANGE_EVERY))?;
        let bound = Arc::new(Mutex::new(None));
        let shared = Arc::downgrade(&bound);
        std::thread::Builder::new().name("clock".into()).spawn(move || match leader {
            Some(leader) => follow(&socket, leader, start_at, &board, &shared),
            None => lead(&socket, start_at, &board, &shared),
        })?;
        Ok(Self(bound))
    }

    /// How far this machine's clock may be from machine 0's, if it has had an answer.
    pub fn error(&self) -> Option<Duration> {
        self.0.lock().expect("no holder panics").map(Bound::now)
    }
}

/// The asker's monotonic time, the leader's clock or zeros in its place, and the run's start time.
type Message = [[u8; 8]; 3];

fn lead(socket: &UdpSocket, start_at: f64, board: &Board, bound: &Weak<Mutex<Option<Bound>>>) {
    while let Some(bound) = bound.upgrade() {
        *bound.lock().expect("no holder panics") =
            Some(Bound { error: Duration::ZERO, at: monotonic() });
        let mut message = Message::default();
        if let Ok((24, from)) = socket.recv_from(message.as_flattened_mut())
            && message[2] == start_at.to_le_bytes()
        {
            message[1] = board.clock().to_le_bytes();
            // A lost answer costs nothing: the follower asks again.
            let _ = socket.send_to(message.as_flattened(), from);
        }
    }
}

fn follow(
    socket: &UdpSocket,
    leader: SocketAddr,
    start_at: f64,
    board: &Board,
    bound: &Weak<Mutex<Option<Bound>>>,
) {
    while let Some(bound) = bound.upgrade() {
        if let Some((leader_nanos, better)) = ask(socket, leader, start_at) {
            let mut bound = bound.lock().expect("no holder panics");
            if bound.is_none_or(|bound| better.now() < bound.now()) {
                board.set_clock(better.at, leader_nanos);
                *bound = Some(better);
            }
        }
        std::thread::sleep(EXCHANGE_EVERY);
    }
}

/// The leader's clock, as of the middle of the round trip.
fn ask(socket: &UdpSocket, leader: SocketAddr, start_at: f64) -> Option<(i64, Bound)> {
    let sent = monotonic();
    let question = [(sent.as_nanos() as u64).to_le_bytes(), [0; 8], start_at.to_le_bytes()];
    socket.send_to(question.as_flattened(), leader).ok()?;
    let mut answer = Message::default();
    while answer[0] != question[0] {
        socket.recv(answer.as_flattened_mut()).ok()?;
    }
    let error = (monotonic() - sent) / 2;
    Some((i64::from_le_bytes(answer[1]), Bound { error, at: sent + error }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_a_minute_out_is_brought_within_the_error_that_it_reports() {
        let dir = tempfile::tempdir().unwrap();
        let machine = |name: &str, nanos| {
            let board = Arc::new(Board::create(&dir.path().join(name), 0, 0, 0).unwrap());
            board.set_clock(monotonic(), nanos);
            (board, UdpSocket::bind("127.0.0.1:0").unwrap())
        };
        let ((leader, asked), (follower, asking)) = (machine("a", 0), machine("b", 60_000_000_000));
        let address = asked.local_addr().unwrap();
        let _leading = Agreement::start(asked, None, 1.0, leader.clone()).unwrap();
        let following = Agreement::start(asking, Some(address), 1.0, follower.clone()).unwrap();
        let error = loop {
            match following.error() {
                Some(error) => break error.as_nanos() as i64,
                None => std::thread::sleep(Duration::from_millis(10)),
            }
        };
        let (before, reading, after) = (leader.clock(), follower.clock(), leader.clock());
        assert!((before - error..=after + error).contains(&reading));
    }

    #[test]
    fn a_machine_of_another_run_is_not_told_the_time() {
        let dir = tempfile::tempdir().unwrap();
        let board = Arc::new(Board::create(&dir.path().join("a"), 0, 0, 0).unwrap());
        let [asked, asking] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let address = asked.local_addr().unwrap();
        let _leading = Agreement::start(asked, None, 2.0, board).unwrap();
        assert!(ask(&asking, address, 2.0).is_some());
        asking.set_read_timeout(Some(EXCHANGE_EVERY)).unwrap();
        assert!(ask(&asking, address, 1.0).is_none());
    }
}
