//! Admits commands by their queueing delay, per flow. A flow is one caller's commands to one region.
//!
//! A flow may have as much waiting as was served for it during the last `max_delay`. By Little's law
//! its commands then wait at most that long, wherever the bottleneck is, so a forwarding node needs
//! nothing from the leader but its responses.
//!
//! Invariant: no flow and no caller can fill the table, because each may hold only a share of what
//! is still free.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::{CommandBatch, RegionId};

use super::work_limit::WorkLimit;
use super::{AdmissionConfig, estimate_work};
use crate::message::RequestError;

/// The time from submission to response, beyond which a flow's further commands are refused.
const MAX_DELAY: Duration = Duration::from_millis(100);
/// Once a request has taken `SLOW_DELAY`, the minimum credit is at most what the flow is served in
/// `MAX_SLOW_DELAY`. Later requests would time out in the queue, and be executed beside their retries.
const SLOW_DELAY: Duration = Duration::from_millis(500);
const MAX_SLOW_DELAY: Duration = Duration::from_secs(2);
const MIN_SLOW_CREDIT: usize = 32 << 10;
/// A flow that is refused after this long without a response has an outage, and not an overload.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A refused caller returns well before its backlog has drained.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Idle flows are removed at this interval, and at once while there are more flows than this.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
const MAX_IDLE_FLOW_COUNT: usize = 4096;

/// An admitted request's share of a [`CreditTable`]. It must be released there.
pub(crate) struct Ticket {
    pub caller: Arc<str>,
    pub cost: usize,
    region: RegionId,
    /// The flow's `admitted_cost` with this request.
    position: u64,
    admission_time: Duration,
    /// What it counts against the work limit.
    work: Duration,
}

#[derive(Default)]
struct Flow {
    held_cost: usize,
    admitted_cost: u64,
    /// The highest position that was served. A request below it waits for something other than the
    /// queue, such as the registry, and takes no credit.
    served_position: u64,
    /// The served cost, which decays with the time constant `max_delay`, as of `service_time`.
    recent_cost: f64,
    /// The same with the time constant `MAX_SLOW_DELAY`.
    sustained_cost: f64,
    service_time: Duration,
    /// Whether the latest request that was served in its turn took `SLOW_DELAY`.
    is_slow: bool,
    /// When a request was last served, or the flow ceased to be idle.
    progress_time: Duration,
    /// Nothing is admitted before this time.
    resume_time: Duration,
}

impl Flow {
    /// Returns what remains at `now` of a `cost` as of `service_time`.
    fn decay_cost(&self, now: Duration, cost: f64, time_constant: Duration) -> f64 {
        let age = now.saturating_sub(self.service_time);
        cost * (-age.div_duration_f64(time_constant)).exp()
    }

    fn limit_min_credit(&self, now: Duration, min_credit: usize) -> usize {
        if !self.is_slow || self.held_cost == 0 {
            return min_credit;
        }
        let sustained_cost = self.decay_cost(now, self.sustained_cost, MAX_SLOW_DELAY);
        min_credit.min(MIN_SLOW_CREDIT.max(sustained_cost as usize))
    }
}

struct Caller {
    name: Arc<str>,
    held_cost: usize,
    flows: FxHashMap<RegionId, Flow>,
}

pub(crate) struct CreditTable {
    max_delay: Duration,
    min_credit: usize,
    max_total_cost: usize,
    /// The time by which slow disks lengthen `max_delay` and `STALL_TIMEOUT`.
    pub commit_allowance: Duration,
    /// The commands that were refused for lack of credit.
    pub refused_command_count: u64,
    /// Only the table of a node's own requests gets readings, and so a limit.
    pub work_limit: WorkLimit,
    callers: FxHashMap<Arc<str>, Caller>,
    held_cost: usize,
    flow_count: usize,
    sweep_time: Duration,
}

impl CreditTable {
    /// Returns the table for the requests that a node originates.
    pub fn for_origin(config: &AdmissionConfig) -> Self {
        Self {
            max_delay: MAX_DELAY,
            min_credit: config.min_credit,
            max_total_cost: config.max_total_cost,
            commit_allowance: Duration::ZERO,
            refused_command_count: 0,
            work_limit: WorkLimit::new(config),
            callers: FxHashMap::default(),
            held_cost: 0,
            flow_count: 0,
            sweep_time: Duration::ZERO,
        }
    }

