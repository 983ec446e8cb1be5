//! Tests of regions and links through the public API, without replication or I/O.

mod accounts;
mod border_rule;
mod checkpoints;
mod commands;
mod cuts;
mod decoders;
mod deferred_records;
mod field_failover;
mod field_model;
mod harness;
mod history;
mod keys;
mod lanes;
mod link_bounds;
mod links;
mod migration;
mod offer_ids;
mod overdrafts;
mod parcels;
mod random_schedules;
mod receipts;
mod reconciliation;
mod replay;
mod ticks;
mod timing;
mod topology;
