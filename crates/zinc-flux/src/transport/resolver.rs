//! Resolves a peer's host name without blocking.
//!
//! Invariant: successive failures try every address in turn, whatever the order of the answers. While
//! lookups are slow or fail, the addresses of the latest answer stay in use.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::Duration;

/// How long a connection attempt waits for a lookup if it has an earlier answer.
const LOOKUP_WAIT_DURATION: Duration = Duration::from_millis(50);

type Answer = io::Result<Vec<SocketAddr>>;

#[derive(Default)]
pub(super) struct Resolver {
    /// The `host:port` that the other fields belong to.
    name: String,
    /// The next one to try is first.
    addresses: VecDeque<SocketAddr>,
    /// The running lookup, with its start time.
    lookup: Option<(Receiver<Answer>, Duration)>,
}

impl Resolver {
    /// Returns the socket address to try for `name`, or `None` while the attempt waits for a lookup.
    pub fn poll_address(&mut self, now: Duration, name: &str) -> io::Result<Option<SocketAddr>> {
        match name.parse() {
            Ok(address) => Ok(Some(address)),
            Err(_) => self.poll_lookup(now, name, start_lookup),
        }
    }

    /// Makes the next attempt use another address.
    pub fn skip_address(&mut self) {
        self.addresses.rotate_left(self.addresses.len().min(1));
    }

    fn poll_lookup(
        &mut self,
        now: Duration,
        name: &str,
        start_lookup: impl FnOnce(&str) -> Receiver<Answer>,
    ) -> io::Result<Option<SocketAddr>> {
        if self.name != name {
            *self = Self {
                name: name.to_owned(),
                ..Self::default()
            };
        }
        let (receiver, start_time) = self.lookup.get_or_insert_with(|| (start_lookup(name), now));
        let answer = match receiver.try_recv() {
            Ok(answer) => answer,
            Err(TryRecvError::Disconnected) => Err(io::Error::other("the lookup got no thread")),
            Err(TryRecvError::Empty) => {
                let is_overdue = now >= *start_time + LOOKUP_WAIT_DURATION;
                return Ok(self.addresses.front().copied().filter(|_| is_overdue));
            }
        };
        self.lookup = None;
        match answer {
            Ok(addresses) => self.merge_addresses(&addresses),
            Err(error) if self.addresses.is_empty() => return Err(error),
            Err(_) => {}
        }
        Ok(Some(
            *self.addresses.front().ok_or(io::ErrorKind::NotFound)?,
        ))
    }

    fn merge_addresses(&mut self, addresses: &[SocketAddr]) {
        self.addresses.retain(|address| addresses.contains(address));
        for address in addresses {
            if !self.addresses.contains(address) {
                self.addresses.push_back(*address);
            }
        }
    }
}

fn start_lookup(name: &str) -> Receiver<Answer> {
    let (name, (sender, receiver)) = (name.to_owned(), mpsc::channel());
    let look_up = move || sender.send(name.to_socket_addrs().map(Vec::from_iter));
    // A failure drops the sender, which the receiver reports.
    drop(
        thread::Builder::new()
            .name("flux-resolver".into())
            .spawn(look_up),
    );
    receiver
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: &str = "game-0.test:7400";

    fn build_address(index: u8) -> SocketAddr {
        SocketAddr::from(([192, 0, 2, index], 7400))
    }

    fn poll_with_answer(resolver: &mut Resolver, answer: Answer) -> io::Result<Option<SocketAddr>> {
        let (sender, receiver) = mpsc::channel();
        sender.send(answer).unwrap();
        resolver.poll_lookup(Duration::ZERO, NAME, |_| receiver)
    }

    #[test]
    fn failures_try_every_address_although_the_answers_rotate() {
        for step in 0..3 {
            let (mut resolver, mut addresses) = (Resolver::default(), [0, 1, 2].map(build_address));
            for index in [0, 1, 2, 0] {
                let address = poll_with_answer(&mut resolver, Ok(addresses.to_vec()));
                assert_eq!(address.unwrap(), Some(build_address(index)));
                resolver.skip_address();
                addresses.rotate_left(step);
            }
        }
    }

    #[test]
    fn slow_or_failed_lookup_leaves_the_previous_answer_in_use() {
        let (mut resolver, [old, new]) = (Resolver::default(), [0, 1].map(build_address));
        let fail_lookup =
            |resolver: &mut _| poll_with_answer(resolver, Err(io::ErrorKind::TimedOut.into()));
        assert!(fail_lookup(&mut resolver).is_err());
        assert_eq!(
            poll_with_answer(&mut resolver, Ok(vec![old])).unwrap(),
            Some(old)
        );
        assert_eq!(fail_lookup(&mut resolver).unwrap(), Some(old));

        let (sender, receiver) = mpsc::channel();
        assert_eq!(
            resolver
                .poll_lookup(Duration::ZERO, NAME, |_| receiver)
                .unwrap(),
            None
        );
        let mut poll_again = || {
            resolver
                .poll_lookup(LOOKUP_WAIT_DURATION, NAME, |_| unreachable!())
                .unwrap()
        };
        assert_eq!(poll_again(), Some(old));
        sender.send(Ok(vec![new])).unwrap();
        assert_eq!(poll_again(), Some(new));
    }
}
