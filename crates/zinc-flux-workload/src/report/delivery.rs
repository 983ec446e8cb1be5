//! When the transfers of one link reached its receiver.
//!
//! Invariant: a send that never arrived is late by the rest of the run, and a tick that was skipped
//! or discarded is late until the next one has arrived, so neither can improve a percentile.

use std::collections::VecDeque;

use crate::history::{LinkObservation, TickObservation};
use crate::link_table::Link;
use crate::plan::Plan;

/// The clocks of two hosts differ by less than this.
const MAX_CLOCK_ERROR_US: u64 = 1_000_000;

/// One tick's transfers on a link.
#[derive(Clone, Copy)]
struct Send {
    sequence: u64,
    /// The frame after the sender's previous effective tick.
    first_frame: u64,
    frame: u64,
    scheduled_us: u64,
    /// When a leader of the receiver first held the transfers; `u64::MAX` until that is known.
    held_us: u64,
}

/// One effective tick of the receiver.
#[derive(Clone, Copy)]
pub(super) struct ReceiverTick {
    applied_sequence: u64,
    frame: u64,
    pub scheduled_us: u64,
    pub begin_us: u64,
}

/// Receives the measurements of a link.
pub(super) trait DeliveryListener {
    /// The transfers of a tick took `latency_us` to a receiver that is at least as fast.
    fn handle_latency(&mut self, link: Link, scheduled_us: u64, latency_us: u64);
    /// A slower receiver ran `tick`, and left the transfers of `backlog` unapplied.
    fn handle_backlog(&mut self, tick: &ReceiverTick, backlog: &Backlog<'_>);
}

/// The sends of a link that a tick of its receiver has not applied.
pub(super) struct Backlog<'a>(&'a [Send]);

impl Backlog<'_> {
    pub fn get_oldest_scheduled_us(&self) -> Option<u64> {
        self.0.first().map(|send| send.scheduled_us)
    }

    /// Returns when the last send that was scheduled before `time_us` arrived, if there is one.
    pub fn find_held_us(&self, time_us: u64) -> Option<u64> {
        let count = self.0.partition_point(|send| send.scheduled_us < time_us);
        Some(self.0[count.checked_sub(1)?].held_us)
    }
}

/// The sends of one link that its receiver has not applied, and the receiver's recent events.
pub(super) struct LinkDelivery {
    pub link: Link,
    sends: VecDeque<Send>,
    /// The number of `sends` whose `held_us` is known.
    held_count: usize,
    /// Pairs of a time and the sequence that a leader then held.
    arrivals: Vec<(u64, u64)>,
    last_held_sequence: u64,
    receiver_ticks: VecDeque<ReceiverTick>,
    pub is_throttled: bool,
}

fn is_receiver_slower(plan: &Plan, link: Link, frame: u64) -> bool {
    let rates = &plan.schedule.get_stage(frame).tick_rates;
    rates[link.receiver.0 as usize] < rates[link.sender.0 as usize]
}

/// Reports the scheduled ticks of the load in `frames`, which did not take effect, as complete at
/// `end_us`. Frame `frames.end` was scheduled at `next_scheduled_us`.
pub(super) fn report_skipped_ticks(
    plan: &Plan,
    link: Link,
    frames: std::ops::Range<u64>,
    [next_scheduled_us, end_us]: [u64; 2],
    listener: &mut impl DeliveryListener,
) {
    if frames.is_empty() {
        return;
    }
    let load_frames = frames.start..frames.end.min(plan.schedule.to_frame(plan.get_load_end()));
    for frame in plan.schedule.list_due_frames(link.sender, load_frames) {
        if !is_receiver_slower(plan, link, frame) {
            let lead_us = (frames.end - frame) as f64 * 1e6 / plan.schedule.frame_hz;
            let scheduled_us = next_scheduled_us.saturating_sub(lead_us as u64);
            listener.handle_latency(link, scheduled_us, end_us.saturating_sub(scheduled_us));
        }
    }
}

impl LinkDelivery {
    pub fn new(link: Link) -> Self {
        Self {
            link,
            sends: VecDeque::new(),
            held_count: 0,
            arrivals: Vec::new(),
            last_held_sequence: 0,
            receiver_ticks: VecDeque::new(),
            is_throttled: false,
        }
    }

    pub fn count_records(&self) -> usize {
        self.sends.len() + self.arrivals.len() + self.receiver_ticks.len()
    }

    pub fn add_send(&mut self, tick: &TickObservation, first_frame: u64, end: &LinkObservation) {
        self.sends.push_back(Send {
            sequence: end.sent_sequence,
            first_frame,
            frame: tick.frame,
            scheduled_us: tick.scheduled_us,
            held_us: u64::MAX,
        });
    }

    pub fn add_arrival(&mut self, time_us: u64, sequence: u64) {
        self.arrivals.push((time_us, sequence));
        self.last_held_sequence = self.last_held_sequence.max(sequence);
    }

    pub fn add_receiver_tick(&mut self, tick: &TickObservation, end: &LinkObservation) {
        // A receiver that crashed may have applied transfers without recording the event.
        if end.applied_sequence > self.last_held_sequence {
            self.add_arrival(tick.begin_us, end.applied_sequence);
        }
        self.receiver_ticks.push_back(ReceiverTick {
            applied_sequence: end.applied_sequence,
            frame: tick.frame,
            scheduled_us: tick.scheduled_us,
            begin_us: tick.begin_us,
        });
    }

    /// Measures what happened before `horizon_us`, until which all sends and arrivals are known.
    /// With `run_end_us`, the sends that have not arrived count as arriving then.
    pub fn measure_until(
        &mut self,
        plan: &Plan,
        horizon_us: u64,
        run_end_us: Option<u64>,
        listener: &mut impl DeliveryListener,
    ) {
        self.arrivals.sort();
        let mut index = 0;
        for send in self.sends.range_mut(self.held_count..) {
            index += (self.arrivals[index..].iter())
                .take_while(|&&(time_us, sequence)| {
                    sequence < send.sequence && time_us < horizon_us
                })
                .count();
            let arrival_us = self.arrivals.get(index).map(|&(time_us, _)| time_us);
            let Some(held_us) = arrival_us
                .filter(|&time_us| time_us < horizon_us)
                .or(run_end_us)
            else {
                break;
            };
            send.held_us = held_us;
            self.held_count += 1;
            let times_us = [send.scheduled_us, held_us];
            report_skipped_ticks(
                plan,
                self.link,
                send.first_frame..send.frame,
                times_us,
                listener,
            );
            if !is_receiver_slower(plan, self.link, send.frame) {
                let latency_us = held_us.saturating_sub(send.scheduled_us);
                listener.handle_latency(self.link, send.scheduled_us, latency_us);
            }
        }
        self.arrivals.drain(..index);
        // No later send can have arrived before the horizon.
        (self.arrivals).retain(|&(time_us, _)| time_us + MAX_CLOCK_ERROR_US >= horizon_us);
        while let Some(tick) = (self.receiver_ticks).pop_front_if(|tick| tick.begin_us < horizon_us)
        {
            while self.held_count > 0 && self.sends[0].sequence <= tick.applied_sequence {
                self.sends.pop_front();
                self.held_count -= 1;
            }
            if is_receiver_slower(plan, self.link, tick.frame) {
                let count =
                    (self.sends).partition_point(|send| send.sequence <= tick.applied_sequence);
                listener.handle_backlog(&tick, &Backlog(&self.sends.make_contiguous()[count..]));
            }
        }
    }
}
