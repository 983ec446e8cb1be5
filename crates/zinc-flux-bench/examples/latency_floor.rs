//! Measures the lowest border latency that a set of hosts allows, without the runtime.
//!
//! Invariant: each tick does only the steps that the durability rule requires: a timer, a synced
//! write on two of three hosts, and one message to a fourth. There is no physics, TLS or other load.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use clap::Parser;

const TICKS_PER_S: usize = 60;
const RECORD_BYTES: usize = 4096;
const FRAME_BYTES: usize = 512;
/// Covers the differences between the hosts' start times.
const MARGIN_TICK_COUNT: usize = 5 * TICKS_PER_S;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// Prints the Unix time and the latency of each tick, in microseconds. Start it on every host.
#[derive(Parser)]
struct Arguments {
    /// The names or addresses of at least four hosts, on a trusted network.
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<String>,
    /// This host's index in --hosts.
    #[arg(long)]
    host_index: usize,
    /// Host K listens on this port plus K.
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
    /// The directory for the temporary logs.
    #[arg(long, default_value = ".")]
    data_dir: PathBuf,
    /// The measured time.
    #[arg(long, default_value_t = 30)]
    duration_s: usize,
}

impl Arguments {
    fn get_address(&self, distance: usize) -> (&str, u16) {
        let index = (self.host_index + distance) % self.hosts.len();
        (&self.hosts[index], self.base_port + index as u16)
    }

    fn connect_to_peer(&self, distance: usize) -> anyhow::Result<TcpStream> {
        let (address, start_time) = (self.get_address(distance), Instant::now());
        let stream = loop {
            match TcpStream::connect(address) {
                Err(_) if start_time.elapsed() < CONNECT_TIMEOUT => {
                    thread::sleep(Duration::from_millis(100))
                }
                result => break result.with_context(|| format!("cannot reach {address:?}"))?,
            }
        };
        stream.set_nodelay(true)?;
        Ok(stream)
    }
}

/// The times of one frame; `arrival_us` is on the receiver's clock.
struct FrameTimes {
    scheduled_us: i64,
    send_us: i64,
    arrival_us: i64,
    reply_us: i64,
}

fn get_time_us() -> i64 {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    time.as_micros() as i64
}

fn sync_record(log: &File) -> io::Result<()> {
    log.write_all_at(&[1; RECORD_BYTES], 0)?;
    log.sync_data()
}

/// Replies to each message with the local time: to a record after its sync, to a frame at once.
fn serve_connection(mut stream: TcpStream, data_directory: &Path) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let log = tempfile::tempfile_in(data_directory)?;
    let mut message = [0; RECORD_BYTES];
    loop {
        stream.read_exact(&mut message[..FRAME_BYTES])?;
        if message[0] == 1 {
            stream.read_exact(&mut message[FRAME_BYTES..])?;
            sync_record(&log)?;
        }
        stream.write_all(&get_time_us().to_le_bytes())?;
    }
}

/// Sends `convert(index, remote_time_us)` to `sender` for each of `reply_count` replies.
fn forward_replies<T: Send + 'static>(
    stream: &TcpStream,
    reply_count: usize,
    sender: mpsc::Sender<T>,
    convert: fn(usize, i64) -> T,
) -> io::Result<()> {
    let mut stream = stream.try_clone()?;
    thread::spawn(move || {
        (0..reply_count).try_for_each(|index| {
            let mut reply = [0; size_of::<i64>()];
            stream.read_exact(&mut reply).ok()?;
            sender.send(convert(index, i64::from_le_bytes(reply))).ok()
        })
    });
    Ok(())
}

/// Runs `tick_count` ticks, or fewer if a peer exits first.
fn run_ticks(arguments: &Arguments, tick_count: usize) -> anyhow::Result<Vec<FrameTimes>> {
    let mut followers = [arguments.connect_to_peer(1)?, arguments.connect_to_peer(2)?];
    let mut neighbor = arguments.connect_to_peer(3)?;
    let log = tempfile::tempfile_in(&arguments.data_dir)?;
    let ((sync_sender, synced_ticks), (reply_sender, replies)) = (mpsc::channel(), mpsc::channel());
    for follower in &followers {
        forward_replies(follower, tick_count, sync_sender.clone(), |tick, _| tick)?;
    }
    forward_replies(&neighbor, tick_count, reply_sender, |_, arrival_us| {
        (arrival_us, get_time_us())
    })?;
    let start_us = get_time_us() + fastrand::i64(0..100_000);
    let get_scheduled_us = move |tick: usize| start_us + (tick * 1_000_000 / TICKS_PER_S) as i64;
    thread::spawn(move || {
        (0..tick_count).try_for_each(|tick| {
            let delay_us = (get_scheduled_us(tick) - get_time_us()).max(0);
            thread::sleep(Duration::from_micros(delay_us as u64));
            for follower in &mut followers {
                follower.write_all(&[1; RECORD_BYTES]).ok()?;
            }
            sync_record(&log).ok()?;
            sync_sender.send(tick).ok()
        })
    });
    let mut sync_counts = vec![0; tick_count];
    let committed_ticks = synced_ticks.iter().filter(|&tick| {
        sync_counts[tick] += 1;
        sync_counts[tick] == 2
    });
    let send_frame = |tick| {
        let send_us = get_time_us();
        neighbor.write_all(&[0; FRAME_BYTES]).ok()?;
        Some((get_scheduled_us(tick), send_us))
    };
    let sends: Vec<_> = committed_ticks.map_while(send_frame).collect();
    let frames =
        sends
            .into_iter()
            .zip(replies)
            .map(
                |((scheduled_us, send_us), (arrival_us, reply_us))| FrameTimes {
                    scheduled_us,
                    send_us,
                    arrival_us,
                    reply_us,
                },
            );
    Ok(frames.collect())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let (host_index, host_count) = (arguments.host_index, arguments.hosts.len());
    ensure!(
        host_count >= 4 && host_index < host_count,
        "--hosts has {host_count} elements; expected at least 4 and more than --host-index {host_index}"
    );
    let listener = TcpListener::bind(arguments.get_address(0))?;
    let data_directory = arguments.data_dir.clone();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let data_directory = data_directory.clone();
            thread::spawn(move || serve_connection(stream, &data_directory));
        }
    });
    let end_index = MARGIN_TICK_COUNT + arguments.duration_s * TICKS_PER_S;
    let frames = run_ticks(&arguments, end_index + MARGIN_TICK_COUNT)?;
    let measured_frames = frames.get(MARGIN_TICK_COUNT..end_index).with_context(|| {
        let tick_count = frames.len();
        format!("a peer or the disk failed after {tick_count} of {end_index} ticks")
    })?;
    let mut output = io::BufWriter::new(io::stdout());
    for frames in measured_frames.chunks(TICKS_PER_S) {
        // The shortest round trip of each second gives the offset between the two clocks.
        let fastest = frames
            .iter()
            .min_by_key(|frame| frame.reply_us - frame.send_us)
            .expect("a chunk is not empty");
        let offset_us = fastest.arrival_us - fastest.send_us.midpoint(fastest.reply_us);
        for frame in frames {
            let latency_us = frame.arrival_us - offset_us - frame.scheduled_us;
            writeln!(output, "{} {latency_us}", frame.scheduled_us)?;
        }
    }
    Ok(output.flush()?)
}
