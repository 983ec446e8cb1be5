//! When the transfers of one link reached its receiver.
//!
//! Invariant: a send that never arrived is late by the rest of the run, so losses cannot improve a
//! percentile.

use crate::check::timeline::{Link, Tick, Timelines};
use crate::history::RegionEvent;

/// One tick's transfers on a link.
pub(super) struct Send {
    pub sequence: u64,
    pub frame: u64,
    pub scheduled_us: u64,
    /// When a leader of the receiver first held the transfers.
    pub held_us: u64,
}

/// The sends of one link and the ticks of its receiver.
pub(super) struct LinkDelivery<'a> {
    pub link: Link,
    sends: Vec<Send>,
    timelines: &'a Timelines<'a>,
}

impl<'a> LinkDelivery<'a> {
    pub fn new(timelines: &'a Timelines<'a>, link: Link, run_end_us: u64) -> Self {
        let events = timelines.history.get_region(link.receiver).events.iter();
        let mut arrivals: Vec<(u64, u64)> = events
            .filter_map(|observation| match observation.event {
                RegionEvent::Held { sender, sequence } if sender == link.sender => {
                    Some((observation.time_us, sequence))
                }
                _ => None,
            })
            .collect();
        // A receiver that crashed may have applied transfers without recording the event.
        let last_held_sequence = arrivals.iter().map(|&(_, sequence)| sequence).max();
        arrivals.extend(
            timelines
                .get_timeline(link.receiver)
                .effective_ticks
                .iter()
                .filter_map(|tick| {
                    let sequence = link.get_receiving_end(tick).applied_sequence;
                    (Some(sequence) > last_held_sequence)
                        .then_some((tick.observation.begin_us, sequence))
                }),
        );
        arrivals.sort();
        let mut arrivals = arrivals.into_iter().peekable();
        let sends = timelines.list_sends(link).map(|tick| {
            let sequence = link.get_sending_end(tick).sent_sequence;
            while arrivals
                .next_if(|&(_, held_sequence)| held_sequence < sequence)
                .is_some()
            {}
            Send {
                sequence,
                frame: tick.observation.frame,
                scheduled_us: tick.observation.scheduled_us,
                held_us: arrivals.peek().map_or(run_end_us, |&(time_us, _)| time_us),
            }
        });
        Self {
            link,
            sends: sends.collect(),
            timelines,
        }
    }

    fn is_receiver_slower(&self, frame: u64) -> bool {
        let rates = &self.timelines.plan.schedule.get_stage(frame).tick_rates;
        rates[self.link.receiver.0 as usize] < rates[self.link.sender.0 as usize]
    }

    fn get_receiver_ticks(&self) -> &[Tick<'a>] {
        &self
            .timelines
            .get_timeline(self.link.receiver)
            .effective_ticks
    }

    /// Returns the scheduled time and latency of each send to a receiver that is at least as fast.
    pub fn list_latencies(&self) -> impl Iterator<Item = (u64, u64)> {
        let sends = self
            .sends
            .iter()
            .filter(|send| !self.is_receiver_slower(send.frame));
        sends.map(|send| {
            (
                send.scheduled_us,
                send.held_us.saturating_sub(send.scheduled_us),
            )
        })
    }

    /// Returns, for each tick of a slower receiver, its scheduled time and the age of the oldest
    /// transfer that it left unapplied.
    pub fn list_staleness(&self) -> impl Iterator<Item = (u64, u64)> {
        let ticks = self.get_receiver_ticks().iter();
        ticks
            .filter(|tick| self.is_receiver_slower(tick.observation.frame))
            .map(|tick| {
                let applied_sequence = self.link.get_receiving_end(tick).applied_sequence;
                let oldest = self.sends.get(
                    self.sends
                        .partition_point(|send| send.sequence <= applied_sequence),
                );
                let age_us = oldest.map_or(0, |send| {
                    tick.observation.begin_us.saturating_sub(send.scheduled_us)
                });
                (tick.observation.scheduled_us, age_us)
            })
    }

    /// Returns how long after `time_us` the transfers sent before it were still missing.
    ///
    /// A sender may delay transfers until just before a slower receiver's tick, so on such a link
    /// they are missing only until the last tick before `next_fault_us` that began without them.
    pub fn measure_catch_up_us(&self, time_us: u64, next_fault_us: u64) -> u64 {
        let backlog_count = self
            .sends
            .partition_point(|send| send.scheduled_us < time_us);
        let Some(send) = self.sends[..backlog_count].last() else {
            return 0;
        };
        let mut end_us = send.held_us;
        if self.is_receiver_slower(send.frame) {
            let ticks = self.get_receiver_ticks();
            let lacking_count = ticks.partition_point(|tick| {
                self.link.get_receiving_end(tick).applied_sequence < send.sequence
                    && tick.observation.begin_us < next_fault_us
            });
            end_us = end_us.min(
                ticks[..lacking_count]
                    .last()
                    .map_or(0, |tick| tick.observation.begin_us),
            );
        }
        end_us.saturating_sub(time_us)
    }
}
