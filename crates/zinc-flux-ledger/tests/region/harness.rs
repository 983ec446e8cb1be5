//! A world in virtual time in which the test controls every commit and every frame.

use std::collections::VecDeque;
use std::time::Duration;

use zinc_flux_ledger::audit::{AuditResult, AuditVerdict, audit_cut};
use zinc_flux_ledger::*;

pub const ORE: QuantityId = QuantityId(0);
pub const WATER: QuantityId = QuantityId(1);
/// Shares a checkpoint group with `WATER`.
pub const HEAT: QuantityId = QuantityId(2);
/// The only border in a world of two regions.
pub const LINK: LinkId = LinkId(0);
pub const PLAYER: AccountId = AccountId(42);
pub const CELL_COUNT: usize = 8;
pub const INITIAL_BALANCE: u64 = 1000;
pub const BOUND: u64 = 2000;
/// Both sides of every border. Pairs 2 and 3 share a cell.
pub const BORDER_CELLS: [u32; 4] = [0, 1, 2, 2];
pub const UNIX_TIME_MS: u64 = 1_700_000_000_000;

/// Defines region `id` of a complete graph.
pub fn define_region(id: usize, region_count: usize) -> RegionDefinition {
    let define_quantity = |(name, checkpoint_group)| QuantityDefinition {
        checkpoint_group,
        ..QuantityDefinition::new(name)
    };
    let links = (0..region_count)
        .filter(|&peer| peer != id)
        .map(|peer| LinkDefinition {
            peer: RegionId(peer as u32),
            local_cells: BORDER_CELLS.to_vec(),
            peer_cells: BORDER_CELLS.to_vec(),
            bounds: vec![BOUND; 3],
        });
    RegionDefinition {
        id: RegionId(id as u32),
        cell_count: CELL_COUNT as u32,
        tick_rate: TickRate::from_hz(60.0).unwrap(),
        quantities: [("ore", 0), ("water", 1), ("heat", 1)]
            .map(define_quantity)
            .to_vec(),
        links: links.collect(),
        host_parameters: Default::default(),
    }
}

pub fn attach_bound(registry: &[QuantityDefinition], bound: u64) -> Vec<(QuantityDefinition, u64)> {
    registry
        .iter()
        .map(|definition| (definition.clone(), bound))
        .collect()
}

pub fn build_command(number: u64, operations: &[Operation]) -> Command {
    Command {
        key: CommandKey::new(UNIX_TIME_MS, number.into()),
        caller: "test".to_owned(),
        operations: operations.to_vec(),
    }
}

pub fn mine_ore(cell: u32, amount: u64) -> Operation {
    Operation::Move {
        from: Location::Cell(cell),
        to: Location::Account(PLAYER),
        quantity: ORE,
        amount,
    }
}

pub fn create_ore(to: Location, amount: u64) -> Operation {
    Operation::Source {
        to,
        quantity: ORE,
        amount,
        reason: "reward".to_owned(),
    }
}

pub fn carry_player(to_region: u32) -> Operation {
    Operation::Carry {
        account: PLAYER,
        to_region: RegionId(to_region),
    }
}

pub fn put_entry(key: &str, value: &[u8], expected_version: Option<u64>) -> Operation {
    Operation::Put {
        account: Some(PLAYER),
        key: key.to_owned(),
        value: value.to_vec().into(),
        expected_version,
    }
}

/// Sends ore on `LINK` and returns the accepted amounts.
pub fn send_ore(tick: &mut OpenTick, amounts: [u64; 4]) -> [u64; 4] {
    let mut accepted_amounts = [0; 4];
    let summary = tick
        .send(LINK, ORE, &amounts, &mut accepted_amounts)
        .unwrap();
    assert_eq!(summary.accepted_total, accepted_amounts.iter().sum::<u64>());
    accepted_amounts
}

pub struct Region {
    pub state: RegionState,
    pub exchange: LinkExchange,
    pub uncommitted_records: VecDeque<Vec<u8>>,
    /// One element per uncommitted record.
    deferrable_records: VecDeque<Option<DeferrableRecord>>,
    /// The committed records that `state` lacks.
    pub backlog: Vec<Vec<u8>>,
    leader: Option<Box<RegionLeader>>,
    config: LedgerConfig,
    command_count: u64,
    now: Duration,
}

impl Region {
    /// There is no registry, so every leader has a claim on each ID up to `PLAYER`.
    pub fn new(state: RegionState, config: LedgerConfig) -> Self {
        let mut leader = Box::new(RegionLeader::new(&state, config));
        (0..=PLAYER.0).for_each(|id| leader.add_claim(AccountId(id), false));
        Self {
            exchange: LinkExchange::new(&state, config, 1),
            leader: Some(leader),
            uncommitted_records: VecDeque::new(),
            deferrable_records: VecDeque::new(),
            backlog: Vec::new(),
            state,
            config,
            command_count: 0,
            now: Duration::ZERO,
        }
    }

