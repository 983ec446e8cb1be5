//! Lets a primary and a standby thread wait for sockets, a timer and explicit wake-ups.
//!
//! Invariant: each event reaches one thread. The primary thread enables the standby thread before
//! it blocks elsewhere, so the network is always served. At other times an event does not wake the
//! standby thread, which would only wait for the node's lock. Events are edge-triggered and may be
//! spurious.

#[cfg(target_os = "linux")]
mod linux;
#[cfg(any(test, not(target_os = "linux")))]
mod portable;

#[cfg(target_os = "linux")]
pub(crate) use linux::Poller;
use mio::Token;
#[cfg(not(target_os = "linux"))]
pub(crate) use portable::Poller;

/// The token with which `wait` reports that the timer expired.
pub(crate) const TIMER_TOKEN: Token = Token(usize::MAX - 1);
/// The token of wake-ups, which `wait` does not report.
const WAKER_TOKEN: Token = Token(usize::MAX);
/// The most events that one `wait` returns. The others stay queued.
const MAX_EVENT_COUNT: usize = 64;

/// A change in the readiness of a socket.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SocketEvent {
    pub token: Token,
    pub is_readable: bool,
    /// Whether to read until `WouldBlock`. Otherwise a short read proves that the socket is empty.
    pub requires_drain: bool,
}

impl From<&mio::event::Event> for SocketEvent {
    fn from(event: &mio::event::Event) -> Self {
        let is_closed = event.is_read_closed() || event.is_error();
        Self {
            token: event.token(),
            is_readable: is_closed || event.is_readable(),
            requires_drain: is_closed || cfg!(not(target_os = "linux")),
        }
    }
}

#[cfg(test)]
mod tests {
    macro_rules! define_poller_tests {
        ($module:ident, $poller:ty) => {
            mod $module {
                use std::time::{Duration, Instant};

                #[test]
                fn timer_set_by_another_thread_ends_wait() {
                    let poller = <$poller>::new().unwrap();
                    let start_time = Instant::now();
                    let delay = Duration::from_millis(30);
                    std::thread::scope(|scope| {
                        scope.spawn(|| poller.set_timer(delay).unwrap());
                        poller.wait(&mut Vec::new()).unwrap();
                    });
                    assert!(start_time.elapsed() >= delay);
                }

                #[test]
                fn enabled_standby_thread_receives_an_earlier_event() {
                    let poller = <$poller>::new().unwrap();
                    let mut events = Vec::new();
                    poller.disable_standby(&mut events).unwrap();
                    poller.set_timer(Duration::ZERO).unwrap();
                    poller.enable_standby().unwrap();
                    poller.wait_on_standby(&mut events).unwrap();
                    assert_eq!(events[0].token, crate::poller::TIMER_TOKEN);
                }

                #[test]
                fn reports_sockets_but_not_wake_ups() {
                    let poller = <$poller>::new().unwrap();
                    let mut events = Vec::new();
                    poller.wake().unwrap();
                    poller.wait(&mut events).unwrap();
                    assert!(events.is_empty());

                    let mut listener =
                        mio::net::TcpListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
                    poller
                        .get_registry()
                        .register(&mut listener, mio::Token(7), mio::Interest::READABLE)
                        .unwrap();
                    let _stream =
                        std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
                    poller.wait(&mut events).unwrap();
                    assert_eq!(
                        (events[0].token, events[0].is_readable),
                        (mio::Token(7), true)
                    );
                }
            }
        };
    }

    define_poller_tests!(native, crate::poller::Poller);
    define_poller_tests!(portable, crate::poller::portable::Poller);

    #[cfg(target_os = "linux")]
    #[test]
    fn disabled_standby_thread_leaves_events_to_the_primary_thread() {
        use std::time::Duration;

        let poller = super::Poller::new().unwrap();
        let mut events = Vec::new();
        poller.enable_standby().unwrap();
        poller.disable_standby(&mut events).unwrap();
        std::thread::scope(|scope| {
            let standby_thread = scope.spawn(|| poller.wait_on_standby(&mut Vec::new()).unwrap());
            poller.set_timer(Duration::ZERO).unwrap();
            std::thread::sleep(Duration::from_millis(50));
            let has_woken = standby_thread.is_finished();
            poller.disable_standby(&mut events).unwrap();
            poller.enable_standby().unwrap();
            poller.wake().unwrap();
            assert!(!has_woken);
        });
        assert_eq!(events[0].token, super::TIMER_TOKEN);
    }
}