    /// Returns the table for the queues of a node's leaders. Its limits are wider, so it refuses only
    /// when the minimum credits of several origins add up.
    pub fn for_leaders(config: &AdmissionConfig) -> Self {
        Self {
            max_delay: 2 * MAX_DELAY,
            min_credit: 2 * config.min_credit,
            ..Self::for_origin(config)
        }
    }

    /// Returns the positive cost that the flow may add after `pending_cost`. The request that exhausts it
    /// may exceed it.
    fn get_credit(
        &self,
        now: Duration,
        region: RegionId,
        caller: &str,
        pending_cost: usize,
    ) -> Result<usize, RequestError> {
        self.check_work_limit(now, region, caller)?;
        let (caller, idle_flow) = (self.callers.get(caller), Flow::default());
        let flow = (caller.and_then(|caller| caller.flows.get(&region))).unwrap_or(&idle_flow);
        let free_cost = self.max_total_cost.saturating_sub(self.held_cost);
        let share = (2 * free_cost).saturating_sub(caller.map_or(0, |caller| caller.held_cost));
        let recent_cost = flow.decay_cost(
            now,
            flow.recent_cost,
            self.max_delay + self.commit_allowance,
        );
        let queued_cost = (flow.admitted_cost - flow.served_position).min(flow.held_cost as u64);
        let credit = (flow
            .limit_min_credit(now, self.min_credit)
            .max(recent_cost as usize))
        .saturating_sub(queued_cost as usize);
        let credit = credit
            .min(share.saturating_sub(flow.held_cost))
            .min(free_cost);
        if credit > pending_cost && now >= flow.resume_time {
            return Ok(credit - pending_cost);
        }
        let silence = now.saturating_sub(flow.progress_time) * u32::from(flow.held_cost > 0);
        if silence >= STALL_TIMEOUT + self.commit_allowance {
            return Err(RequestError::Overloaded);
        }
        let retry_after = (silence / 2).clamp(MIN_RETRY_DELAY, STALL_TIMEOUT);
        Err(RequestError::NotAdmitted {
            region,
            retry_after,
        })
    }

    fn check_work_limit(
        &self,
        now: Duration,
        region: RegionId,
        caller: &str,
    ) -> Result<(), RequestError> {
        match self.work_limit.find_retry_delay(now, region, caller) {
            Some(retry_after) => Err(RequestError::NotAdmitted {
                region,
                retry_after,
            }),
            None => Ok(()),
        }
    }

    /// Admits `commands` that this node originates, in a request of `cost`.
    pub fn admit_commands(
        &mut self,
        now: Duration,
        region: RegionId,
        commands: &CommandBatch,
        cost: usize,
    ) -> Result<Ticket, RequestError> {
        let mut ticket = (self.admit_request(now, region, commands.get_caller(), cost))
            .inspect_err(|_| self.record_refusals(commands.len()))?;
        ticket.work = self.record_work(now, region, commands, cost);
        Ok(ticket)
    }

    /// Admits `commands` that another node has forwarded. Only the work limit applies to them.
    pub fn admit_forwarded_commands(
        &mut self,
        now: Duration,
        region: RegionId,
        commands: &CommandBatch,
        cost: usize,
    ) -> Result<(), RequestError> {
        (self.check_work_limit(now, region, commands.get_caller()))
            .inspect_err(|_| self.work_limit.record_refusals(commands.len()))?;
        // They have no ticket, and their origin's credit bounds their backlog.
        let work = self.record_work(now, region, commands, cost);
        self.work_limit.record_completion(work);
        Ok(())
    }

    fn record_work(
        &mut self,
        now: Duration,
        region: RegionId,
        batch: &CommandBatch,
        cost: usize,
    ) -> Duration {
        let work = estimate_work(batch, cost);
        (self.work_limit).record_admission(now, region, batch.get_caller(), batch.len(), work);
        work
    }

    fn record_refusals(&mut self, command_count: usize) {
        self.refused_command_count += command_count as u64;
        self.work_limit.record_refusals(command_count);
    }

