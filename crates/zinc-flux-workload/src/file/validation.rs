//! Range and consistency checks of a workload.
//!
//! Invariant: every error names the key, its value and the violated condition.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::RangeInclusive;

use super::fault::TARGET_KEYS;
use super::{Coordinates, Fault, FaultKind, FaultTarget, PlayerSettings, Workload, WorkloadError};
use crate::check::Correctness;

type Validation = Result<(), WorkloadError>;

const TIME_RANGE: RangeInclusive<f64> = 0.0..=1e7;
const POSITIVE_TIME_RANGE: RangeInclusive<f64> = 0.001..=1e7;
const FRACTION_RANGE: RangeInclusive<f64> = 0.0..=1.0;
const PERCENT_RANGE: RangeInclusive<f64> = 0.0..=100.0;
const FACTOR_RANGE: RangeInclusive<f64> = 0.0..=1e6;
const TICK_HZ_RANGE: RangeInclusive<f64> = 0.001..=1000.0;
const FRACTION_SUM_TOLERANCE: f64 = 1e-6;

fn require(is_valid: bool, key: &str, value: impl Debug, requirement: &str) -> Validation {
    if is_valid {
        return Ok(());
    }
    Err(WorkloadError::Value {
        key: key.to_owned(),
        value: format!("{value:?}"),
        requirement: requirement.to_owned(),
    })
}

fn require_within<T: PartialOrd + Debug>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Validation {
    let requirement = format!("between {:?} and {:?}", range.start(), range.end());
    require(range.contains(&value), key, value, &requirement)
}

fn require_subrange<T: PartialOrd + Debug>(
    key: &str,
    value: [T; 2],
    range: RangeInclusive<T>,
) -> Validation {
    let is_valid = value[0] <= value[1] && value.iter().all(|limit| range.contains(limit));
    let requirement = format!(
        "an ascending pair between {:?} and {:?}",
        range.start(),
        range.end()
    );
    require(is_valid, key, value, &requirement)
}

/// Prefixes the key of a failed validation with `table`.
fn qualify_key(table: &str, mut validation: Validation) -> Validation {
    if let Err(WorkloadError::Value { key, .. }) = &mut validation {
        *key = format!("{table}.{key}");
    }
    validation
}

fn validate_each<T>(
    key: &str,
    elements: &[T],
    mut validate: impl FnMut(&T) -> Validation,
) -> Validation {
    (elements.iter().enumerate())
        .try_for_each(|(index, element)| qualify_key(&format!("{key}.{index}"), validate(element)))
}

impl Workload {
    /// Checks every value's range and the consistency between values.
    pub fn validate(&self) -> Result<(), WorkloadError> {
        qualify_key("run", self.validate_run())?;
        qualify_key("deployment", self.validate_deployment())?;
        qualify_key("world", self.validate_world())?;
        validate_each("deployment.pins", &self.deployment.pins, |pin| {
            self.validate_coordinates("region", pin.region)?;
            require_within(
                "node_index",
                pin.node_index,
                0..=self.deployment.node_count - 1,
            )
        })?;
        qualify_key("ticks", self.validate_ticks())?;
        qualify_key("border_activity", self.validate_tiers())?;
        require_within("escrow.bound_s", self.escrow.bound_s, TIME_RANGE)?;
        self.validate_quantities()?;
        self.validate_hot_clusters()?;
        if let Some(players) = &self.players {
            qualify_key("players", self.validate_players(players))?;
        }
        validate_each("faults", &self.faults, |fault| {
            require_within("at_s", fault.at_s, TIME_RANGE)?;
            self.validate_fault_target(fault)?;
            self.validate_fault_kind(fault.kind)
        })?;
        qualify_key("expected", self.validate_expected())
    }

    fn validate_run(&self) -> Validation {
        require_within("seed", self.run.seed, 0..=i64::MAX as u64)?;
        require_within("warmup_s", self.run.warmup_s, TIME_RANGE)?;
        require_within("duration_s", self.run.duration_s, POSITIVE_TIME_RANGE)?;
        require_within("drain_timeout_s", self.run.drain_timeout_s, TIME_RANGE)?;
        require_within(
            "audit_interval_s",
            self.run.audit_interval_s,
            POSITIVE_TIME_RANGE,
        )
    }

