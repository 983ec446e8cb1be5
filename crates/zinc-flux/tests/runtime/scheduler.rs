//! The scheduler under faulty physics.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use zinc_flux::storage::SimulatedFileSystem;
use zinc_flux::*;

use crate::support::*;

/// Calls `inject_fault` in the first tick, and checks that every region ticks afterwards.
fn check_recovery(inject_fault: impl Fn(&mut Tick) + Send + Sync + 'static) {
    let node = start_embedded_world(Arc::new(SimulatedFileSystem::new()), Duration::from_secs(1));
    let has_failed = AtomicBool::new(false);
    let kernel = ExchangeKernel::new(move |tick| {
        if !has_failed.swap(true, Ordering::Relaxed) {
            // The audit's total would include this source if the tick were not rolled back.
            tick.apply_sources(ORE, "uncommitted", 0, &[1]).unwrap();
            inject_fault(tick);
        }
    });
    let scheduler = kernel.spawn_scheduler(&node, 1);
    kernel.wait_for_progress();
    check_conservation(&node);
    node.shut_down().unwrap();
    wait_until(|| scheduler.is_finished());
}

#[test]
fn panicking_tick_is_rolled_back() {
    check_recovery(|_| panic!("injected panic"));
}

#[test]
fn hung_tick_is_replaced() {
    let release = Arc::new(OnceLock::new());
    let kernel_release = release.clone();
    check_recovery(move |_| *kernel_release.wait());
    release.set(()).unwrap();
}

#[test]
fn regions_tick_concurrently_on_several_threads() {
    let node = start_embedded_world(Arc::new(SimulatedFileSystem::new()), 2 * TIMEOUT);
    let tick_count = AtomicUsize::new(0);
    let kernel = ExchangeKernel::new(move |_| {
        tick_count.fetch_add(1, Ordering::Relaxed);
        wait_until(|| tick_count.load(Ordering::Relaxed) >= 3);
    });
    kernel.spawn_scheduler(&node, 3);
    kernel.wait_for_progress();
    check_conservation(&node);
}
