//! How other threads reach the network thread: a queue of closures, and a way to wake it.
//!
//! Nobody waits for a place, since one that is kept for a caller who is not being polled is kept from
//! all others. The queue is bounded by those who fill it. A worker has an errand for each job that it
//! was given, and a caller has one, which it takes back from a long queue if it gives up.

use std::collections::BTreeMap;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::oneshot;

use super::Driver;

/// The network thread runs so many errands in a turn. No more than this are left by callers who have gone.
pub const CAPACITY: usize = 256;

type Errand = Box<dyn FnOnce(&mut Driver) + Send>;

/// The sending end.
#[derive(Clone)]
pub struct Mailer(Arc<Shared>);

/// The network thread's end. Errands are dropped with it, and so are all later ones.
pub struct Inbox(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    ringer: PipeWriter,
    listener: PipeReader,
    rung: AtomicBool,
    stop: AtomicBool,
}

#[derive(Default)]
struct Queue {
    /// By their numbers, which give the order of their coming.
    errands: BTreeMap<u64, Errand>,
    last_number: u64,
    is_closed: bool,
    /// True while the network thread sleeps for no longer than a tick.
    is_ticking: bool,
}

/// How soon an errand must run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    AtOnce,
    /// No block waits for it, so it is not worth a wake-up while traffic flows.
    WithinTick,
}

impl Shared {
    /// An errand must not be dropped under this lock, since it may own a handle.
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A caller's claim on its errand.
struct Ticket<'a>(&'a Shared, u64);

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queue = self.0.queue();
        let errand = (queue.errands.len() > CAPACITY).then(|| queue.errands.remove(&self.1));
        drop((queue, errand));
    }
}

pub fn channel() -> io::Result<(Mailer, Inbox)> {
    let (listener, ringer) = io::pipe()?;
    rustix::io::ioctl_fionbio(&ringer, true)?;
    rustix::io::ioctl_fionbio(&listener, true)?;
    let (queue, rung, stop) = Default::default();
    let shared = Arc::new(Shared { queue, ringer, listener, rung, stop });
    Ok((Mailer(shared.clone()), Inbox(shared)))
}

impl Mailer {
    /// Has the network thread answer `question`. There is no answer if the node has stopped.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        let errand = Box::new(move |driver: &mut Driver| _ = reply.send(question(driver)));
        let number = self.push(Haste::AtOnce, errand)?;
        let _ticket = Ticket(&self.0, number);
        answer.await.ok()
    }

    /// Has it run a worker's `errand`, which is dropped if the node has stopped.
    pub fn send_blocking(&self, errand: impl FnOnce(&mut Driver) + Send + 'static) {
        self.send_with(Haste::AtOnce, errand);
    }

    /// Like [`send_blocking`](Self::send_blocking), for an errand that may have less haste.
    pub fn send_with(&self, haste: Haste, errand: impl FnOnce(&mut Driver) + Send + 'static) {
        self.push(haste, Box::new(errand));
    }

    fn push(&self, haste: Haste, errand: Errand) -> Option<u64> {
        let mut queue = self.0.queue();
        if queue.is_closed {
            return None;
        }
        queue.last_number += 1;
        let number = queue.last_number;
        queue.errands.insert(number, errand);
        let can_wait = haste == Haste::WithinTick && queue.is_ticking;
        drop(queue);
        if !can_wait {
            self.ring();
        }
        Some(number)
    }

    pub fn stop(&self) {
        self.0.stop.store(true, Ordering::SeqCst);
        self.ring();
    }

    pub fn is_stopping(&self) -> bool {
        self.0.stop.load(Ordering::SeqCst)
    }

    fn ring(&self) {
        if !self.0.rung.swap(true, Ordering::SeqCst) {
            // It fails only if it is full, and then the listener is readable anyway.
            (&self.0.ringer).write_all(&[0]).ok();
        }
    }
}

impl Inbox {
    /// Readable when the bell has rung.
    pub fn fd(&self) -> BorrowedFd<'_> {
        self.0.listener.as_fd()
    }

    /// The network thread is about to sleep, for only a tick if it `is_ticking`. Says whether it may: an errand that
    /// has not rung the bell must not wait through a longer sleep.
    pub fn may_sleep(&self, is_ticking: bool) -> bool {
        let mut queue = self.0.queue();
        let was_ticking = std::mem::replace(&mut queue.is_ticking, is_ticking);
        is_ticking || !was_ticking || queue.errands.is_empty()
    }

    /// Lets the bell ring again. Errands must be taken after this, not before.
    pub fn silence(&self) {
        (&self.0.listener).read_exact(&mut [0]).ok();
        self.0.rung.store(false, Ordering::SeqCst);
    }

    pub fn next(&mut self) -> Option<Errand> {
        Some(self.0.queue().errands.pop_first()?.1)
    }

    pub fn is_stopping(&self) -> bool {
        self.0.stop.load(Ordering::SeqCst)
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.0.stop.store(true, Ordering::SeqCst);
        let closed = Queue { is_closed: true, ..Queue::default() };
        let left = std::mem::replace(&mut *self.0.queue(), closed);
        drop(left);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn no_question_that_is_put_as_the_node_stops_waits_for_ever() {
        let context = &mut Context::from_waker(Waker::noop());
        let began_at = std::time::Instant::now();
        while began_at.elapsed().as_secs() < 1 {
            let (mailer, mut inbox) = channel().unwrap();
            let network = std::thread::spawn(move || {
                // It stops while the queue is short, and questions are still being put.
                for _ in 0..CAPACITY + 50 {
                    while inbox.next().is_none() {
                        std::thread::yield_now();
                    }
                }
            });
            let mut waiting = VecDeque::new();
            while !mailer.0.queue().is_closed {
                let mut question = Box::pin(mailer.ask(|_| ()));
                let is_pending = question.as_mut().poll(context).is_pending();
                waiting.extend(is_pending.then_some(question));
                if waiting.len() > 8 {
                    waiting.pop_front();
                    std::thread::yield_now();
                }
            }
            network.join().unwrap();
            assert!(waiting.iter_mut().all(|it| it.as_mut().poll(context).is_ready()));
        }
    }

    #[test]
    fn an_errand_with_no_haste_waits_for_a_tick_and_for_no_longer_sleep() {
        let (mailer, mut inbox) = channel().unwrap();
        let has_rung = || mailer.0.rung.load(Ordering::SeqCst);
        assert!(inbox.may_sleep(true));
        mailer.send_with(Haste::WithinTick, |_| ());
        assert!(!has_rung() && !inbox.may_sleep(false));
        assert!(inbox.next().is_some() && inbox.may_sleep(false));
        mailer.send_with(Haste::WithinTick, |_| ());
        assert!(has_rung());
    }

    #[test]
    fn callers_that_give_up_leave_a_bounded_queue() {
        let (mailer, mut inbox) = channel().unwrap();
        for _ in 0..10 * CAPACITY {
            let question = std::pin::pin!(mailer.ask(|_| ()));
            assert!(question.poll(&mut Context::from_waker(Waker::noop())).is_pending());
        }
        assert_eq!(std::iter::from_fn(|| inbox.next()).count(), CAPACITY);
    }
}
