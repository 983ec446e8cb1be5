//! The poller on systems other than Linux: threads take turns at one `mio::Poll`.
//!
//! Invariant: the thread that polls recomputes its timeout after every change of the schedule.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry, Waker};

use super::{MAX_EVENT_COUNT, SocketEvent, TIMER_TOKEN, WAKER_TOKEN};

pub(crate) struct Poller {
    poll: Mutex<(Poll, Events)>,
    registry: Registry,
    waker: Waker,
    schedule: Mutex<WakeSchedule>,
}

#[derive(Default)]
struct WakeSchedule {
    deadline: Option<Instant>,
    is_wake_requested: bool,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            registry: poll.registry().try_clone()?,
            waker: Waker::new(poll.registry(), WAKER_TOKEN)?,
            poll: Mutex::new((poll, Events::with_capacity(MAX_EVENT_COUNT))),
            schedule: Mutex::default(),
        })
    }

    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    /// Ends one current or future `wait`.
    pub fn wake(&self) -> io::Result<()> {
        self.lock_schedule().is_wake_requested = true;
        self.waker.wake()
    }

    /// Ends one `wait` after `delay`, and cancels the previous timer.
    pub fn set_timer(&self, delay: Duration) -> io::Result<()> {
        self.lock_schedule().deadline = Some(Instant::now() + delay);
        self.waker.wake()
    }

    /// Blocks until a socket event, the timer or a wake-up, and appends the socket events.
    pub fn wait(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        let (poll, ready_events) = &mut *self.poll.lock().unwrap_or_else(PoisonError::into_inner);
        let build_event = |token| SocketEvent {
            token,
            is_readable: true,
            requires_drain: true,
        };
        while events.is_empty() {
            let now = Instant::now();
            let mut schedule = self.lock_schedule();
            let has_expired = schedule
                .deadline
                .take_if(|deadline| *deadline <= now)
                .is_some();
            events.extend(has_expired.then(|| build_event(TIMER_TOKEN)));
            if std::mem::take(&mut schedule.is_wake_requested) || has_expired {
                break;
            }
            let timeout = schedule.deadline.map(|deadline| deadline - now);
            drop(schedule);
            match poll.poll(ready_events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            let tokens = ready_events.iter().map(|event| event.token());
            events.extend(
                tokens
                    .filter(|&token| token != WAKER_TOKEN)
                    .map(build_event),
            );
        }
        Ok(())
    }

    /// Like `wait`. The standby thread is always enabled here.
    pub fn wait_on_standby(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        self.wait(events)
    }

    pub fn enable_standby(&self) -> io::Result<()> {
        Ok(())
    }

    pub fn disable_standby(&self, _events: &mut Vec<SocketEvent>) -> io::Result<()> {
        Ok(())
    }

    fn lock_schedule(&self) -> MutexGuard<'_, WakeSchedule> {
        self.schedule.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