    fn validate_deployment(&self) -> Validation {
        let deployment = &self.deployment;
        let node_count = deployment.node_count;
        require_within(
            "round_trip_ms",
            deployment.round_trip_ms.unwrap_or(0.0),
            TIME_RANGE,
        )?;
        require_within("node_count", node_count, 1..=100_000)?;
        let (member_key, member_count) = match deployment.storage_node_count {
            Some(count) => ("storage_node_count", count),
            None => ("node_count", node_count),
        };
        require_within(
            "storage_node_count",
            deployment.storage_node_count.unwrap_or(1),
            1..=10_000,
        )?;
        require(
            member_count != 2,
            member_key,
            member_count,
            "1 or at least 3",
        )?;
        require_within(
            "nodes_per_machine",
            deployment.nodes_per_machine,
            1..=100_000,
        )?;
        require(
            member_count == 1 || deployment.get_machine_count() >= 3,
            "nodes_per_machine",
            deployment.nodes_per_machine,
            &format!("small enough that node_count {node_count} spans 3 machines"),
        )?;
        require_within(
            "machines_per_rack",
            deployment.machines_per_rack.unwrap_or(1),
            1..=100_000,
        )
    }

    fn validate_world(&self) -> Validation {
        let world = &self.world;
        // Below 3, two of a region's six neighbors would be the same region.
        require_within("column_count", world.column_count, 3..=1000)?;
        require_within("row_count", world.row_count, 3..=1000)?;
        require_within("cells_per_region", world.cells_per_region, 1..=1 << 24)?;
        require_within("cells_per_border", world.cells_per_border, 1..=1 << 20)?;
        require_within(
            "interior_change_fraction",
            world.interior_change_fraction,
            FRACTION_RANGE,
        )?;
        let region_count = world.column_count * world.row_count;
        for (key, stated, calculated) in [
            ("region_count", world.region_count, region_count),
            ("border_count", world.border_count, 3 * region_count),
        ] {
            let stated = stated.unwrap_or(calculated);
            let requirement = format!("{calculated} for this column_count and row_count");
            require(stated == calculated, key, stated, &requirement)?;
        }
        Ok(())
    }

    fn validate_ticks(&self) -> Validation {
        let ticks = &self.ticks;
        require_within("default_hz", ticks.default_hz, TICK_HZ_RANGE)?;
        require_within("slow_hz", ticks.slow_hz, TICK_HZ_RANGE)?;
        for &row in &ticks.slow_rows {
            require_within("slow_rows", row, 0..=self.world.row_count - 1)?;
        }
        require_within("clock_drift_ppm", ticks.clock_drift_ppm, 0.0..=500_000.0)?;
        require_within("clock_offset_ms", ticks.clock_offset_ms, 0.0..=1e11)
    }

    fn validate_tiers(&self) -> Validation {
        let tiers = &self.border_activity.tiers;
        require_within("tiers (count)", tiers.len(), 1..=256)?;
        validate_each("tiers", tiers, |tier| {
            require_within("link_fraction", tier.link_fraction, FRACTION_RANGE)?;
            require_within("active_fraction", tier.active_fraction, FRACTION_RANGE)
        })?;
        let sum: f64 = tiers.iter().map(|tier| tier.link_fraction).sum();
        require(
            (sum - 1.0).abs() <= FRACTION_SUM_TOLERANCE,
            "tiers (sum of link_fraction)",
            sum,
            "1",
        )
    }

    fn validate_quantities(&self) -> Validation {
        require_within("quantities (count)", self.quantities.len(), 1..=4096)?;
        let mut names = BTreeSet::new();
        validate_each("quantities", &self.quantities, |group| {
            require(
                names.insert(group.name.clone()),
                "name",
                &group.name,
                "unique",
            )?;
            require_within("quantity_count", group.quantity_count, 1..=4096)?;
            require_within("source_fraction", group.source_fraction, FRACTION_RANGE)?;
            let cell_count = self.world.cells_per_region;
            let is_square = cell_count >= 4 && cell_count.isqrt().pow(2) == cell_count;
            let requirement =
                format!("absent, because cells_per_region {cell_count} is no square of 2 or more");
            require(
                group.flow.is_none() || is_square,
                "flow",
                group.flow,
                &requirement,
            )?;
            require_subrange("initial_cell_range", group.initial_cell_range, 0..=1 << 62)?;
            require_subrange(
                "transfer_amount_range",
                group.transfer_amount_range,
                1..=1 << 62,
            )
        })
    }

    fn validate_hot_clusters(&self) -> Validation {
        validate_each("hot_clusters", &self.hot_clusters, |cluster| {
            require_within("tick_hz", cluster.tick_hz, TICK_HZ_RANGE)?;
            require_within("player_fraction", cluster.player_fraction, FRACTION_RANGE)?;
            let times: Vec<f64> = cluster
                .waypoints
                .iter()
                .map(|waypoint| waypoint.at_s)
                .collect();
            let is_ordered = !times.is_empty() && times.is_sorted();
            require(
                is_ordered,
                "waypoints (at_s)",
                times,
                "non-empty and ascending",
            )?;
            validate_each("waypoints", &cluster.waypoints, |waypoint| {
                require_within("at_s", waypoint.at_s, TIME_RANGE)?;
                self.validate_coordinates("center", waypoint.center)
            })
        })?;
        let sum: f64 = self
            .hot_clusters
            .iter()
            .map(|cluster| cluster.player_fraction)
            .sum();
        require(
            sum <= 1.0 + FRACTION_SUM_TOLERANCE,
            "hot_clusters (sum of player_fraction)",
            sum,
            "at most 1",
        )
    }