    pub fn get_leader(&mut self) -> &mut RegionLeader {
        self.leader.as_mut().unwrap()
    }

    pub fn run_tick<T>(&mut self, physics: impl FnOnce(&mut OpenTick) -> T) -> T {
        let mut tick = OpenTick::begin(self.leader.take().unwrap(), &mut self.exchange, self.now);
        let result = physics(&mut tick);
        let tick = tick.seal();
        self.deferrable_records
            .push_back(tick.get_deferrable_record());
        let (leader, record) = tick.finish(&mut self.exchange);
        self.leader = Some(leader);
        self.uncommitted_records.push_back(record.to_vec());
        result
    }

    pub fn run_and_roll_back_tick<T>(&mut self, physics: impl FnOnce(&mut OpenTick) -> T) -> T {
        let mut tick = OpenTick::begin(self.leader.take().unwrap(), &mut self.exchange, self.now);
        let result = physics(&mut tick);
        self.leader = Some(tick.roll_back());
        result
    }

    pub fn commit_tick<T>(&mut self, physics: impl FnOnce(&mut OpenTick) -> T) -> T {
        let result = self.run_tick(physics);
        self.commit_all();
        result
    }

    pub fn commit_send(&mut self, amounts: [u64; 4]) -> [u64; 4] {
        self.commit_tick(|tick| send_ore(tick, amounts))
    }

    /// Commits `operations` under a new key.
    pub fn commit_command(
        &mut self,
        operations: &[Operation],
    ) -> Result<Vec<OperationOutput>, Refusal> {
        self.command_count += 1;
        let command = build_command(self.command_count << 32, operations);
        let reply = self
            .get_leader()
            .execute_command(&command, UNIX_TIME_MS)
            .unwrap();
        self.commit_all();
        match reply.outcome {
            CommandOutcome::Applied { outputs } => Ok(outputs),
            CommandOutcome::Refused { refusal, .. } => Err(refusal),
        }
    }

    /// Lets the leader use the received acknowledgements without logging them, as in format 2.
    pub fn discard_acknowledgements(&mut self) {
        let leader = self.leader.as_mut().unwrap();
        leader.drain_closed_links(&mut self.exchange);
        leader.take_record();
    }

    /// Seals the open record, with any urgent input.
    pub fn propose_record(&mut self) {
        let leader = self.leader.as_mut().unwrap();
        if leader.has_urgent_input(&self.exchange) {
            leader.apply_urgent_input(&mut self.exchange);
            assert!(
                !leader.has_urgent_input(&self.exchange),
                "urgent input was not consumed"
            );
        }
        leader.raise_wake_level(&self.exchange, self.now);
        let deferrable_record = leader.get_deferrable_record();
        if let Some(record) = leader.take_record() {
            self.uncommitted_records.push_back(record.to_vec());
            self.deferrable_records.push_back(deferrable_record);
        }
    }

    pub fn commit_record(&mut self) -> Option<AppliedRecord> {
        let record = self.uncommitted_records.pop_front()?;
        self.deferrable_records.pop_front();
        self.apply_backlog();
        Some(self.apply_record(&record))
    }

    /// Commits the oldest record without applying it, if it is deferrable. Returns whether it is.
    pub fn defer_record(&mut self) -> bool {
        let Some(Some(record)) = self
            .deferrable_records
            .pop_front_if(|record| record.is_some())
        else {
            return false;
        };
        self.backlog.extend(self.uncommitted_records.pop_front());
        let index = self.state.get_applied_index() + self.backlog.len() as u64;
        self.exchange
            .commit_deferred_record(&self.state, index, record);
        true
    }

    pub fn apply_backlog(&mut self) {
        for record in std::mem::take(&mut self.backlog) {
            self.apply_record(&record);
        }
    }

    fn apply_record(&mut self, record: &[u8]) -> AppliedRecord {
        let index = self.state.get_applied_index() + 1;
        self.state.apply_record(index, record).unwrap()
    }

    pub fn commit_all(&mut self) {
        self.propose_record();
        while self.commit_record().is_some() {}
    }

    /// Discards everything uncommitted and elects a replica that starts from a snapshot.
    pub fn fail_over(&mut self) {
        self.apply_backlog();
        self.restore_snapshot(&self.state.encode_snapshot());
    }

    pub fn restore_snapshot(&mut self, snapshot: &[u8]) {
        self.state = RegionState::decode_snapshot(snapshot).unwrap();
        self.elect_replica();
    }

    /// Discards everything uncommitted and elects a replica that has the committed state.
    pub fn elect_replica(&mut self) {
        let state = self.state.clone();
        *self = Self {
            command_count: self.command_count,
            now: self.now,
            ..Self::new(state, self.config)
        };
    }