    /// Takes `cost` from the credit of `caller` for `region`.
    pub fn admit_request(
        &mut self,
        now: Duration,
        region: RegionId,
        caller: &str,
        cost: usize,
    ) -> Result<Ticket, RequestError> {
        self.remove_idle_flows(now);
        self.get_credit(now, region, caller, 0)?;
        if !self.callers.contains_key(caller) {
            let (name, flows) = (Arc::<str>::from(caller), FxHashMap::default());
            (self.callers).insert(
                name.clone(),
                Caller {
                    name,
                    held_cost: 0,
                    flows,
                },
            );
        }
        let caller = self
            .callers
            .get_mut(caller)
            .expect("the caller was inserted");
        let flow = caller.flows.entry(region).or_insert_with(|| {
            self.flow_count += 1;
            Flow::default()
        });
        if flow.held_cost == 0 {
            (flow.progress_time, flow.served_position) = (now, flow.admitted_cost);
            flow.is_slow = false;
        }
        flow.admitted_cost += cost as u64;
        flow.held_cost += cost;
        caller.held_cost += cost;
        self.held_cost += cost;
        Ok(Ticket {
            caller: caller.name.clone(),
            cost,
            region,
            position: flow.admitted_cost,
            admission_time: now,
            work: Duration::ZERO,
        })
    }

    /// Returns the cost of `ticket` to its flow. A request that `is_served` also earns credit.
    pub fn release_ticket(&mut self, now: Duration, ticket: Ticket, is_served: bool) {
        let caller = (self.callers.get_mut(&ticket.caller)).expect("a ticket has a caller");
        let flow = (caller.flows.get_mut(&ticket.region)).expect("a ticket has a flow");
        flow.held_cost -= ticket.cost;
        caller.held_cost -= ticket.cost;
        self.held_cost -= ticket.cost;
        self.work_limit.record_completion(ticket.work);
        if is_served {
            let max_delay = self.max_delay + self.commit_allowance;
            let cost = ticket.cost as f64;
            flow.recent_cost = flow.decay_cost(now, flow.recent_cost, max_delay) + cost;
            flow.sustained_cost = flow.decay_cost(now, flow.sustained_cost, MAX_SLOW_DELAY) + cost;
            if ticket.position > flow.served_position {
                flow.is_slow = now >= ticket.admission_time + SLOW_DELAY + self.commit_allowance;
            }
            (flow.service_time, flow.progress_time) = (now, now);
            flow.served_position = flow.served_position.max(ticket.position);
        }
        if flow.held_cost == 0 && self.flow_count > MAX_IDLE_FLOW_COUNT {
            caller.flows.remove(&ticket.region);
            self.flow_count -= 1;
            if caller.flows.is_empty() {
                self.callers.remove(&ticket.caller);
            }
        }
    }

    /// Admits nothing more to the flow of `ticket` before `resume_time`.
    pub fn pause_flow(&mut self, ticket: &Ticket, resume_time: Duration) {
        let flow = self.get_flow(ticket);
        flow.resume_time = flow.resume_time.max(resume_time);
    }

    /// Returns whether earlier requests of the flow, and no later ones, were served since `time`.
    pub fn is_behind_served_requests(&mut self, ticket: &Ticket, time: Duration) -> bool {
        let flow = self.get_flow(ticket);
        flow.service_time > time && flow.served_position < ticket.position
    }

    fn get_flow(&mut self, ticket: &Ticket) -> &mut Flow {
        (self.callers.get_mut(&ticket.caller))
            .and_then(|caller| caller.flows.get_mut(&ticket.region))
            .expect("a ticket has a flow")
    }

    fn remove_idle_flows(&mut self, now: Duration) {
        if now < self.sweep_time + SWEEP_INTERVAL {
            return;
        }
        let previous_time = std::mem::replace(&mut self.sweep_time, now);
        self.flow_count = 0;
        self.callers.retain(|_, caller| {
            (caller.flows)
                .retain(|_, flow| flow.held_cost > 0 || flow.progress_time > previous_time);
            self.flow_count += caller.flows.len();
            !caller.flows.is_empty()
        });
    }
}

/// The credits of a node's submitters. A driver reads them without the node's lock, and so refuses
/// commands before it decodes them. The node checks each request again.
#[derive(Clone)]
pub struct SharedCredits(Arc<Mutex<CreditTable>>);

impl SharedCredits {
    pub(crate) fn new(config: &AdmissionConfig) -> Self {
        Self(Arc::new(Mutex::new(CreditTable::for_origin(config))))
    }

    pub(crate) fn lock_table(&self) -> MutexGuard<'_, CreditTable> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the [cost](super::estimate_command_cost) that `caller` may submit to `region` at the
    /// monotonic time `now` after `pending_cost`, or the error that a request would get.
    pub fn get_credit(
        &self,
        now: Duration,
        region: RegionId,
        caller: &str,
        pending_cost: usize,
    ) -> Result<usize, RequestError> {
        self.lock_table()
            .get_credit(now, region, caller, pending_cost)
    }

