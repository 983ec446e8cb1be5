//! The poller on Linux: one epoll instance holds the sockets, a waker and a timerfd. The standby
//! thread waits on a second instance, which contains the first.
//!
//! Invariant: setting the timer, or enabling the standby thread, wakes no thread before an event.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Poll, Registry, Token, Waker};
use rustix::event::epoll::{self, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::{MAX_EVENT_COUNT, SocketEvent, TIMER_TOKEN, WAKER_TOKEN};

const NO_DATA: epoll::EventData = epoll::EventData::new_u64(0);

pub(crate) struct Poller {
    poll: Poll,
    waker: Waker,
    timer: OwnedFd,
    standby_epoll: OwnedFd,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(
            &mut SourceFd(&timer.as_raw_fd()),
            TIMER_TOKEN,
            Interest::READABLE,
        )?;
        let standby_epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(
            &standby_epoll,
            poll.registry(),
            NO_DATA,
            EventFlags::empty(),
        )?;
        Ok(Self {
            poll,
            waker,
            timer,
            standby_epoll,
        })
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Ends one current or future `wait`.
    pub fn wake(&self) -> io::Result<()> {
        self.waker.wake()
    }

    /// Ends one `wait` after `delay`, and cancels the previous timer.
    pub fn set_timer(&self, delay: Duration) -> io::Result<()> {
        // A zero value would disarm the timer.
        let it_value = delay
            .max(Duration::from_nanos(1))
            .try_into()
            .map_err(io::Error::other)?;
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value,
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        Ok(())
    }

    /// Blocks until a socket event, the timer or a wake-up, and appends the socket events.
    pub fn wait(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        self.collect_events(events, None)
    }

    /// Like `wait`, but only while the standby thread is enabled.
    pub fn wait_on_standby(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        let mut buffer = [MaybeUninit::<epoll::Event>::uninit(); 1];
        match epoll::wait(&self.standby_epoll, &mut buffer, None) {
            Ok(_) => self.collect_events(events, Some(&Timespec::default())),
            Err(rustix::io::Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Lets pending and future events end `wait_on_standby`.
    pub fn enable_standby(&self) -> io::Result<()> {
        self.set_standby_interest(EventFlags::IN)
    }

    /// Reverts `enable_standby`, and appends the events that the standby thread has not taken yet.
    pub fn disable_standby(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        self.set_standby_interest(EventFlags::empty())?;
        self.collect_events(events, Some(&Timespec::default()))
    }

    fn set_standby_interest(&self, flags: EventFlags) -> io::Result<()> {
        Ok(epoll::modify(
            &self.standby_epoll,
            self.poll.registry(),
            NO_DATA,
            flags,
        )?)
    }

    fn collect_events(
        &self,
        events: &mut Vec<SocketEvent>,
        timeout: Option<&Timespec>,
    ) -> io::Result<()> {
        let mut buffer = [MaybeUninit::<epoll::Event>::uninit(); MAX_EVENT_COUNT];
        let ready_events = match epoll::wait(self.poll.registry(), &mut buffer, timeout) {
            Ok((ready_events, _)) => ready_events,
            Err(rustix::io::Errno::INTR) => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        for &epoll::Event { flags, data, .. } in &*ready_events {
            let token = Token(data.u64() as usize);
            let is_closed = flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
            if token != WAKER_TOKEN {
                let is_readable = is_closed || flags.contains(EventFlags::IN);
                events.push(SocketEvent {
                    token,
                    is_readable,
                    requires_drain: is_closed,
                });
            }
        }
        Ok(())
    }
}