    fn validate_coordinates(&self, key: &str, coordinates: Coordinates) -> Validation {
        let limits = [self.world.column_count, self.world.row_count];
        let is_inside = coordinates[0] < limits[0] && coordinates[1] < limits[1];
        require(
            is_inside,
            key,
            coordinates,
            &format!("below [column_count, row_count] = {limits:?}"),
        )
    }

    fn validate_players(&self, players: &PlayerSettings) -> Validation {
        require_within("player_count", players.player_count, 0..=100_000_000)?;
        let offline_count = players.offline_account_count;
        require_within("offline_account_count", offline_count, 0..=1_000_000_000)?;
        let max_state_bytes = zinc_flux_ledger::limits::MAX_STATE_VALUE_BYTES as u32;
        require_within("state_bytes", players.state_bytes, 0..=max_state_bytes)?;
        require_within(
            "commands_per_player_per_s",
            players.commands_per_player_per_s,
            FACTOR_RANGE,
        )?;
        require_within(
            "region_zipf_exponent",
            players.region_zipf_exponent,
            0.0..=100.0,
        )?;
        require_within(
            "client_count",
            players.client_count.unwrap_or(1),
            1..=10_000,
        )?;
        let mix = players.command_mix;
        require_within("command_mix.mine", mix.mine, FACTOR_RANGE)?;
        require_within("command_mix.deposit", mix.deposit, FACTOR_RANGE)?;
        require_within("command_mix.carry", mix.carry, FACTOR_RANGE)?;
        require_within("command_mix.transfer", mix.transfer, FACTOR_RANGE)?;
        require_within("command_mix.trade", mix.trade, FACTOR_RANGE)?;
        require_within("command_mix.teleport", mix.teleport, FACTOR_RANGE)?;
        let sum = mix.sum_weights();
        require(sum > 0.0, "command_mix (sum)", sum, "positive")?;
        require_within("retry_timeout_ms", players.retry_timeout_ms, 1.0..=1e7)?;
        require_within(
            "duplicate_command_fraction",
            players.duplicate_command_fraction,
            FRACTION_RANGE,
        )?;
        let cell_count = players.contended_cell_count_per_region.unwrap_or(0);
        require_within(
            "contended_cell_count_per_region",
            cell_count,
            0..=self.world.cells_per_region,
        )?;
        let fraction = players.contended_command_fraction.unwrap_or(0.0);
        require_within("contended_command_fraction", fraction, FRACTION_RANGE)?;
        require_within(
            "launch_duration_s",
            players.launch_duration_s.unwrap_or(0.0),
            0.0..=self.run.warmup_s + self.run.duration_s,
        )?;
        require(
            !players.sends_through_followers || self.deployment.get_member_count() > 1,
            "sends_through_followers",
            true,
            "false if the cluster has one node",
        )?;
        require_within("quiet_groups (count)", players.quiet_groups.len(), 0..=100)?;
        let mut names = BTreeSet::new();
        validate_each("quiet_groups", &players.quiet_groups, |group| {
            require(
                names.insert(group.name.clone()),
                "name",
                &group.name,
                "unique",
            )?;
            self.validate_coordinates("region", group.region)?;
            require_within("player_count", group.player_count, 1..=100_000_000)?;
            let rate = group.commands_per_player_per_s;
            require_within("commands_per_player_per_s", rate, FACTOR_RANGE)
        })?;
        validate_each("bursts", &players.bursts, |burst| {
            require_within("at_s", burst.at_s, TIME_RANGE)?;
            require_within("duration_s", burst.duration_s, TIME_RANGE)?;
            require_within("rate_multiplier", burst.rate_multiplier, FACTOR_RANGE)
        })
    }

    fn validate_node_range(&self, key: &str, range: [u32; 2]) -> Validation {
        require_subrange(key, range, 0..=self.deployment.get_process_count() - 1)
    }

