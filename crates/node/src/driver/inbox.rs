//! How other threads reach the network thread: a bounded queue of closures, and a way to wake it.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::{mpsc, oneshot};

use super::Driver;

/// Senders wait when so many errands are queued.
pub const CAPACITY: usize = 256;

type Errand = Box<dyn FnOnce(&mut Driver) + Send>;

/// The sending end.
#[derive(Clone)]
pub struct Mailer {
    errands: mpsc::Sender<Errand>,
    bell: Arc<Bell>,
}

/// The network thread's end.
pub struct Inbox {
    errands: mpsc::Receiver<Errand>,
    bell: Arc<Bell>,
}

struct Bell {
    ringer: UnixStream,
    listener: UnixStream,
    rung: AtomicBool,
    stop: AtomicBool,
}

pub fn channel() -> io::Result<(Mailer, Inbox)> {
    let (ringer, listener) = UnixStream::pair()?;
    ringer.set_nonblocking(true)?;
    listener.set_nonblocking(true)?;
    let bell = Arc::new(Bell { ringer, listener, rung: false.into(), stop: false.into() });
    let (sender, receiver) = mpsc::channel(CAPACITY);
    Ok((Mailer { errands: sender, bell: bell.clone() }, Inbox { errands: receiver, bell }))
}

impl Mailer {
    /// Has the network thread run `errand`, which is dropped if the node has stopped.
    pub async fn send(&self, errand: impl FnOnce(&mut Driver) + Send + 'static) {
        if self.errands.send(Box::new(errand)).await.is_ok() {
            self.ring();
        }
    }

    /// Has it answer `question`. There is no answer if the node has stopped.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, mut answer) = oneshot::channel();
        self.send(move |driver| _ = reply.send(question(driver))).await;
        // An errand that is queued just as the queue is dropped stays in it, and is never dropped.
        tokio::select! {
            biased;
            answer = &mut answer => answer.ok(),
            () = self.errands.closed() => answer.try_recv().ok(),
        }
    }

    /// The same as [`send`](Self::send), from a worker's thread.
    pub fn send_blocking(&self, errand: impl FnOnce(&mut Driver) + Send + 'static) {
        if self.errands.blocking_send(Box::new(errand)).is_ok() {
            self.ring();
        }
    }

    pub fn stop(&self) {
        self.bell.stop.store(true, Ordering::SeqCst);
        self.ring();
    }

    fn ring(&self) {
        if !self.bell.rung.swap(true, Ordering::SeqCst) {
            // It fails only if it is full, and then the listener is readable anyway.
            (&self.bell.ringer).write_all(&[0]).ok();
        }
    }
}

impl Inbox {
    /// Readable when the bell has rung.
    pub fn fd(&self) -> BorrowedFd<'_> {
        self.bell.listener.as_fd()
    }

    /// Lets the bell ring again. Errands must be taken after this, not before.
    pub fn silence(&self) {
        (&self.bell.listener).read_exact(&mut [0]).ok();
        self.bell.rung.store(false, Ordering::SeqCst);
    }

    pub fn next(&mut self) -> Option<Errand> {
        self.errands.try_recv().ok()
    }

    pub fn is_stopping(&self) -> bool {
        self.bell.stop.load(Ordering::SeqCst)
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
            while !mailer.errands.is_closed() {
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
}