    pub fn get_ore(&self) -> Vec<u64> {
        self.state.get_cells(ORE).unwrap()
    }

    pub fn get_player_ore(&self) -> Option<u64> {
        self.state
            .get_accounts()
            .get(&PLAYER)
            .map(|account| account.get_balance(ORE))
    }

    pub fn get_status(&self) -> LinkStatus {
        self.exchange.get_link_status(&self.state, LINK)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
    pub is_retransmission: bool,
}

pub struct World {
    pub regions: Vec<Region>,
    pub now: Duration,
    pub epoch: u64,
}

impl World {
    /// Creates two connected regions with the default settings.
    pub fn create_pair() -> Self {
        Self::new(2, LedgerConfig::default())
    }

    pub fn new(region_count: usize, config: LedgerConfig) -> Self {
        let regions = (0..region_count).map(|id| {
            let columns = vec![vec![INITIAL_BALANCE; CELL_COUNT]; 3];
            let contents = RegionContents {
                columns,
                ..RegionContents::default()
            };
            Region::new(
                RegionState::new(&define_region(id, region_count), contents).unwrap(),
                config,
            )
        });
        let mut world = Self {
            regions: regions.collect(),
            now: Duration::ZERO,
            epoch: 0,
        };
        world.exchange_until_idle();
        world
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.regions
            .iter_mut()
            .for_each(|region| region.now = self.now);
    }

    pub fn poll_frames(&mut self, from: usize) -> Vec<Packet> {
        let Region {
            state, exchange, ..
        } = &mut self.regions[from];
        let packets = std::iter::from_fn(|| {
            let mut bytes = Vec::new();
            let OutgoingFrame {
                peer,
                is_retransmission,
                ..
            } = exchange.poll_frame(self.now, state, &mut bytes)?;
            Some(Packet {
                from,
                to: peer.0 as usize,
                bytes,
                is_retransmission,
            })
        });
        let packets = packets.collect();
        assert!(
            exchange
                .get_next_timeout()
                .is_none_or(|time| time > self.now),
            "a timer is overdue"
        );
        packets
    }

    pub fn deliver_frames(&mut self, packets: &[Packet]) {
        for packet in packets {
            let Region {
                state, exchange, ..
            } = &mut self.regions[packet.to];
            exchange
                .handle_frame(self.now, state, RegionId(packet.from as u32), &packet.bytes)
                .unwrap();
        }
    }

    /// Commits and delivers until no frame is due, without ticking. Returns the delivered frames.
    pub fn exchange_until_idle(&mut self) -> Vec<Packet> {
        let mut delivered = Vec::new();
        for _ in 0..20 {
            let previous_count = delivered.len();
            for from in 0..self.regions.len() {
                self.regions[from].commit_all();
                let packets = self.poll_frames(from);
                self.deliver_frames(&packets);
                delivered.extend(packets);
            }
            if delivered.len() == previous_count {
                return delivered;
            }
        }
        panic!("the regions answer each other without end");
    }

    /// Runs empty ticks and delivers all frames for two seconds.
    pub fn drain_escrow(&mut self) {
        for _ in 0..20 {
            self.advance_time(Duration::from_millis(100));
            self.regions
                .iter_mut()
                .for_each(|region| region.run_tick(|_| ()));
            self.exchange_until_idle();
        }
    }

    pub fn create_marker(&mut self, retains_state: bool) -> CutMarker {
        self.epoch += 1;
        CutMarker {
            epoch: self.epoch,
            retains_state,
        }
    }

    /// Audits the latest epoch from the cuts that the regions have.
    pub fn collect_audit(&self) -> AuditResult {
        let find_report =
            |region: &Region| Some((*region.state.get_cut(self.epoch).ok()?.report).clone());
        audit_cut(
            self.epoch,
            &self.regions.iter().map(find_report).collect::<Vec<_>>(),
            &[],
        )
    }

    pub fn run_audit(&mut self) -> AuditResult {
        let marker = self.create_marker(false);
        for region in &mut self.regions {
            region.get_leader().append_marker(marker);
            region.commit_all();
        }
        self.collect_audit()
    }

    #[track_caller]
    pub fn assert_balanced(&mut self) {
        let result = self.run_audit();
        assert_eq!(
            result.verdict,
            AuditVerdict::Balanced,
            "{:?}",
            result.violations
        );
    }
}

/// Returns the range between a clock at `unix_time_ms` and one that differs by `error_ms`.
pub fn build_time_range(unix_time_ms: u64, error_ms: i64) -> std::ops::RangeInclusive<u64> {
    let other_time_ms = unix_time_ms.saturating_add_signed(error_ms);
    unix_time_ms.min(other_time_ms)..=unix_time_ms.max(other_time_ms)
}