    /// Counts `command_count` commands that the driver has refused for lack of credit.
    pub fn record_refusals(&self, command_count: usize) {
        self.lock_table().record_refusals(command_count);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const REGION: RegionId = RegionId(0);
    const START: Duration = Duration::from_secs(1);

    fn create_table(min_credit: usize, max_total_cost: usize) -> CreditTable {
        CreditTable::for_origin(&AdmissionConfig {
            min_credit,
            max_total_cost,
            ..AdmissionConfig::default()
        })
    }

    fn fill_flow(
        table: &mut CreditTable,
        now: Duration,
        region: RegionId,
        caller: &str,
    ) -> Vec<Ticket> {
        std::iter::from_fn(|| table.admit_request(now, region, caller, 1).ok()).collect()
    }

    #[test]
    fn queueing_delay_converges_to_max_delay_at_any_service_rate() {
        for served_count_per_ms in [1, 50] {
            let (mut table, mut queue) = (create_table(60, 1 << 20), VecDeque::new());
            for time_ms in 0..1000 {
                let now = START + Duration::from_millis(time_ms);
                queue.extend(fill_flow(&mut table, now, REGION, "a"));
                for ticket in queue.drain(..served_count_per_ms) {
                    table.release_ticket(now, ticket, true);
                }
            }
            let delay_ms = queue.len() / served_count_per_ms;
            assert!((95..=100).contains(&delay_ms), "delay_ms is {delay_ms}");
        }
    }

    #[test]
    fn slow_flow_gets_less_than_the_minimum_credit() {
        let (mut table, mut queue) = (create_table(8 << 20, 64 << 20), VecDeque::new());
        let mut max_delay = Duration::ZERO;
        for step in 0..2000 {
            let now = START + step * Duration::from_millis(10);
            queue.extend((0..4).filter_map(|_| table.admit_request(now, REGION, "a", 1024).ok()));
            let ticket = queue.pop_front().unwrap();
            max_delay = max_delay.max(now - ticket.admission_time);
            table.release_ticket(now, ticket, true);
        }
        assert!(
            (1900..2100).contains(&max_delay.as_millis()),
            "{max_delay:?}"
        );
    }

    #[test]
    fn caller_that_fills_many_regions_leaves_credit_for_other_flows() {
        let mut table = create_table(1 << 20, 9000);
        let mut tickets = Vec::new();
        for region in (0..20).cycle().take(100_000) {
            tickets.extend(table.admit_request(START, RegionId(region), "a", 1));
        }
        assert!(tickets.len() <= 6000);
        assert!(table.get_credit(START, REGION, "a", 0).is_err());
        assert!(table.get_credit(START, RegionId(20), "a", 0).unwrap() >= 250);
        assert!(table.get_credit(START, REGION, "b", 0).unwrap() >= 3000);
    }

    #[test]
    fn overtaken_requests_take_no_credit() {
        let mut table = create_table(10, 1000);
        let mut tickets = fill_flow(&mut table, START, REGION, "a");
        table.release_ticket(START, tickets.pop().unwrap(), false);
        assert_eq!(table.get_credit(START, REGION, "a", 0), Ok(1));
        table.release_ticket(START, tickets.pop().unwrap(), true);
        assert_eq!(table.get_credit(START, REGION, "a", 0), Ok(9));
    }

    #[test]
    fn silent_region_is_reported_as_unavailable() {
        let mut table = create_table(10, 1000);
        let _tickets = fill_flow(&mut table, START, REGION, "a");
        let get_error = |delay| table.get_credit(START + delay, REGION, "a", 0).unwrap_err();
        let (region, retry_after) = (REGION, STALL_TIMEOUT / 4);
        assert_eq!(
            get_error(STALL_TIMEOUT / 2),
            RequestError::NotAdmitted {
                region,
                retry_after
            }
        );
        assert_eq!(get_error(STALL_TIMEOUT), RequestError::Overloaded);
    }

    #[test]
    fn idle_flows_are_removed() {
        let mut table = create_table(10, 1000);
        for index in 0..2 * MAX_IDLE_FLOW_COUNT {
            let ticket = table.admit_request(START, REGION, &index.to_string(), 1);
            table.release_ticket(START, ticket.unwrap(), true);
        }
        assert_eq!(table.callers.len(), MAX_IDLE_FLOW_COUNT);
        (1..=2).for_each(|index| table.remove_idle_flows(START + SWEEP_INTERVAL * index));
        assert_eq!((table.callers.len(), table.flow_count), (0, 0));
    }
}
