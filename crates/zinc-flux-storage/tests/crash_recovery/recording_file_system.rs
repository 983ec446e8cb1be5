//! A simulated disk that records its state after every file operation.
//!
//! `SimulatedFileSystem` loses all unsynced directory operations or none, and runs background tasks
//! at once. This wrapper loses any subset, and also runs tasks after later operations.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;
use zinc_flux_storage::{DiskImage, FileSystem, SimulatedFileSystem, WritableFile};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Create,
    Write,
    /// The first batch in a segment that held batches before.
    Recycle,
    SyncFile,
    Remove,
    /// A pack loses the suffix `.tmp`.
    Rename,
    SyncDirectory,
}

/// The disk at one point in time.
#[derive(Clone, Default)]
pub struct CrashPoint {
    pub last_operation: Option<Operation>,
    /// Creations, renames and removals since the last directory sync, oldest first.
    pub unsynced_operations: Vec<(Operation, String)>,
    /// Includes the files of all `unsynced_operations`.
    image: DiskImage,
}

impl CrashPoint {
    /// Returns the disk after a power loss that retains `unsynced_operations[i]` if `is_retained[i]`.
    pub fn lose_power(&self, is_retained: &[bool], rng: &mut Rng) -> Self {
        let disk = SimulatedFileSystem::from_image(self.image.clone());
        for ((operation, name), &is_retained) in self.unsynced_operations.iter().zip(is_retained) {
            if *operation == Operation::Rename {
                if !is_retained {
                    drop(disk.rename_file(name, &format!("{name}.tmp")));
                }
            } else if (*operation == Operation::Remove) == is_retained {
                // An earlier lost creation may have removed the same file.
                drop(disk.remove_file(name));
            }
        }
        disk.sync_directory().unwrap();
        disk.lose_power(rng);
        Self::from_disk(&disk)
    }

    /// Returns the state of `disk`, whose directory must be synced.
    pub fn from_disk(disk: &SimulatedFileSystem) -> Self {
        Self {
            image: disk.capture_image(),
            ..Self::default()
        }
    }

    pub fn create_disk(&self) -> SimulatedFileSystem {
        SimulatedFileSystem::from_image(self.image.clone())
    }
}

struct Recording {
    rng: Rng,
    /// The mean number of operations before a queued task runs. 1 runs it at once.
    task_delay: u8,
    unsynced_operations: Vec<(Operation, String)>,
    names_with_batches: BTreeSet<String>,
    queued_task: Option<Box<dyn FnOnce() + Send>>,
    crash_points: Vec<CrashPoint>,
}

#[derive(Clone)]
pub struct RecordingFileSystem {
    /// A removal is applied to this disk only by the next directory sync.
    disk: SimulatedFileSystem,
    recording: Arc<Mutex<Recording>>,
}

impl RecordingFileSystem {
    /// Continues from `point`. Whatever is unsynced there stays unsynced, as after a process kill.
    pub fn new(point: &CrashPoint, mut rng: Rng) -> Self {
        Self {
            disk: point.create_disk(),
            recording: Arc::new(Mutex::new(Recording {
                task_delay: rng.choice([1, 1, 4, 40]).unwrap(),
                rng,
                unsynced_operations: point.unsynced_operations.clone(),
                names_with_batches: BTreeSet::new(),
                queued_task: None,
                crash_points: Vec::new(),
            })),
        }
    }

    /// Returns the state after each operation since the previous call.
    pub fn take_crash_points(&self) -> Vec<CrashPoint> {
        std::mem::take(&mut self.get_recording().crash_points)
    }

    /// Returns the current state.
    pub fn capture_crash_point(&self) -> CrashPoint {
        CrashPoint {
            last_operation: None,
            unsynced_operations: self.get_recording().unsynced_operations.clone(),
            image: self.disk.capture_image(),
        }
    }

    /// Discards the queued task, for which a dropped `WalWriter` would wait.
    pub fn cancel_task(&self) {
        self.get_recording().queued_task = None;
    }

    fn get_recording(&self) -> MutexGuard<'_, Recording> {
        self.recording.lock().unwrap()
    }

    fn record_operation(&self, operation: Operation) {
        let point = CrashPoint {
            last_operation: Some(operation),
            ..self.capture_crash_point()
        };
        self.get_recording().crash_points.push(point);
        self.poll_task();
    }

    fn poll_task(&self) {
        let mut recording = self.get_recording();
        let task_delay = recording.task_delay;
        let is_task_due = recording.rng.u8(..task_delay) == 0;
        let task = recording.queued_task.take_if(|_| is_task_due);
        drop(recording);
        if let Some(task) = task {
            task();
        }
    }

    fn record_directory_operation(&self, operation: Operation, name: &str) {
        let unsynced_operation = (operation, name.to_owned());
        (self.get_recording().unsynced_operations).push(unsynced_operation);
        self.record_operation(operation);
    }

    fn is_removed(&self, name: &str) -> bool {
        (self.get_recording().unsynced_operations).contains(&(Operation::Remove, name.to_owned()))
    }
}

impl FileSystem for RecordingFileSystem {
    fn lock_directory(&self) -> io::Result<Box<dyn Send>> {
        self.disk.lock_directory()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.disk.list_files()?;
        names.retain(|name| !self.is_removed(name));
        Ok(names)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        assert!(!self.is_removed(name), "{name} is read after its removal");
        self.disk.read_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        assert!(!self.is_removed(name), "{name} has an unsynced removal");
        let is_new = !self.disk.list_files()?.contains(&name.to_owned());
        let file = self.disk.open_file(name)?;
        if is_new {
            self.get_recording().names_with_batches.remove(name);
            self.record_directory_operation(Operation::Create, name);
        }
        Ok(Box::new(RecordingFile {
            file_system: self.clone(),
            name: name.to_owned(),
            file,
        }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        assert!(
            new_name.ends_with(".pack") && old_name == format!("{new_name}.tmp"),
            "{old_name} is renamed to {new_name} in an initialized directory without corruption"
        );
        let replaced_removal = (Operation::Remove, new_name.to_owned());
        (self.get_recording().unsynced_operations).retain(|other| *other != replaced_removal);
        self.disk.rename_file(old_name, new_name)?;
        self.record_directory_operation(Operation::Rename, new_name);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        if !self.list_files()?.contains(&name.to_owned()) {
            return Err(io::ErrorKind::NotFound.into());
        }
        self.record_directory_operation(Operation::Remove, name);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let operations = std::mem::take(&mut self.get_recording().unsynced_operations);
        for (operation, name) in operations {
            if operation == Operation::Remove {
                self.disk.remove_file(&name)?;
            }
        }
        self.disk.sync_directory()?;
        self.record_operation(Operation::SyncDirectory);
        Ok(())
    }

    fn spawn_task(&self, task: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        let previous_task = self.get_recording().queued_task.replace(task);
        assert!(previous_task.is_none(), "two background tasks are queued");
        self.poll_task();
        Ok(())
    }
}

struct RecordingFile {
    file_system: RecordingFileSystem,
    name: String,
    file: Box<dyn WritableFile>,
}

impl WritableFile for RecordingFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)?;
        let is_batch = self.name.ends_with(".wal") && data.iter().any(|&byte| byte != 0);
        let had_batches = is_batch
            && !(self.file_system.get_recording().names_with_batches).insert(self.name.clone());
        self.file_system
            .record_operation(if had_batches && offset == 0 {
                Operation::Recycle
            } else {
                Operation::Write
            });
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.file_system.record_operation(Operation::SyncFile);
        Ok(())
    }
}