    fn validate_fault_target(&self, fault: &Fault) -> Validation {
        let last_node = self.deployment.get_process_count() - 1;
        let last_machine = self.deployment.get_machine_count() - 1;
        let is_partition = matches!(
            fault.kind,
            FaultKind::Partition { .. } | FaultKind::OneWayPartition { .. }
        );
        require(
            !matches!(
                fault.kind,
                FaultKind::SlowPhysics { .. } | FaultKind::CrashingPhysics { .. }
            ) || matches!(fault.target, Some(FaultTarget::OwnerOfRegion(_))),
            "target",
            fault.target,
            "owner_of_region, which names the region of the physics",
        )?;
        let Some(target) = fault.target else {
            let has_default = matches!(
                fault.kind,
                FaultKind::RollingRestart { .. } | FaultKind::NetworkDegradation(_)
            );
            return require(
                is_partition || has_default,
                "target",
                fault.target,
                &format!("one of {TARGET_KEYS:?}"),
            );
        };
        require(
            !is_partition,
            "target",
            target,
            "absent: a partition has its own node ranges",
        )?;
        match target {
            FaultTarget::NodeIndex(node) => require_within("node_index", node, 0..=last_node),
            FaultTarget::NodeRange(range) => self.validate_node_range("node_range", range),
            FaultTarget::MachineIndex(machine) => {
                require_within("machine_index", machine, 0..=last_machine)
            }
            FaultTarget::RackIndex(rack) => match self.deployment.machines_per_rack {
                Some(length) => require_within("rack_index", rack, 0..=last_machine / length),
                None => require(
                    false,
                    "rack_index",
                    rack,
                    "used with deployment.machines_per_rack",
                ),
            },
            FaultTarget::OwnerOfRegion(region) => {
                self.validate_coordinates("owner_of_region", region)
            }
            FaultTarget::MachineOfRegion(region) => {
                self.validate_coordinates("machine_of_region", region)
            }
        }
    }

    fn validate_fault_kind(&self, kind: FaultKind) -> Validation {
        require_within(
            "duration_s or restart_after_s",
            kind.get_duration_s(),
            TIME_RANGE,
        )?;
        match kind {
            FaultKind::DiskRollback { age_s, .. } => require_within("age_s", age_s, TIME_RANGE),
            FaultKind::DiskLatency {
                added_sync_latency_ms,
                ..
            } => require_within("added_sync_latency_ms", added_sync_latency_ms, TIME_RANGE),
            FaultKind::CpuSteal {
                percent,
                max_pause_ms,
                ..
            } => {
                require_within("percent", percent, 0.1..=99.0)?;
                require_within("max_pause_ms", max_pause_ms, 1.0..=1e5)
            }
            FaultKind::SlowPhysics {
                added_tick_cost_ms, ..
            } => require_within("added_tick_cost_ms", added_tick_cost_ms, 0.0..=1e4),
            FaultKind::RollingRestart { interval_s, .. } => {
                require_within("interval_s", interval_s, TIME_RANGE)
            }
            FaultKind::Partition {
                isolated_node_range,
                ..
            } => self.validate_node_range("isolated_node_range", isolated_node_range),
            FaultKind::OneWayPartition {
                source_node_range,
                destination_node_range,
                ..
            } => {
                self.validate_node_range("source_node_range", source_node_range)?;
                self.validate_node_range("destination_node_range", destination_node_range)
            }
            FaultKind::NetworkDegradation(degradation) => {
                require_within("loss_percent", degradation.loss_percent, PERCENT_RANGE)?;
                require_within(
                    "duplicate_percent",
                    degradation.duplicate_percent,
                    0.0..=1000.0,
                )?;
                require_within(
                    "reorder_percent",
                    degradation.reorder_percent,
                    PERCENT_RANGE,
                )?;
                require_within("jitter_ms", degradation.jitter_ms, TIME_RANGE)
            }
            FaultKind::WallClockStep { step_ms } => {
                require_within("step_ms", step_ms, -1e12..=1e12)
            }
            _ => Ok(()),
        }
    }

    fn validate_expected(&self) -> Validation {
        let names = Correctness::default().list_fields().map(|(name, _)| name);
        for (name, value) in &self.expected.correctness {
            let requirement = format!("a known key; the correctness fields are {names:?}");
            require(names.contains(&name.as_str()), name, value, &requirement)?;
        }
        if let Some(window) = self.expected.fault_free_window_s {
            let duration_s = self.run.duration_s;
            require_subrange("fault_free_window_s", window, TIME_RANGE)?;
            let requirement = format!("non-empty and start before run.duration_s {duration_s}");
            require(
                window[0] < window[1].min(duration_s),
                "fault_free_window_s",
                window,
                &requirement,
            )?;
        }
        let pause_ms = self
            .expected
            .maximum_pause_after_machine_loss_ms
            .unwrap_or(0.0);
        require_within("maximum_pause_after_machine_loss_ms", pause_ms, TIME_RANGE)
    }
}
