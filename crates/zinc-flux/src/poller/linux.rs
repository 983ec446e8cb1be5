//! The poller on Linux: one epoll instance holds the sockets, a waker and a timerfd. The standby
//! thread waits on a second instance, which contains the first and another timerfd.
//!
//! Invariant: setting the timer, or enabling the standby thread, wakes no thread before an event.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Poll, Registry, Token, Waker};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::{MAX_EVENT_COUNT, SocketEvent, TIMER_TOKEN, WAKER_TOKEN};

/// The entries of the standby epoll instance.
const POLL_DATA: EventData = EventData::new_u64(0);
const TIMER_DATA: EventData = EventData::new_u64(1);

pub(crate) struct Poller {
    poll: Poll,
    waker: Waker,
    timer: OwnedFd,
    standby_epoll: OwnedFd,
    /// Enables the standby thread when it expires.
    standby_timer: OwnedFd,
    is_standby_enabled: AtomicBool,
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
            POLL_DATA,
            EventFlags::empty(),
        )?;
        let standby_timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        epoll::add(
            &standby_epoll,
            &standby_timer,
            TIMER_DATA,
            EventFlags::IN | EventFlags::ET,
        )?;
        Ok(Self {
            poll,
            waker,
            timer,
            standby_epoll,
            standby_timer,
            is_standby_enabled: AtomicBool::new(false),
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
        program_timer(&self.timer, delay.max(Duration::from_nanos(1)))
    }

    /// Blocks until a socket event, the timer or a wake-up, and appends the socket events.
    pub fn wait(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        self.collect_events(events, None)
    }

    /// Like `wait`, but only while the standby thread is enabled.
    pub fn wait_on_standby(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        let mut buffer = [MaybeUninit::<epoll::Event>::uninit(); 1];
        loop {
            match epoll::wait(&self.standby_epoll, &mut buffer, None) {
                Ok(([event], _)) if { event.data } == TIMER_DATA => {
                    self.enable_standby(Duration::ZERO)?
                }
                Ok(_) => return self.collect_events(events, Some(&Timespec::default())),
                Err(rustix::io::Errno::INTR) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Lets pending and future events end `wait_on_standby`, once `delay` has passed.
    pub fn enable_standby(&self, delay: Duration) -> io::Result<()> {
        if !delay.is_zero() {
            return program_timer(&self.standby_timer, delay);
        }
        self.set_standby_interest(EventFlags::IN)?;
        self.is_standby_enabled.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Reverts `enable_standby`, and appends the events that the standby thread has not taken yet.
    /// If the delay ends during this call, the standby thread may stay enabled until the next.
    pub fn disable_standby(&self, events: &mut Vec<SocketEvent>) -> io::Result<()> {
        if self.is_standby_enabled.swap(false, Ordering::SeqCst) {
            self.set_standby_interest(EventFlags::empty())?;
        } else {
            program_timer(&self.standby_timer, Duration::ZERO)?;
        }
        self.collect_events(events, Some(&Timespec::default()))
    }

    fn set_standby_interest(&self, flags: EventFlags) -> io::Result<()> {
        Ok(epoll::modify(
            &self.standby_epoll,
            self.poll.registry(),
            POLL_DATA,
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

/// Makes `timer` expire after `delay`, or disarms it if that is zero.
fn program_timer(timer: &OwnedFd, delay: Duration) -> io::Result<()> {
    let setting = Itimerspec {
        it_interval: Timespec::default(),
        it_value: delay.try_into().map_err(io::Error::other)?,
    };
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting)?;
    Ok(())
}
