//! A node whose log write blocks.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, mpsc};

use zinc_flux::storage::{FileSystem, SimulatedFileSystem, WritableFile};
use zinc_flux::*;

use crate::support::*;

#[derive(Default)]
struct WriteGate {
    /// Log writes block while it is held.
    lock: Mutex<()>,
    has_blocked_write: AtomicBool,
}

struct GatedFileSystem(SimulatedFileSystem, Arc<WriteGate>);

impl FileSystem for GatedFileSystem {
    fn lock_directory(&self) -> io::Result<Box<dyn Send>> {
        self.0.lock_directory()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        self.0.read_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        Ok(Box::new(GatedFile(self.0.open_file(name)?, self.1.clone())))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn spawn_task(&self, task: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        self.0.spawn_task(task)
    }
}

struct GatedFile(Box<dyn WritableFile>, Arc<WriteGate>);

impl WritableFile for GatedFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.1.lock.try_lock().is_err() {
            self.1.has_blocked_write.store(true, Ordering::SeqCst);
            drop(self.1.lock.lock());
        }
        self.0.write_at(offset, data)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}

#[test]
fn other_io_thread_serves_input_during_a_stalled_write() {
    let gate = Arc::new(WriteGate::default());
    let file_system = GatedFileSystem(SimulatedFileSystem::new(), gate.clone());
    let node = start_embedded_world(Arc::new(file_system), TIMEOUT);
    let region = RegionId(0);
    wait_until(|| node.begin_tick(region).is_ok());

    let gate_guard = gate.lock.lock().unwrap();
    node.begin_tick(region).unwrap().commit().unwrap();
    wait_until(|| gate.has_blocked_write.load(Ordering::SeqCst));
    // Only an I/O thread processes a batch of this size.
    let batch = node.begin_batch();
    for index in 0..2 * REGION_COUNT as u32 {
        if let Ok(tick) = batch.begin_tick(RegionId(index / 2)) {
            tick.commit().unwrap();
        }
    }
    let (sender, receiver) = mpsc::channel();
    batch.submit_request(
        Request::Region(region, RegionRequest::GetStatus),
        move |_| {
            let _ = sender.send(std::thread::current().name().map(String::from));
        },
    );
    drop(batch);
    let thread_name = receiver.recv_timeout(TIMEOUT).unwrap().unwrap();
    assert!(thread_name.starts_with("flux-io-"), "{thread_name}");

    drop(gate_guard);
    check_conservation(&node);
}
