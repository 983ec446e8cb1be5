//! Measures the synced write and the round trip that bound a commit on this host.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use zinc_flux_workload::Plan;
use zinc_flux_workload::history::{HardwareLatencies, to_microseconds};

const SAMPLE_COUNT: usize = 200;
/// Lets the disk and the CPU become idle between samples, as they do between ticks.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
const RECORD: [u8; 4096] = [1; 4096];

/// Returns the median and the p99 of the duration of `operation`.
fn time_operation(mut operation: impl FnMut() -> io::Result<()>) -> io::Result<[u64; 2]> {
    // The first call allocates.
    operation()?;
    let mut durations_us = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        thread::sleep(SAMPLE_INTERVAL);
        let start_time = Instant::now();
        operation()?;
        durations_us.push(to_microseconds(start_time.elapsed()));
    }
    durations_us.sort_unstable();
    Ok([50, 99].map(|percent| durations_us[SAMPLE_COUNT * percent / 100 - 1]))
}

/// Writes a temporary file in `directory`, and echoes a record on the loopback interface.
pub fn measure_hardware(plan: &Plan, directory: &Path) -> io::Result<HardwareLatencies> {
    let path = directory.join("sync-probe");
    let file = File::create_new(&path)?;
    let sync_us = time_operation(|| {
        file.write_all_at(&RECORD, 0)
            .and_then(|()| file.sync_data())
    })?;
    fs::remove_file(path)?;

    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut client = TcpStream::connect(listener.local_addr()?)?;
    let (server, _) = listener.accept()?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    // It ends when `client` is dropped.
    thread::spawn(move || io::copy(&mut &server, &mut &server));
    let mut reply = RECORD;
    let loopback_us = time_operation(|| {
        client
            .write_all(&RECORD)
            .and_then(|()| client.read_exact(&mut reply))
    })?;
    let injected_us = (plan.workload.deployment.round_trip_ms.unwrap_or(0.0) * 1e3) as u64;
    Ok(HardwareLatencies {
        sync_us,
        round_trip_us: loopback_us.map(|time_us| time_us + injected_us),
    })
}
